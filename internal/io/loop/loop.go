// Package loop runs a node's sockets, timers and syncs on as few threads as keep up
// with them. Waking a thread costs more than answering a read, and Go wakes one for each
// goroutine that becomes ready. Here an event wakes one worker, which does all that
// follows from it before it sleeps again.
package loop

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Loop gives tasks their turns. It has one worker unless that falls behind or must wait.
type Loop struct {
	poller *poller
	born   time.Time
	width  int // the most workers
	// A few goroutines await hire here. A new one would have to grow its stack.
	spare  chan *Worker
	spares atomic.Int32
	inbox  inbox

	mu       sync.Mutex
	watches  map[int32]watch // by descriptor
	serial   int32           // of the latest watch
	lines    [2]line         // by Line
	serving  Line
	sliceEnd time.Duration // when the other line is served
	callTime time.Duration // a moving average of the turns in Calls
	calling  int           // those under way, unless their worker has left
	workers  []*Worker
	polling  *Worker
	polledAt time.Duration // when the last poll ended
	eventsAt time.Duration // about when those came that it found
	sleeping bool          // that worker is, and no one has roused it
	guard    guard
	patience patience
	closed   bool
}

// New starts a Loop with at most so many workers. GOMAXPROCS should be higher, since
// a worker keeps its processor even while it sleeps.
func New(width int) (*Loop, error) {
	l := &Loop{born: time.Now(), width: width, spare: make(chan *Worker), watches: map[int32]watch{}, patience: newPatience()}
	var err error
	if l.poller, err = newPoller(); err != nil {
		return nil, err
	}
	if l.guard.timer, err = newWatchdog(l.replaceStalled); err != nil {
		return nil, errors.Join(err, l.poller.close())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hire()
	return l, nil
}

// Close lets no more turns begin. It does not wait for those under way.
func (l *Loop) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return
	}
	l.closed = true
	l.guard.timer.set(0) // which then finds it closed
	close(l.spare)
	if l.polling == nil {
		_ = l.poller.close()
	} else {
		l.poller.rouse() // and that worker closes it
	}
}

func (l *Loop) now() time.Duration { return time.Since(l.born) }

// attended reports whether a worker will look at the lines before it sleeps.
func (l *Loop) attended() bool { return len(l.workers) > 1 || !l.sleeping }

func (l *Loop) waiting() int { return l.waitingIn(Calls) + l.waitingIn(Own) }

// waitingIn counts the tasks that may have a turn.
func (l *Loop) waitingIn(line Line) int {
	if line == Calls && l.calling >= callsPerWorker*l.width {
		return 0
	}
	return l.lines[line].len()
}

func (l *Loop) hire() {
	if l.closed {
		return
	}
	w := &Worker{loop: l}
	l.workers = append(l.workers, w)
	select {
	case l.spare <- w:
	default:
		go l.employ(w)
	}
}

func (l *Loop) employ(w *Worker) {
	for w != nil {
		w.work()
		if w = nil; int(l.spares.Add(1)) <= l.width {
			w = <-l.spare
		}
		l.spares.Add(-1)
	}
}

func (l *Loop) remove(w *Worker) {
	w.removed = true
	l.workers = slices.DeleteFunc(l.workers, func(other *Worker) bool { return other == w })
}

// replace sees to it that the loop goes on without a worker that is in a turn.
func (l *Loop) replace(w *Worker) {
	w.emptyInbox()
	was := !w.removed
	if l.remove(w); was && l.polling == nil {
		l.hire()
	} else if l.waiting() > 0 {
		l.rouse()
	}
	l.guard.review(l)
}

func (l *Loop) rouse() {
	if l.sleeping && !l.closed {
		l.sleeping = false
		l.poller.rouse()
	}
}
