package packed

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A batch keeps its changes of rows as the record that goes into the log of tails. Only if
// it reads rows after changing some does it also sort them into runs.
type batch struct {
	kv.Batch
	source source
	owner  *owner // the last that was read
	reach  reach
	opened []*snapshot // off the loop, one for each owner

	record  record
	own     map[memory.Hash]tail
	indexed int // bytes of the record
	set     int // bytes of keys and their values

	states  []stateWrite
	cleared bool // erase states may have gone with a span
	dropped bool // rows have
}

type stateWrite struct {
	place memory.Hash
	value []byte
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

// Batch starts a set of writes. Nothing else may commit meanwhile.
func (s *Store) Batch() Batch { return s.batch(anywhere) }

func (s *Store) batch(reach reach) *batch {
	b := spareBatches.Get().(*batch)
	b.Batch, b.reach = s.keys.Batch(), reach
	b.source = source{store: s, keys: b.Batch, states: latest, values: latest}
	return b
}

func (b *batch) Get(key []byte) []byte {
	place, isState := stateKey(key)
	switch {
	case !isState && layout.Family(key) == nil && !b.mayReadDisk():
		return nil
	case !isState || b.cleared || len(b.states) > 16 || slices.ContainsFunc(b.states, func(w stateWrite) bool { return w.place == place }):
		return b.Batch.Get(key)
	case b.reach == offLoop:
		o, _ := b.ownerAt(place)
		return o.state(place)
	}
	return b.source.state(place)
}

func (b *batch) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	if !b.mayReadDisk() {
		return func(func(key, value []byte) bool) {}
	}
	return b.Batch.Scan(span)
}

func (b *batch) Set(key, value []byte) {
	b.Batch.Set(key, value)
	b.set += len(key) + len(value)
	if place, ok := stateKey(key); ok {
		b.states = append(b.states, stateWrite{place, bytes.Clone(value)})
	}
}

func (b *batch) Delete(key []byte) {
	b.Batch.Delete(key)
	if place, ok := stateKey(key); ok {
		b.states = append(b.states, stateWrite{place: place})
	}
}

func (b *batch) DeleteSpan(span kv.Span) {
	b.Batch.DeleteSpan(span)
	b.cleared = b.cleared || layout.MayHoldOwners(span)
}

func (b *batch) SetRow(place memory.Hash, row Row) {
	b.record.add(&change{kind: rowChanged, place: place, row: row})
}

func (b *batch) DeleteRow(place memory.Hash, revision uint64) {
	b.SetRow(place, Row{Revision: revision})
}

func (b *batch) DropRows(places wire.Range) {
	b.Batch.DeleteSpan(layout.Roots(places))
	b.dropped = true
	b.record.add(&change{kind: rangeDropped, places: places})
}

func (b *batch) Written() int { return b.set + len(b.record) }

// ownerAt also returns the batch's own changes to that owner.
func (b *batch) ownerAt(place memory.Hash) (*owner, []run) {
	if b.owner == nil || b.owner.place != place {
		b.owner = b.open(place)
	}
	if b.indexed < len(b.record) {
		if b.own == nil {
			b.own = map[memory.Hash]tail{}
		}
		b.source.err = cmp.Or(b.source.err, b.record[b.indexed:].each(func(c *change) {
			e := entryOf(c.place, c.row)
			b.own[c.place] = b.own[c.place].with(&e)
		}))
		b.indexed = len(b.record)
	}
	return b.owner, b.own[place].runs
}

func (b *batch) Rows(q Query, yield func(Row) bool) {
	o, own := b.ownerAt(q.Place)
	o.each(&q, own, yield)
}

func (b *batch) Newest(q Query) (Row, bool) {
	o, own := b.ownerAt(q.Place)
	return o.newest(&q, own)
}

func (b *batch) Reset() {
	b.Batch.Reset()
	b.forget()
}

func (b *batch) forget() {
	const maxSpareBytes = 256 << 10
	if cap(b.record) > maxSpareBytes {
		b.record, b.states = nil, nil
	}
	b.record, b.own, b.indexed, b.set, b.states, b.cleared, b.dropped = b.record[:0], nil, 0, 0, b.states[:0], false, false
}

func (b *batch) Commit() error {
	b.Sound()
	err := b.commit()
	b.forget()
	b.Batch, b.source, b.owner, b.opened = nil, source{}, nil, nil
	spareBatches.Put(b)
	return err
}

func (b *batch) commit() error {
	s := b.source.store
	if b.source.err != nil {
		b.Reset()
	}
	if len(b.record) > 0 {
		s.log.append(b.Batch, b.record)
	}
	s.committing.Lock()
	defer s.committing.Unlock()
	b.outdate(s)
	if err := b.source.end(b.Batch.Commit()); err != nil {
		return err
	}
	for _, w := range b.states {
		s.states.set(cacheKey{place: w.place}, w.value, true)
	}
	if b.cleared {
		s.states.forgetAll(func(memory.Hash) bool { return true })
	}
	return b.record.each(s.apply)
}

func (b *batch) outdate(s *Store) {
	for _, w := range b.states {
		s.states.outdate(w.place)
	}
	if b.cleared || b.dropped {
		s.states.outdateAll()
		s.values.outdateAll()
	}
}

// apply makes a logged change in memory.
func (s *Store) apply(c *change) {
	switch c.kind {
	case rowChanged:
		e := entryOf(c.place, c.row)
		t := s.tails.get(c.place).with(&e)
		if s.tails.set(t); t.size() > s.sizes.tail {
			s.writeBack.hurry(c.place)
		}
	case rangeDropped:
		s.values.forgetAll(c.places.Contains)
		s.tails.each(c.places, func(t tail) { s.tails.set(tail{place: t.place}) })
		s.writeBack.drops++
		s.passes.censusIn = 0
		s.retired.followDrop(c.places)
	case tailWritten:
	}
}
