// Package changes remembers which owners and keys a shard's latest entries may have changed, so
// that a replica can tell without a read whether what its leader saw still stands.
//
// It is no part of the shard's state. It may err only toward a change: a restart forgets all, and
// an entry that is evaluated but not committed leaves its marks.
package changes

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Lately is one replica's. It is safe for concurrent use.
type Lately struct {
	mu           sync.Mutex
	forgotten    atomic.Int64 // the logged time up to which anything may have changed
	newer, older generation
}

// A generation ends by either bound. So an idle shard's are tiny, and a put is remembered
// for as long as a leader usually takes to log another.
const (
	maxMarks = 2048
	maxAge   = time.Second
)

type generation struct {
	marks       map[uint64]mark // by the even hash of an owner, or the odd one of a key
	first, last memory.Time
}

type mark struct {
	changed memory.Time
	// Only of an owner.
	previous memory.Time // the change before that
	wholly   memory.Time // when any of its rows may last have changed
}

// Since returns a Lately that knows nothing up to a logged time.
func Since(t memory.Time) *Lately {
	l := new(Lately)
	l.forget(t)
	return l
}

// ChangeAll notes an entry that may have changed anything.
func (l *Lately) ChangeAll(at memory.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forget(at)
}

func (l *Lately) forget(upTo memory.Time) { l.forgotten.Store(max(l.forgotten.Load(), int64(upTo))) }

// ReachBackTo reports whether all entries after a logged time have changed only what they have marked.
func (l *Lately) ReachBackTo(t memory.Time) bool { return t != 0 && int64(t) >= l.forgotten.Load() }

func (l *Lately) find(hash uint64) mark {
	if m, found := l.newer.marks[hash]; found {
		return m
	}
	return l.older.marks[hash]
}

func (l *Lately) age(now memory.Time) {
	if g := &l.newer; g.marks != nil && len(g.marks) < maxMarks && now.Sub(g.first) < maxAge {
		return
	}
	marks := l.older.marks
	if clear(marks); marks == nil || len(l.newer.marks) < 8 { // a shard that has gone quiet gives the memory back
		marks = map[uint64]mark{}
	}
	l.forget(l.older.last)
	l.older, l.newer = l.newer, generation{marks: marks, first: now}
}

// An Owner is one entry's changes to one place.
type Owner struct {
	lately      *Lately
	hash        uint64
	at          memory.Time
	before, now mark
}

// Begin notes that the entry of some logged time changes an owner. End must follow.
func (l *Lately) Begin(place memory.Hash, at memory.Time) Owner {
	o := l.Peek(place)
	l.age(at)
	o.at, o.now, l.newer.last = at, o.before, max(l.newer.last, at)
	if at == o.before.changed { // the entry is evaluated again
		o.before.changed = o.before.previous
	} else {
		o.now.changed, o.now.previous = max(at, o.now.changed), max(min(at, o.now.changed), o.now.previous)
	}
	return o
}

// Peek is Begin for an entry that is tried ahead of its turn. Its Owner notes nothing.
func (l *Lately) Peek(place memory.Hash) Owner {
	l.mu.Lock()
	hash := binary.LittleEndian.Uint64(place[8:]) &^ 1
	return Owner{lately: l, hash: hash, before: l.find(hash)}
}

// Stands reports whether the entries after a logged time, and before this one, have left the owner
// alone, and whether they have left its rows alone but for those that they Put.
func (o *Owner) Stands(since memory.Time) (owner, rows bool) {
	known := o.lately.ReachBackTo(since)
	return known && o.before.changed <= since, known && o.before.wholly <= since
}

// ChangeAll notes that any of its rows may change.
func (o *Owner) ChangeAll() { o.now.wholly = max(o.now.wholly, o.at) }

// Put notes a change under a key, in whatever namespace, and returns the time of the one before, or zero.
func (o *Owner) Put(key string) (before memory.Time) {
	hash := o.hash ^ xxhash.Sum64String(key) | 1
	m := o.lately.find(hash)
	before, m.changed = m.changed, max(m.changed, o.at)
	o.note(hash, m)
	return before
}

// End lets another begin.
func (o *Owner) End() {
	o.note(o.hash, o.now)
	o.lately.mu.Unlock()
}

func (o *Owner) note(hash uint64, m mark) {
	if o.at != 0 {
		o.lately.newer.marks[hash] = m
	}
}
