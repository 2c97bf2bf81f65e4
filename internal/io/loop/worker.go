package loop

import (
	"cmp"
	"slices"
	"time"
)

const (
	// slice is how long one line is served while the other waits, and how often a busy loop polls.
	slice = 200 * time.Microsecond
	// Another worker joins when a call would wait longer than longestWait behind other
	// calls, or longer than longTurn behind one task.
	longestWait = 500 * time.Microsecond
	longTurn    = time.Millisecond
	// A poll that ends sooner has found its events waiting.
	leastSleep = 20 * time.Microsecond
)

// A Worker is a goroutine that takes turns for a loop, whose lock guards it.
type Worker struct {
	loop    *Loop
	began   time.Duration // its turn, or zero between turns
	wokenAt time.Duration // that turn's task
	removed bool
	thread  int  // in a turn that may wait, or else zero
	atDisk  bool // in a call's turn that may wait
	calling bool // it counts toward the loop's
	minding bool // the loop's inbox
}

// Times returns about when the event came that has led to this turn, and when the turn began.
// Without an event the two are the same.
func (w *Worker) Times() (woken, began time.Duration) { return w.wokenAt, w.began }

// Leave comes before a turn waits for anything. Another worker goes on with the other tasks.
func (w *Worker) Leave() {
	w.loop.mu.Lock()
	defer w.loop.mu.Unlock()
	w.endCall()
	w.loop.replace(w)
}

// MayWait comes before work that may turn out to need the disk, and that bounds itself.
// To leave wakes two threads, which takes longer than most such work. So the worker leaves
// only if BeforeWait is called in this turn, and for a call only if the loop has no patience.
func (w *Worker) MayWait() {
	w.loop.mu.Lock()
	defer w.loop.mu.Unlock()
	w.atDisk = w.atDisk || w.calling
	if !w.atDisk || !w.loop.patience.stays() {
		w.thread = threadID()
	}
	w.endCall()
}

// BeforeWait is for code that is about to wait, and does not know on what it runs. A worker
// is known by its thread. If that has changed since MayWait, the guard replaces it instead.
func (l *Loop) BeforeWait() {
	thread := threadID()
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.workers, func(w *Worker) bool { return w.thread == thread }); i >= 0 {
		l.replace(l.workers[i])
	}
}

func (w *Worker) endCall() {
	if w.calling {
		w.calling = false
		w.loop.calling--
	}
}

// emptyInbox follows each turn, and comes before the loop goes on without the worker.
func (w *Worker) emptyInbox() {
	if w.minding {
		w.minding = false
		w.loop.inbox.count(-1)
	}
	w.loop.inbox.empty()
}

// Left reports whether the loop goes on without the worker.
func (w *Worker) Left() bool {
	w.loop.mu.Lock()
	defer w.loop.mu.Unlock()
	return w.removed
}

func (w *Worker) work() {
	l := w.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	for now := l.now(); !w.removed; {
		switch due := now >= l.sliceEnd; {
		case l.closed, l.waiting() == 0 && l.polling != nil:
			l.remove(w)
			l.guard.review(l)
		case l.waiting() == 0, due && l.polling == nil:
			now = w.poll(now)
		case due:
			l.beginSlice(1-l.serving, now)
		default:
			now = w.takeTurn(l.next(), now)
		}
	}
	if l.waiting() > 0 {
		l.attend()
	}
}

func (l *Loop) beginSlice(line Line, now time.Duration) { l.serving, l.sliceEnd = line, now+slice }

func (l *Loop) next() *Task {
	if l.waitingIn(l.serving) == 0 {
		l.serving = 1 - l.serving
	}
	t := l.lines[l.serving].pop()
	calls := l.waitingIn(Calls)
	behind := l.callTime*time.Duration(calls) > longestWait*time.Duration(len(l.workers))
	switch needed := behind || t.turnTime > longTurn && (calls > 0 || len(l.workers) == 1); {
	case needed && l.sleeping && calls > 0:
		l.rouse()
	case needed && len(l.workers) < l.width:
		l.hire()
	}
	return t
}

// takeTurn lets go of the lock meanwhile, and returns the time after it.
func (w *Worker) takeTurn(t *Task, began time.Duration) (now time.Duration) {
	l := w.loop
	w.began, w.wokenAt = began, cmp.Or(t.wokenAt, began)
	t.queued, t.wokenAt = false, 0
	t.running.Store(true)
	if w.calling, w.minding = t.line == Calls, t.line == Own; w.calling {
		l.calling++
	} else {
		l.inbox.count(1)
	}
	l.guard.postpone(began)
	l.patience.noteTurn(began)
	l.mu.Unlock()
	more := t.turn(w)
	now = l.now()
	l.mu.Lock()

	w.emptyInbox()
	if w.endCall(); t.line == Own {
		t.turnTime += (min(now-began, 8*longTurn) - t.turnTime) / 4
	} else if !w.removed {
		l.callTime += (min(now-began, 4*longestWait) - l.callTime) / 16
	}
	if w.atDisk {
		w.atDisk = false
		l.patience.noteDiskTurn(now - began)
	}
	t.running.Store(false)
	if w.began, w.thread = 0, 0; more || t.woken {
		t.woken = false
		t.wake()
	}
	return now
}

// poll wakes the tasks whose descriptors have events. If none awaits a turn, it sleeps until one does.
func (w *Worker) poll(now time.Duration) time.Duration {
	l := w.loop
	idle := l.waiting() == 0
	l.polling, l.sleeping = w, idle
	naps := l.poller.veryBusy() && l.guard.allowsNap(now)
	if !naps {
		l.guard.review(l)
	}
	l.mu.Unlock()
	switch {
	case !idle:
		l.poller.look()
	case naps:
		l.poller.nap(now)
	default:
		l.poller.sleep(now)
	}
	began, now := now, l.now()
	l.mu.Lock()
	l.polling, l.sleeping, l.eventsAt = nil, false, now
	if !idle || now-began < leastSleep { // they came while nobody looked
		l.eventsAt = (l.polledAt + now) / 2
	}
	l.polledAt = now
	if l.closed {
		_ = l.poller.close()
		return now
	}
	l.poller.deliver(l.deliver)
	if idle {
		l.beginSlice(Calls, now)
	} else {
		l.beginSlice(1-l.serving, now)
	}
	return now
}
