package server

import (
	"context"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/node"
)

// turns is a node's loop. It has no goroutine of its own, since each hand-over wakes a
// thread. Whoever brings it work while it is idle holds it for a turn, or has a worker do that.
type turns struct {
	jobs    chan job // room for a turn and a wait, which is all that there can be
	stopped chan struct{}

	mu     sync.Mutex
	posted []func()
	held   bool // also before the start and after the end

	// Of whoever holds it.
	node     *node.Node
	leaving  context.Context
	spare    []func()
	awaited  job
	alarm    *alarm
	armedFor time.Duration
	err      error
}

// A job is for a worker: the work, if there is any, and then a turn.
type job struct{ work, then func() }

func newTurns() *turns {
	return &turns{jobs: make(chan job, 2), stopped: make(chan struct{}), held: true}
}

// enqueue reports whether the caller now holds the loop.
func (t *turns) enqueue(f func()) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	idle := !t.held
	t.posted, t.held = append(t.posted, f), true
	return idle
}

func (t *turns) Post(f func()) {
	if t.enqueue(f) {
		t.jobs <- job{}
	}
}

// Run takes one turn at most, so that the caller gets back to its socket.
func (t *turns) Run(f func()) {
	if !t.enqueue(f) {
		return
	}
	awaited, more := t.turn()
	if awaited.work != nil {
		t.jobs <- awaited
	}
	if more {
		t.jobs <- job{}
	}
}

func (t *turns) Await(work, then func()) { t.awaited = job{work, then} }

// turn runs all that has been posted, and flushes once. It lets go of the loop
// unless more has been posted meanwhile.
func (t *turns) turn() (awaited job, more bool) {
	t.mu.Lock()
	burst := t.posted
	t.posted = t.spare
	t.mu.Unlock()
	for _, f := range burst {
		f()
	}
	clear(burst)
	t.spare = burst[:0]

	left := t.leaving.Err() != nil && t.node.HandOver()
	if t.err = t.node.Flush(); t.err != nil || left {
		close(t.stopped)
		return job{}, false
	}
	if at := t.node.NextTick(); at != t.armedFor {
		t.armedFor = at
		t.alarm.set(at - host.Elapsed())
	}
	awaited, t.awaited = t.awaited, job{}

	t.mu.Lock()
	defer t.mu.Unlock()
	t.held = len(t.posted) > 0
	return awaited, t.held
}

func (t *turns) work() {
	for {
		select {
		case j := <-t.jobs:
			t.pursue(j)
		case <-t.stopped:
			return
		}
	}
}

// pursue does a job and those that follow from it. While it waits, the other worker takes the turns.
func (t *turns) pursue(j job) {
	for more := true; more || j.work != nil; {
		if j.work != nil {
			if j.work(); !t.enqueue(j.then) {
				return
			}
		}
		if j, more = t.turn(); more && j.work != nil {
			t.jobs <- job{}
		}
	}
}

// drive runs the node until it fails or, once ctx has ended, has handed over.
func (t *turns) drive(ctx context.Context, n *node.Node, beforeTick func()) (err error) {
	tick := func() {
		t.armedFor = 0
		beforeTick()
		n.Tick()
	}
	t.node, t.leaving = n, ctx
	if t.alarm, err = newAlarm(func() { t.Run(tick) }); err != nil {
		return err
	}
	defer t.alarm.stop()
	defer context.AfterFunc(ctx, func() { t.Run(tick) })()
	t.jobs <- job{}
	go t.work()
	go t.work()
	<-t.stopped
	return t.err
}
