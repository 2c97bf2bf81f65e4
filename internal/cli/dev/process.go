package dev

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lanternway/lethe/internal/io/witness"
	"github.com/lanternway/lethe/internal/wire"
)

// Role is what a process does.
type Role string

// The roles.
const (
	Node    Role = "node"
	Gateway Role = "gateway"
)

// stopLimit is how long a planned stop may take before it becomes a kill.
const stopLimit = 15 * time.Second

// A Process is one node or gateway, through all its restarts. Its methods are
// safe for concurrent use.
type Process struct {
	Name    string
	Role    Role
	ID      wire.NodeID // zero for a gateway
	Address string
	Dir     string   // a node's data; a gateway keeps none
	LogPath string   // the output of all its runs
	Argv    []string // may be changed while no process starts or ends

	httpAddress string
	cluster     *Cluster
	run         *run // the latest
}

type run struct {
	process  *os.Process
	logStart int64 // where its output begins
	expected bool  // it was told to end
	exited   chan struct{}
	err      error
}

func (r *run) ended() bool {
	select {
	case <-r.exited:
		return true
	default:
		return false
	}
}

func (c *Cluster) newProcess(role Role, number int, address string) *Process {
	p := &Process{Name: fmt.Sprintf("%s-%d", role, number), Role: role, Address: address, cluster: c}
	p.Dir = filepath.Join(c.Dir, p.Name)
	p.LogPath = p.Dir + ".log"
	if role == Node {
		p.ID = wire.NodeID(number)
	}
	return p
}

// Start starts the process, with some more flags for this run only. A node's later
// flags override its earlier ones. It does not wait for it to serve; Cluster.Ready does.
func (p *Process) Start(extra ...string) error {
	c := p.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || p.run != nil && !p.run.ended() {
		return fmt.Errorf("%s is running, or its cluster is closed", p.Name)
	}
	if err := os.MkdirAll(p.Dir, 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command(p.Argv[0], p.Argv[1:]...)
	cmd.Args, cmd.Env = append(cmd.Args, extra...), slices.DeleteFunc(os.Environ(), isFlag)
	// A development cluster is often stopped for days. An older binary would refuse this as a flag.
	cmd.Env = append(cmd.Env, "LETHE_NODE_TRUST_CLOCKS=true")
	if p.Role == Node {
		cmd.Args = Overridden(cmd.Args)
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, childAttributes()

	r := &run{logStart: p.logSize(), exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux ties the child's life to the thread that started it.
		runtime.LockOSThread()
		err := cmd.Start()
		if started <- err; err == nil {
			p.ended(r, cmd.Wait())
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	r.process, p.run = cmd.Process, r
	return c.publish()
}

// isFlag reports whether a variable would set a child's flag. It may be meant for
// a real cluster, so a child goes by its argv alone.
func isFlag(variable string) bool {
	return strings.HasPrefix(variable, "LETHE_") && !strings.HasPrefix(variable, "LETHE_EMBED_API_KEY=")
}

func (p *Process) ended(r *run, err error) {
	c := p.cluster
	c.mu.Lock()
	r.err = err
	close(r.exited)
	_ = c.publish() // no one to tell; the list keeps a pid that is gone
	report := !c.closed && c.onExit != nil
	c.mu.Unlock()
	if report {
		c.onExit(p)
	}
}

// latest returns the latest run, or one that has ended if there is none.
func (p *Process) latest() run {
	p.cluster.mu.Lock()
	defer p.cluster.mu.Unlock()
	if p.run != nil {
		return *p.run
	}
	never := run{process: &os.Process{}, expected: true, exited: make(chan struct{})}
	close(never.exited)
	return never
}

// Pid returns the id of the latest run.
func (p *Process) Pid() int { return p.latest().process.Pid }

// Exited is closed once the latest run has ended.
func (p *Process) Exited() <-chan struct{} { return p.latest().exited }

// Running reports whether the process lives, paused or not.
func (p *Process) Running() bool {
	r := p.latest()
	return !r.ended()
}

// Err returns how the latest run failed, with the end of its output. It is nil
// while the process runs, and after exit code 0.
func (p *Process) Err() error {
	r := p.latest()
	if r.err == nil {
		return nil
	}
	lines := strings.Split(strings.TrimSpace(p.Output()), "\n")
	return fmt.Errorf("%s ended (%w). The end of %s:\n%s", p.Name, r.err, p.LogPath, strings.Join(lines[max(0, len(lines)-5):], "\n"))
}

// Output returns what the latest run has written.
func (p *Process) Output() string {
	log, _ := os.ReadFile(p.LogPath)
	return string(log[min(p.latest().logStart, int64(len(log))):])
}

func (p *Process) logSize() int64 {
	info, err := os.Stat(p.LogPath)
	if err != nil {
		return 0
	}
	return info.Size()
}

// Signal sends the process a signal.
func (p *Process) Signal(signal os.Signal) error {
	r := p.latest()
	if r.ended() {
		return fmt.Errorf("%s is not running", p.Name)
	}
	return r.process.Signal(signal)
}

// Pause freezes the process.
func (p *Process) Pause() error { return p.Signal(syscall.SIGSTOP) }

// Resume wakes it again.
func (p *Process) Resume() error { return p.Signal(syscall.SIGCONT) }

// end sends a signal that should end the process, and returns its Exited.
func (p *Process) end(signal os.Signal) <-chan struct{} {
	p.cluster.mu.Lock()
	if p.run != nil {
		p.run.expected = true
	}
	p.cluster.mu.Unlock()
	exited := p.Exited()
	_, _ = p.Signal(signal), p.Resume() // they fail only if it has ended
	return exited
}

// Kill ends the process as a crash does, and returns once it is gone.
func (p *Process) Kill() {
	<-p.end(syscall.SIGKILL)
	p.latest() // waits for its end to be published, which reads every Argv
}

// Stop asks for a planned stop, and returns Err once the process is gone.
func (p *Process) Stop() error {
	select {
	case <-p.end(syscall.SIGTERM):
	case <-time.After(stopLimit):
		p.Kill()
	}
	return p.Err()
}

// stopGatewayInside begins a node's planned stop, and returns once its gateway has released its leases.
// The hand-over that follows can take seconds.
func (p *Process) stopGatewayInside() {
	const gatewayHasEnded = "handing over before a planned stop"
	if p.httpAddress == "" {
		return
	}
	exited, limit := p.end(syscall.SIGTERM), time.After(stopLimit)
	for !strings.Contains(p.Output(), gatewayHasEnded) {
		select {
		case <-exited:
			return
		case <-limit:
			return
		case <-time.After(5 * time.Millisecond):
		}
	}
}

// WitnessPath returns the file of a node's witness.
func (p *Process) WitnessPath() (string, error) {
	return witness.Path(p.cluster.WitnessDir, p.Dir, p.ID)
}

// ForgetWitness takes from a stopped node what a reboot would: its means to show
// that its disk is current.
func (p *Process) ForgetWitness() error {
	// The path depends on the directory, which a drill may have removed.
	if err := os.MkdirAll(p.Dir, 0o700); err != nil {
		return err
	}
	return witness.Forget(p.cluster.WitnessDir, p.Dir, p.Address, p.ID)
}

// URL returns a gateway's endpoint.
func (p *Process) URL() string {
	if p.cluster.config.Secure {
		return "https://" + p.httpAddress
	}
	return "http://" + p.httpAddress
}
