// Package sched is a node's loop as its parts see it: work for now, for later, and for another goroutine.
package sched

import (
	"math"
	"slices"
	"sort"
	"time"
)

// Never is later than any time.
const Never = time.Duration(math.MaxInt64)

// A Loop runs one piece of work at a time, so what only it touches needs no lock.
// Times are by a clock that never goes back and counts pauses.
type Loop interface {
	// Now may be called from any goroutine.
	Now() time.Duration
	// Post runs f on the loop, in order. It may be called from any goroutine, and never blocks.
	Post(f func(now time.Duration))
	// At runs f once its time has come: at the end of this turn, if it has. Only the loop calls it.
	At(at time.Duration, f func(now time.Duration))
	// Go runs f off the loop.
	Go(f func())
}

// A Host lends a loop its clock and its goroutines.
type Host interface {
	Elapsed() time.Duration
	Post(f func())
	Go(f func())
}

// A Scheduler is the Loop of a Host.
type Scheduler struct {
	host   Host
	enter  func(func(now time.Duration))
	timers []timer // soonest first
}

type timer struct {
	at time.Duration
	f  func(now time.Duration)
}

// New returns a Scheduler that gives all posted work to enter, which runs it unless the node has stopped.
func New(host Host, enter func(func(now time.Duration))) *Scheduler {
	return &Scheduler{host: host, enter: enter}
}

// Now implements Loop.
func (s *Scheduler) Now() time.Duration { return s.host.Elapsed() }

// Post implements Loop.
func (s *Scheduler) Post(f func(now time.Duration)) { s.host.Post(func() { s.enter(f) }) }

// Go implements Loop.
func (s *Scheduler) Go(f func()) { s.host.Go(f) }

// At implements Loop. Timers of one time fire in the order that they were set in.
func (s *Scheduler) At(at time.Duration, f func(now time.Duration)) {
	i := sort.Search(len(s.timers), func(i int) bool { return s.timers[i].at > at })
	s.timers = slices.Insert(s.timers, i, timer{at, f})
}

// Wake has a loop take a turn at a given time.
func Wake(loop Loop, at time.Duration) { loop.At(at, func(time.Duration) {}) }

// Fire runs the timers that are due, and those that these set for now.
func (s *Scheduler) Fire(now time.Duration) {
	for s.Next() <= now {
		due := s.timers[0]
		s.timers[0], s.timers = timer{}, s.timers[1:]
		due.f(now)
	}
}

// Next is when the first timer is due, or Never.
func (s *Scheduler) Next() time.Duration {
	if len(s.timers) == 0 {
		return Never
	}
	return s.timers[0].at
}
