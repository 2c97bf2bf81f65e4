package loop

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"
)

// A Line is where a task awaits its turn. The two share the workers' time evenly, so no
// flood of calls can cost a node its leases.
type Line uint8

// Calls goes first after a sleep, so that one turn of the node takes all that they bring.
const (
	Calls Line = iota
	Own        // peers' mail, and the node itself
)

// A Task is work that takes one turn at a time. The loop's lock guards it.
type Task struct {
	loop *Loop
	line Line
	turn func(*Worker) (more bool)

	running  atomic.Bool // may be read without the lock
	queued   bool
	woken    bool          // since its turn began
	wokenAt  time.Duration // about when the first event since then came, or zero
	turnTime time.Duration // a moving average
}

// NewTask returns a task that has a turn after each Wake, and another if that reports more to do.
func (l *Loop) NewTask(line Line, turn func(*Worker) (more bool)) *Task {
	return &Task{loop: l, line: line, turn: turn}
}

// Wake has a turn begin soon. It never blocks, and wakes no thread if a worker is at work.
func (t *Task) Wake() {
	t.loop.mu.Lock()
	defer t.loop.mu.Unlock()
	t.wake()
	t.loop.attend()
}

// TryWake is Wake, unless the task is in a turn, or the loop sleeps and may not be roused.
func (t *Task) TryWake(mayRouse bool) (woken bool) {
	l := t.loop
	if !t.running.Load() && l.inbox.add(t) {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if woken = !t.running.Load() && (mayRouse || l.attended()) && !l.closed; woken {
		t.wake()
		l.attend()
	}
	return woken
}

func (t *Task) wake() {
	if t.running.Load() {
		t.woken = true
	} else if !t.queued {
		t.queued = true
		t.loop.lines[t.line].push(t)
	}
}

func (l *Loop) attend() {
	if !l.attended() {
		l.rouse()
	}
}

// Events say what has newly become of a descriptor.
type Events uint8

// Ended comes with the other two.
const (
	Readable Events = 1 << iota
	Writable
	Ended
)

// A watch has a serial number, which its events carry. They are collected without the
// loop's lock, so by their delivery the descriptor's number may be another socket's.
type watch struct {
	serial int32
	task   *Task
	note   func(Events)
}

// Watch wakes the task each time that the descriptor gets more to read. Before that it
// passes all events to note, unless that is nil, under the loop's lock. Only Linux has this.
func (t *Task) Watch(fd int, note func(Events)) error {
	l := t.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return errors.New("the loop has been closed")
	}
	l.serial++
	err := l.poller.add(fd, l.serial, note != nil)
	if err == nil {
		l.watches[int32(fd)] = watch{l.serial, t, note}
	}
	return err
}

// Forget must come before a watched descriptor is closed.
func (t *Task) Forget(fd int) {
	l := t.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	if delete(l.watches, int32(fd)); !l.closed {
		l.poller.remove(fd)
	}
}

func (l *Loop) deliver(fd, serial int32, events Events) {
	w, watched := l.watches[fd]
	if !watched || w.serial != serial {
		return
	}
	if w.note != nil {
		w.note(events)
	}
	if events&Readable != 0 {
		w.task.wokenAt = cmp.Or(w.task.wokenAt, l.eventsAt)
		w.task.wake()
	}
}

// A line is a queue of tasks.
type line struct {
	tasks []*Task
	first int
}

func (q *line) len() int { return len(q.tasks) - q.first }

func (q *line) push(t *Task) {
	if len(q.tasks) == cap(q.tasks) && q.first >= q.len() {
		kept := copy(q.tasks, q.tasks[q.first:])
		clear(q.tasks[kept:])
		q.tasks, q.first = q.tasks[:kept], 0
	}
	q.tasks = append(q.tasks, t)
}

func (q *line) pop() *Task {
	t := q.tasks[q.first]
	q.tasks[q.first] = nil
	q.first++
	return t
}
