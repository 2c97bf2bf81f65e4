package server

import (
	"context"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/loop"
	"github.com/lanternway/lethe/internal/node"
)

// alarmMargin is more than host.Elapsed may lag by, so that an alarm finds its tick due.
const alarmMargin = 10 * time.Microsecond

// turns runs a node as one task of an event loop. A turn takes all that the loop's pass
// over its sockets has posted, and the end of a sync, and flushes once.
type turns struct {
	task    *loop.Task
	store   *disk.Store
	stopped chan struct{}

	mu     sync.Mutex
	posted []func()
	awake  bool // a turn will take what is posted; also before the start and after the end

	// Of the turn.
	node       *node.Node
	leaving    context.Context
	beforeTick func()
	spare      []func()
	alarm      *loop.Alarm
	tickAt     time.Duration
	err        error
}

func newTurns(l *loop.Loop, store *disk.Store) *turns {
	t := &turns{store: store, stopped: make(chan struct{}), awake: true}
	t.task = l.NewTask(loop.Own, t.turn)
	return t
}

func (t *turns) Post(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.posted = append(t.posted, f); !t.awake {
		t.awake = true
		t.task.Wake()
	}
}

func (t *turns) Sync(then func(error)) {
	t.store.StartSync(func(err error) { t.Post(func() { then(err) }) })
}

func (t *turns) turn(w *loop.Worker) (more bool) {
	select {
	case <-t.stopped:
		return false
	default:
	}
	w.MayWait()
	t.mu.Lock()
	t.awake = true
	t.mu.Unlock()
	t.store.PollSync()

	t.mu.Lock()
	burst := t.posted
	t.posted = t.spare
	t.mu.Unlock()
	for _, f := range burst {
		f()
	}
	clear(burst)
	t.spare = burst[:0]
	if host.Elapsed() >= t.tickAt {
		t.tickAt = 0
		t.beforeTick()
		t.node.Tick()
	}

	left := t.leaving.Err() != nil && t.node.HandOver()
	if t.err = t.node.Flush(); t.err != nil || left {
		close(t.stopped)
		return false
	}
	if at := t.node.NextTick(); at != t.tickAt {
		t.tickAt = at
		t.alarm.Set(at - host.Elapsed() + alarmMargin)
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	t.awake = len(t.posted) > 0
	return t.awake
}

// drive runs the node until it fails or, once ctx has ended, has handed over.
func (t *turns) drive(ctx context.Context, n *node.Node, beforeTick func()) (err error) {
	t.node, t.leaving, t.beforeTick = n, ctx, beforeTick
	if t.alarm, err = t.task.NewAlarm(); err != nil {
		return err
	}
	defer t.alarm.Close()
	if fd, ok := t.store.SyncSignal(); ok {
		if err := t.task.Watch(fd, nil); err != nil {
			return err
		}
		defer t.task.Forget(fd)
	}
	defer context.AfterFunc(ctx, t.task.Wake)()
	t.task.Wake()
	<-t.stopped
	return t.err
}
