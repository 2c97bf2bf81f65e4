package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lethe/internal/cli/dev"
)

// servers are the processes of one cluster.
type servers struct {
	command  []string
	dir      string
	cores    string
	memoryMB int                 // for each; 0 is no limit
	cgroup   string              // in which their groups are made
	measured time.Duration       // the length of a measurement
	rate     float64             // of puts, and so of expiry
	day      bool                // they are to go through one
	secure   bool                // TLS on every connection, and a key or a password
	user     *syscall.Credential // nil for this process's own

	pids      map[string]int
	groups    []string
	profiler  string       // the address for profiles of one Lethe node
	nodes     *dev.Cluster // if they are Lethe's
	nodeFlags []string     // for their next restart
	restarted time.Time
	cleanups  []func()
}

// backups returns the folder for them.
func (s *servers) backups() string { return filepath.Join(s.dir, "backups") }

// pinned returns a command line that runs on the servers' cores.
func (s *servers) pinned(argv ...string) []string {
	return append([]string{"taskset", "-c", s.cores}, argv...)
}

// pinTo moves the running servers to other cores, on which nodes also start from now on.
func (s *servers) pinTo(cores string) error {
	if s.nodes != nil {
		for _, p := range s.nodes.Nodes {
			p.Argv[slices.Index(p.Argv, s.cores)] = cores
		}
	}
	s.cores = cores
	move := func(pid int) error { return exec.Command("taskset", "-apc", cores, strconv.Itoa(pid)).Run() }
	for name, pid := range s.pids {
		if err := move(pid); err != nil {
			return fmt.Errorf("moving %s to cores %s: %w", name, cores, err)
		}
		for _, child := range children(pid) {
			_ = move(child) // it may have ended
		}
	}
	return nil
}

func (s *servers) cmd(argv ...string) *exec.Cmd {
	argv = s.pinned(argv...)
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir = s.dir
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: s.user, Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return cmd
}

// prepare runs a tool to its end.
func (s *servers) prepare(argv ...string) error {
	if output, err := s.cmd(argv...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", argv[0], err, output)
	}
	return nil
}

// launch starts a server.
func (s *servers) launch(name string, argv ...string) error {
	log, err := os.Create(filepath.Join(s.dir, name+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	confined, err := s.confined(name, argv)
	if err != nil {
		return err
	}
	cmd := s.cmd(confined...)
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	s.pids[name] = cmd.Process.Pid
	s.atClose(func() {
		_ = cmd.Process.Signal(stopSignal(argv[0])) // it may have died
		_ = cmd.Wait()
	})
	return nil
}

// stopSignal ends a server at once, and PostgreSQL's children and shared memory with it.
func stopSignal(binary string) os.Signal {
	if filepath.Base(binary) == "postgres" {
		return syscall.SIGQUIT
	}
	return syscall.SIGKILL
}

func (s *servers) atClose(f func()) { s.cleanups = append(s.cleanups, f) }

func (s *servers) close() {
	for _, f := range slices.Backward(s.cleanups) {
		f()
	}
	os.RemoveAll(s.dir)
	s.removeGroups()
	unix.Sync() // or the next system would pay for this one's writes
}

// await repeats try until it succeeds, for up to a minute.
func (s *servers) await(ctx context.Context, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		err := try(ctx)
		if err == nil {
			return nil
		}
		if !sleep(ctx, 50*time.Millisecond) {
			return fmt.Errorf("the servers did not start: %w", err)
		}
	}
}

// deaths says how the servers have ended that nobody stopped.
func (s *servers) deaths() (deaths error) {
	for _, group := range s.groups {
		if killedForMemory(group) {
			deaths = errors.Join(deaths, fmt.Errorf("the kernel killed a process of %s for passing %d MiB", filepath.Base(group), s.memoryMB))
		}
	}
	if s.nodes != nil {
		for _, p := range s.nodes.Processes() {
			deaths = errors.Join(deaths, p.Err())
		}
	}
	return deaths
}

func (s *servers) lastWords() (words string) {
	for name := range s.pids {
		log, _ := os.ReadFile(filepath.Join(s.dir, name+".log"))
		words += fmt.Sprintf("\n%s: %s", name, log[max(0, len(log)-2000):])
	}
	return words
}

// sleep reports whether the whole time passed.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// CPUSeconds implements bench.Store. It asks the kernel, the same way for every
// system, and counts each server's child processes.
func (s *servers) CPUSeconds(context.Context) map[string]float64 {
	seconds := map[string]float64{}
	for name, pid := range s.pids {
		seconds[name] = cpuSeconds(pid)
	}
	return seconds
}

func (s *servers) totalCPUSeconds() (total float64) {
	for _, pid := range s.pids {
		total += cpuSeconds(pid)
	}
	return total
}

func cpuSeconds(pid int) float64 {
	const schedulerClock = 2
	var own unix.Timespec
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil || unix.ClockGettime(int32(^pid<<3|schedulerClock), &own) != nil {
		return math.NaN()
	}
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	endedUser, _ := strconv.ParseFloat(fields[13], 64)
	endedSystem, _ := strconv.ParseFloat(fields[14], 64)
	seconds := float64(own.Nano())/1e9 + (endedUser+endedSystem)/ticksPerSecond
	if _, err := os.Stat(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid)); err != nil { // this kernel would hide them
		return math.NaN()
	}
	for _, child := range children(pid) {
		if used := cpuSeconds(child); !math.IsNaN(used) { // or it has just ended
			seconds += used
		}
	}
	return seconds
}

// settle waits until the servers, and the kernel, have done what a load left them.
func (s *servers) settle(ctx context.Context) {
	s.awaitIdle(ctx)
	unix.Sync()
}

// awaitIdle gives up after a minute.
func (s *servers) awaitIdle(ctx context.Context) {
	const step, idleCores = 125 * time.Millisecond, 0.2
	for range time.Minute / step {
		if before := s.totalCPUSeconds(); !sleep(ctx, step) || s.totalCPUSeconds()-before < idleCores*step.Seconds() {
			return
		}
	}
}

func freePorts(n int) (ports []string, err error) {
	for range n {
		listener, err := net.Listen("tcp", loopback+":0")
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		ports = append(ports, strconv.Itoa(listener.Addr().(*net.TCPAddr).Port))
	}
	return ports, nil
}

const loopback = "127.0.0.1"
