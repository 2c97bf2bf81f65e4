package packed

import (
	"bytes"
	"iter"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Cached reads one owner's rows and erase state without a snapshot of the keys. If it lacks
// anything it has Missed, and nothing that it returned may be used.
type Cached struct {
	source
	owner        owner
	root, erases []byte
	rows, loads  int
	mayWait      func() bool
	borrowed     loan
	pin          pin // once it has loaded a value
}

// These keep its read short enough to run where it arrived.
const (
	maxCachedRows  = 1024
	maxCachedLoads = 16
)

// Open takes an owner as of now. No commit to that place may be under way, but any may follow.
// It keeps to memory, unless mayWait is set and agrees when a value is first lacking. Then Close must follow.
func (c *Cached) Open(s *Store, place memory.Hash, mayWait func() bool) {
	*c = Cached{source: source{store: s, states: latest, roots: latest, cached: c}, mayWait: mayWait}
	// The tail comes first. A write-back in between then leaves its rows in both, not in neither.
	c.owner = owner{source: &c.source, place: place, tail: s.tails.get(place).runs}
	c.root, c.erases = c.owner.storedRoot(), c.state(place)
	c.owner.setRoot(c.root)
}

// Borrow follows Open, for a caller that keeps no byte of a row beyond Close. Their memory may then be used again.
func (c *Cached) Borrow() { c.loan = &c.borrowed }

// mayLoad comes before each read of a segment.
func (c *Cached) mayLoad() bool {
	if c == nil || c.loads == maxCachedLoads || c.loads == 0 && (c.mayWait == nil || !c.mayWait() || !c.pinRoot()) {
		return false
	}
	c.loads++
	return true
}

// pinRoot reports false if the root has changed since Open, so that its segments may be gone.
func (c *Cached) pinRoot() bool {
	s, place := c.store, c.owner.place
	s.committing.of(place).RLock()
	defer s.committing.of(place).RUnlock()
	unchanged := bytes.Equal(c.owner.storedRoot(), c.root)
	if unchanged {
		s.retired.pin(&c.pin, wire.Range{First: place.Point(), Last: place.Point()})
	}
	return unchanged
}

// Close lets go of all that it has read.
func (c *Cached) Close() {
	if c.loads > 0 {
		c.store.retired.unpin(&c.pin)
	}
	c.borrowed.end()
	*c = Cached{}
}

// Missed reports whether it has lacked anything.
func (c *Cached) Missed() bool { return c.failed() }

// Get implements Reader.
func (c *Cached) Get(key []byte) []byte {
	if place, ok := stateKey(key); ok && place == c.owner.place {
		return c.erases
	}
	c.missed = true
	return nil
}

// Scan implements Reader.
func (c *Cached) Scan(kv.Span) iter.Seq2[[]byte, []byte] {
	c.missed = true
	return func(func(key, value []byte) bool) {}
}

// Rows implements Reader.
func (c *Cached) Rows(q Query, yield func(Row) bool) {
	c.missed = c.missed || q.Place != c.owner.place
	c.owner.each(&q, nil, func(row Row) bool {
		c.rows++
		c.missed = c.missed || c.rows > maxCachedRows
		return yield(row)
	})
}

// Newest implements Reader.
func (c *Cached) Newest(q Query) (Row, bool) {
	c.missed = c.missed || q.Place != c.owner.place
	return c.owner.newest(&q, nil)
}
