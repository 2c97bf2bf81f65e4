package main

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lethe/internal/verify/bench"
)

// workerVariable holds an assignment, and makes this program a worker.
const workerVariable = "LETHE_COMPARE_WORKER"

type assignment struct {
	System string
	target
	Profile string
}

// hire starts the shape's processes. Every system's get the same cores and settings.
func (t *trial) hire(to target) error {
	self, err := os.Executable()
	for i := 0; i < t.shape.processes && err == nil; i++ {
		a := assignment{System: t.system.kind, target: to}
		if i == 0 && t.Profiles != "" {
			a.Profile = t.profilePath("client")
		}
		text, _ := json.Marshal(a) // plain fields
		cmd := exec.Command("taskset", "-c", t.ClientCores, self)
		cmd.Env, cmd.Stderr = append(os.Environ(), workerVariable+"="+string(text)), os.Stderr
		if t.shape.processes > 1 {
			cmd.Env = append(cmd.Env, "GOMAXPROCS=1")
		}
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		err = t.addWorker(cmd)
	}
	return err
}

func (t *trial) addWorker(cmd *exec.Cmd) error {
	to, err := cmd.StdinPipe()
	if err != nil {
		return err
	}
	from, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	t.servers.atClose(func() {
		to.Close()
		_ = cmd.Wait() // it has said why, if it failed
	})
	return t.bench.AddWorker(to, from)
}

func work(text string) error {
	var a assignment
	if err := json.Unmarshal([]byte(text), &a); err != nil {
		return err
	}
	// With next to no heap, a client would be judged by how often it made the collector run.
	debug.SetGCPercent(400)
	applicationHeap := make([]byte, 32<<20)
	defer runtime.KeepAlive(applicationHeap)

	if a.Profile != "" {
		file, err := os.Create(a.Profile)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	sleep, err := newExactSleep()
	if err != nil {
		return err
	}
	ctx := context.Background()
	dial := func(data bench.Data) (bench.Store, error) {
		a.data = data
		return systems[a.System].dial(ctx, a.target, new(servers))
	}
	return bench.Work(ctx, dial, sleep, os.Stdin, os.Stdout)
}

// newExactSleep returns a sleep on a timer of the kernel's, for one goroutine.
func newExactSleep() (func(time.Duration), error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	timer, expirations := os.NewFile(uintptr(fd), "timer"), make([]byte, 8)
	return func(d time.Duration) {
		if unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) == nil {
			_, _ = timer.Read(expirations) // only its return matters
		}
	}, err
}
