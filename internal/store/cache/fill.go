package cache

import (
	"bytes"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
)

// A small owner is loaded whole by its second miss: a lone read pays for no more than it
// needs, and a turn for one scan. Any other owner is tried in the background, once its
// misses have cost about as much as the scan may, and after a failure at four times as many.
const (
	firstLoadAt = 2
	smallOwner  = 384 // rows
	laterLoadAt = 16
	rowsPerMiss = 64

	// maxReplayBytes bounds the writes that wait for a Fill to end.
	maxReplayBytes = 1 << 20
)

// A Fill makes a Head from a snapshot, off the lock. Commits to its place are noted
// meanwhile, and End applies them, so that it is as exact as a cached one.
type Fill struct {
	place  memory.Hash
	room   int
	misses int
	// load is the most rows that Open loads. A background Fill serves no read.
	load       int
	background bool

	state      []byte
	knowsState bool
	head       *barrier.Head

	replay      []replayed
	replayBytes int
	void        bool
	waiting     []func()
}

type replayed struct{ key, value []byte }

// Begin starts the Fill of a read that has missed a number of times. It needs the read
// lock, under which the snapshot must be taken too. Every Fill must End.
func (c *Cache) Begin(place memory.Hash, misses int) *Fill {
	f, loadAt := c.newFill(place), firstLoadAt
	if f.misses = misses; c.owners[place] != nil {
		misses, loadAt = misses+c.owners[place].misses, c.owners[place].loadAt
	}
	c.fillsMu.Lock()
	defer c.fillsMu.Unlock()
	for _, other := range c.fills[place] {
		misses += other.misses
	}
	if loadAt == firstLoadAt && misses >= loadAt && c.loading(place) == nil {
		f.load = smallOwner
	}
	c.fills[place] = append(c.fills[place], f)
	return f
}

// BeginLoad is Begin for the background load that End has asked for.
func (c *Cache) BeginLoad(place memory.Hash, rows int) *Fill {
	f := c.newFill(place)
	f.load, f.background = rows, true
	c.fillsMu.Lock()
	defer c.fillsMu.Unlock()
	c.fills[place] = append(c.fills[place], f)
	return f
}

func (c *Cache) newFill(place memory.Hash) *Fill {
	f := &Fill{place: place, room: c.budget.headRoom()}
	if o := c.owners[place]; o != nil {
		f.state, f.knowsState = o.state, true
	}
	return f
}

func (c *Cache) loading(place memory.Hash) *Fill {
	for _, f := range c.fills[place] {
		if f.load > 0 && !f.background {
			return f
		}
	}
	return nil
}

// Await reports whether a read is loading the place, and if so has End hand back then.
// It needs the read lock.
func (c *Cache) Await(place memory.Hash, then func()) bool {
	c.fillsMu.Lock()
	defer c.fillsMu.Unlock()
	f := c.loading(place)
	if f != nil {
		f.waiting = append(f.waiting, then)
	}
	return f != nil
}

// Open returns the Head that the read is to use and add to. It needs no lock.
func (f *Fill) Open(snapshot kv.Reader) (_ *barrier.Head, err error) {
	if !f.knowsState {
		f.state = snapshot.Get(layout.EraseState(f.place))
	}
	f.head, err = barrier.NewHead(f.place, f.state, f.room)
	if err == nil && f.load > 0 && (f.background || f.head.MostRows() <= smallOwner) {
		err = f.head.Load(snapshot, f.load)
	}
	return f.head, err
}

func (f *Fill) note(key, value []byte) {
	if f.replayBytes += len(key) + len(value); f.replayBytes > maxReplayBytes {
		f.void, f.replay = true, nil
	} else {
		f.replay = append(f.replay, replayed{bytes.Clone(key), bytes.Clone(value)})
	}
}

// An Ending is what the caller of End has left to do, off the lock.
type Ending struct {
	Waiting []func()
	// Load, unless it is zero, asks for a background load of so many rows. No other
	// is asked for until that has ended.
	Load int
}

// End keeps what a Fill has learnt, if it is good: its read ran to the end, and its
// snapshot closed without an error. It needs the write lock.
func (c *Cache) End(f *Fill, good bool, now time.Duration) Ending {
	if c.fills[f.place] = slices.DeleteFunc(c.fills[f.place], func(other *Fill) bool { return other == f }); len(c.fills[f.place]) == 0 {
		delete(c.fills, f.place)
	}
	ending := Ending{Waiting: f.waiting}
	if f.background {
		c.loadsInBackground = false
	}
	if !good || f.void || f.background && !f.head.Whole() {
		return ending
	}
	whole, filled := f.head.Whole(), owner{state: f.state, head: f.head}
	for _, w := range f.replay {
		filled.follow(w.key, w.value)
	}
	c.change(f.place, func(o *owner) {
		if o.head == nil {
			c.admit(o)
			o.visitedAt.Store(int64(now))
			o.unread.Store(0)
		}
		if o.state = filled.state; o.head == nil || whole && !o.head.Whole() {
			o.head = f.head
		} else {
			o.head.Absorb(f.head)
		}
		switch o.misses += f.misses; {
		case f.load > 0 && whole:
			o.misses, o.loadAt = 0, laterLoadAt
		case f.load > 0:
			o.loadAt = max(o.loadAt, laterLoadAt)
		case o.loadAt > firstLoadAt && o.misses >= o.loadAt && !o.head.Whole() && !c.loadsInBackground:
			ending.Load, o.loadAt, c.loadsInBackground = o.misses*rowsPerMiss, 4*o.misses, true
		}
	})
	return ending
}
