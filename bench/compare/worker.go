package main

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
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
	Phase   float64 // how far its heap is to be between two collections, from 0 to 1
}

// hire starts the shape's processes. Every system's get the same cores and settings.
func (t *trial) hire(to target) error {
	self, err := os.Executable()
	for i := 0; i < t.shape.processes && err == nil; i++ {
		a := assignment{System: t.system.kind, target: to, Phase: (float64(i) + 0.5) / float64(t.shape.processes)}
		if i == 0 && t.Profiles != "" {
			a.Profile = t.profilePath("client")
		}
		text, _ := json.Marshal(a) // plain fields
		cmd := exec.Command("taskset", "-c", t.ClientCores, cmp.Or(t.system.clients, self))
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
	to, from, stop, err := startPiped(cmd)
	if err != nil {
		return err
	}
	t.servers.atClose(stop)
	return t.bench.AddWorker(to, from)
}

// startPiped starts a program that ends with its input.
func startPiped(cmd *exec.Cmd) (to io.WriteCloser, from io.Reader, stop func(), err error) {
	if to, err = cmd.StdinPipe(); err != nil {
		return nil, nil, nil, err
	}
	if from, err = cmd.StdoutPipe(); err != nil {
		return nil, nil, nil, err
	}
	// The program is killed when the thread that started it ends, so that thread is kept until then.
	started, stopping, stopped := make(chan error), make(chan struct{}), make(chan struct{})
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread() // or it would end, and with it any server that it had started
		defer close(stopped)
		started <- cmd.Start()
		<-stopping
		_ = cmd.Wait() // it has said why, if it failed
	}()
	return to, from, func() {
		to.Close()
		close(stopping)
		<-stopped
	}, <-started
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
		defer ageHeap(a.Phase)
		return systems[a.System].dial(ctx, a.target, new(servers))
	}
	return bench.Work(ctx, dial, sleep, os.Stdin, os.Stdout)
}

// garbage makes an allocation escape.
var garbage []byte

// ageHeap gives the process the heap of one that has run for long, in which no page
// is new. Workers stop at different points on the way to their next collection, so
// that a measurement has its share of collections however short it is.
func ageHeap(phase float64) {
	litter := func() {
		garbage = make([]byte, 32<<10)
		for page := 0; page < len(garbage); page += os.Getpagesize() {
			garbage[page] = 1
		}
	}
	// The collections are not forced, or the runtime would give back the pages.
	sample := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	collections := func() uint64 {
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	var pieces float64 // between two collections
	for range 3 {
		pieces = 0
		for before := collections(); collections() == before; pieces++ {
			litter()
		}
	}
	for range int(phase * pieces) {
		litter()
	}
}

// newExactSleep returns a sleep on a timer of the kernel's, for one goroutine. It
// makes one system call, of a kind that wakes none of the runtime's other threads.
func newExactSleep() (func(time.Duration), error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	timer, err := os.NewFile(uintptr(fd), "timer").SyscallConn()
	var due time.Time
	over := func(fd uintptr) bool { // setting the timer also clears it, so it need not be read
		left := time.Until(due)
		return left <= 0 || unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}, nil) != nil
	}
	return func(d time.Duration) {
		due = time.Now().Add(d)
		_ = timer.Read(over) // only its return matters
	}, err
}
