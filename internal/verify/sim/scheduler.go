package sim

import (
	"container/heap"
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"time"
)

// A scheduler runs events one at a time, in the order of true time. Each runs
// in a coroutine, so that any code can be made to wait where it stands.
type scheduler struct {
	now     time.Duration
	queue   events
	pushed  uint64 // counts events, and so orders those of one instant
	current *task
	idle    []*task
	all     []*task
	err     error // ends the run
}

// A process is what can be paused or killed. The nil process cannot.
type process struct {
	dead        bool
	pausedUntil time.Duration
}

type event struct {
	at      time.Duration
	order   uint64
	process *process
	start   func() // or
	resume  *task
}

// A task is a coroutine. It is used again once its work has returned.
type task struct {
	process   *process
	work      func()
	stallOdds int // it stalls at one clock reading in so many; zero is never
	run       func() (struct{}, bool)
	yield     func(struct{}) bool
	stop      func()
}

// errOver unwinds the tasks that still wait when a run ends.
var errOver = errors.New("the run is over")

// after has p run f once d has passed.
func (s *scheduler) after(p *process, d time.Duration, f func()) {
	s.push(&event{at: s.now + d, process: p, start: f})
}

func (s *scheduler) push(e *event) {
	s.pushed++
	e.order = s.pushed
	heap.Push(&s.queue, e)
}

// sleep suspends the current task. If its process dies meanwhile, it never returns.
func (s *scheduler) sleep(d time.Duration) {
	s.wake(s.current, d)
	s.suspend()
}

func (s *scheduler) wake(t *task, d time.Duration) {
	s.push(&event{at: s.now + d, process: t.process, resume: t})
}

// suspend waits for a wake.
func (s *scheduler) suspend() {
	if !s.current.yield(struct{}{}) {
		panic(errOver)
	}
}

// step runs the next event.
func (s *scheduler) step() {
	e := heap.Pop(&s.queue).(*event)
	s.now = e.at
	switch p := e.process; {
	case p != nil && p.dead:
		return
	case p != nil && p.pausedUntil > s.now:
		e.at = p.pausedUntil
		s.push(e)
		return
	}
	if s.current = e.resume; s.current == nil {
		s.current = s.idleTask()
		s.current.process, s.current.work, s.current.stallOdds = e.process, e.start, 0
	}
	s.current.run()
}

func (s *scheduler) idleTask() *task {
	if last := len(s.idle) - 1; last >= 0 {
		t := s.idle[last]
		s.idle = s.idle[:last]
		return t
	}
	t := &task{}
	t.run, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if cause := recover(); cause != nil && s.err == nil {
				s.fail("panic: %v\n%s", cause, debug.Stack())
			}
		}()
		for t.yield = yield; ; s.suspend() {
			t.work()
			s.idle = append(s.idle, t)
		}
	})
	s.all = append(s.all, t)
	return t
}

// fail ends the run. Only the first cause is kept.
func (s *scheduler) fail(format string, args ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("at %.3f s: %w", s.now.Seconds(), fmt.Errorf(format, args...))
	}
}

// close ends every coroutine, and returns why the run failed.
func (s *scheduler) close() error {
	err := s.err
	s.err = errOver
	for _, s.current = range s.all {
		s.current.stop()
	}
	return err
}

// events is a heap, soonest first.
type events []*event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *events) Push(e any)   { *q = append(*q, e.(*event)) }

func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}

func (q *events) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
