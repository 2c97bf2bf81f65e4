package packed

import (
	"bytes"
	"iter"
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/outcomes"
	"github.com/lanternway/lethe/internal/wire"
)

// A batch keeps its changes of rows as the record that goes into the log of tails. Only if
// it reads rows that it may have changed does it also sort those into runs.
type batch struct {
	kv.Batch
	source     source
	owner      *owner // the last that was read
	memoryOnly bool   // and keys that the store's filter mostly knows to be absent
	pin        pin
	pinned     bool

	record        record
	outcomes      []outcomes.Change
	outcomeTags   []byte // a hash of each one's key
	remembered    []byte // their keys and values
	rows          []rowWrite
	rewritten     *[]byte // the bytes of the rows for which the record has only patches, or nil
	hurried       []memory.Hash
	states        []stateWrite
	own           map[memory.Hash]ownChanges
	indexed, kept progress
	set           int  // bytes of keys and their values
	cleared       bool // erase states may have gone with a span
	dropped       bool // rows have
}

type stateWrite struct {
	place memory.Hash
	value []byte
}

// A rowWrite is where a change lies in the record.
type rowWrite struct {
	place      memory.Hash
	row        Row // without its bytes
	start, end int
	rewritten  bool // it lies among those
	inRun      *run // with its neighbours, or nil
	previous   int  // of that owner, counted from 1
}

// ownChanges are a batch's to one owner. Writes are counted from 1.
type ownChanges struct {
	state, row int // the last of each
	tail       tail
	inTail     int // the last row there
}

// progress is how many writes a batch has had.
type progress struct{ record, rows, states, outcomes int }

func (b *batch) progress() progress {
	return progress{len(b.record), len(b.rows), len(b.states), len(b.outcomes)}
}

var spareBatches = sync.Pool{New: func() any { return new(batch) }}

// Batch starts a set of writes. It must be committed or discarded.
func (s *Store) Batch() Batch { return s.batch() }

func (s *Store) batch() *batch {
	b := spareBatches.Get().(*batch)
	b.Batch, b.memoryOnly = s.keys.Batch(), false
	b.source = source{store: s, keys: b.Batch, states: latest, roots: latest}
	return b
}

func (b *batch) Get(key []byte) []byte {
	if _, dated := layout.DatedWindowIn(key); dated {
		return b.outcome(key)
	}
	place, isState := stateKey(key)
	switch {
	case !isState && layout.Family(key) == nil && !b.mayReadDisk():
		return nil
	case !isState || b.cleared:
		return b.Batch.Get(key)
	}
	if at := b.changesOf(place).state; at > 0 {
		return b.states[at-1].value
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
	b.source.store.noteLoose(key)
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
	if window, dated := layout.DatedWindowIn(span.Start); dated {
		b.addOutcome(outcomes.Change{Window: window, Places: layout.RangeOfDated(span)})
	}
	b.cleared = b.cleared || layout.MayHoldOwners(span)
}

func (b *batch) SetRow(place memory.Hash, row Row) {
	b.record.add(&change{kind: rowChanged, place: place, row: row})
	b.rows = append(b.rows, rowWrite{place: place, row: Row{row.Revision, row.Lapses, nil}, start: len(b.record) - len(row.Bytes), end: len(b.record)})
}

func (b *batch) DeleteRow(place memory.Hash, revision uint64) {
	b.SetRow(place, Row{Revision: revision})
}

func (b *batch) DropRows(places wire.Range) {
	b.Batch.DeleteSpan(layout.Roots(places))
	b.dropped = true
	b.record.add(&change{kind: rangeDropped, places: places})
}

func (b *batch) rowOf(w *rowWrite) Row {
	in := b.record
	if w.rewritten {
		in = *b.rewritten
	}
	return Row{w.row.Revision, w.row.Lapses, in[w.start:w.end]}
}

// ownerAt also returns the batch's own changes to that owner.
func (b *batch) ownerAt(place memory.Hash) (*owner, []run) {
	if b.owner == nil || b.owner.place != place {
		b.owner = b.open(place)
	}
	own := b.changesOf(place)
	if own.inTail < own.row {
		own.tail, own.inTail = b.withRows(own.tail, own.inTail, own.row), own.row
		b.own[place] = own
	}
	return b.owner, own.tail.runs
}

// withRows adds an owner's writes after one, up to another.
func (b *batch) withRows(t tail, after, last int) tail {
	writes := make([]*rowWrite, 0, 8)
	for ; last > after; last = b.rows[last-1].previous {
		writes = append(writes, &b.rows[last-1])
	}
	for _, w := range slices.Backward(writes) {
		e := entryOf(w.place, b.rowOf(w))
		t = t.with(&e)
	}
	return t
}

func (b *batch) changesOf(place memory.Hash) ownChanges {
	if b.own == nil && b.indexed != b.progress() {
		b.own = map[memory.Hash]ownChanges{}
	}
	for i := b.indexed.rows; i < len(b.rows); i++ {
		own := b.own[b.rows[i].place]
		b.rows[i].previous, own.row = own.row, i+1
		b.own[b.rows[i].place] = own
	}
	for i := b.indexed.states; i < len(b.states); i++ {
		own := b.own[b.states[i].place]
		own.state = i + 1
		b.own[b.states[i].place] = own
	}
	b.indexed = b.progress()
	return b.own[place]
}

func (b *batch) Rows(q Query, yield func(Row) bool) {
	o, own := b.ownerAt(q.Place)
	o.each(&q, own, yield)
}

func (b *batch) Newest(q Query) (Row, bool) {
	o, own := b.ownerAt(q.Place)
	return o.newest(&q, own)
}

func (b *batch) Keep() {
	b.Batch.Keep()
	b.kept = b.progress()
}

// Reset leaves cleared and dropped as they are, which only costs the caches.
func (b *batch) Reset() {
	b.Batch.Reset()
	b.cut(b.kept)
}

func (b *batch) cut(to progress) {
	if b.indexed.rows > to.rows || b.indexed.states > to.states {
		clear(b.own)
		b.indexed = progress{}
	}
	clear(b.states[to.states:])
	b.outcomes, b.outcomeTags = slices.Delete(b.outcomes, to.outcomes, len(b.outcomes)), b.outcomeTags[:to.outcomes]
	b.record, b.rows, b.states = b.record[:to.record], b.rows[:to.rows], b.states[:to.states]
}

func (b *batch) Written() int { return b.set + len(b.record) }

func (b *batch) Discard() error {
	defer b.recycle()
	b.Sound()
	return b.source.end(b.Batch.Discard())
}

func (b *batch) Commit() error {
	defer b.recycle()
	b.Sound()
	return b.commit()
}

func (b *batch) recycle() {
	const maxSpareBytes = 256 << 10
	if b.rewritten != nil {
		spareRewrites.Put(b.rewritten)
	}
	if b.cut(progress{}); max(cap(b.record), cap(b.remembered)) <= maxSpareBytes {
		*b = batch{record: b.record, rows: b.rows, states: b.states, outcomes: b.outcomes, outcomeTags: b.outcomeTags, remembered: b.remembered[:0], own: b.own}
		spareBatches.Put(b)
	}
}

func (b *batch) stripes() (set stripeSet) {
	if b.cleared || b.dropped {
		return allStripes
	}
	for i := range b.rows {
		set.add(b.rows[i].place)
	}
	for i := range b.states {
		set.add(b.states[i].place)
	}
	for i := range b.outcomes {
		if b.outcomes[i].Key == nil {
			return allStripes
		}
		place, _, _ := layout.DatedRequestIn(b.outcomes[i].Key)
		set.add(place)
	}
	return set
}

// commitKeys keeps the log's records in the order of their indexes.
func (b *batch) commitKeys(s *Store) error {
	if len(b.record) > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.log.append(b.Batch, b.record)
		s.measureLog()
	}
	return s.outcomes.Commit(b.Batch, b.outcomes)
}

func (b *batch) commit() error {
	s := b.source.store
	if b.source.err != nil {
		return b.source.err
	}
	stripes := b.stripes()
	s.committing.lock(stripes)
	defer s.committing.unlock(stripes)
	b.outdate(s)
	if err := b.source.end(b.commitKeys(s)); err != nil {
		return err
	}
	for _, w := range b.states {
		s.states.set(w.place, w.value)
	}
	if b.cleared {
		s.states.forgetAll(func(memory.Hash) bool { return true })
	}
	return b.applyRecord(s)
}

func (b *batch) applyRecord(s *Store) error {
	var applied *run
	writes := b.rows
	err := b.record.each(func(c *change) {
		if c.kind == rangeDropped {
			s.apply(c)
			return
		}
		w := &writes[0]
		if writes = writes[1:]; w.inRun == nil {
			c.row = b.rowOf(w)
			s.apply(c)
		} else if w.inRun != applied {
			applied = w.inRun
			s.setTail(s.tails.get(w.place).withRun(*applied, s.sizes.tail/3))
		}
	})
	for _, place := range b.hurried {
		s.hurry(place)
	}
	return err
}

func (b *batch) outdate(s *Store) {
	for _, w := range b.states {
		s.states.outdate(w.place)
	}
	if b.cleared || b.dropped {
		s.states.outdateAll()
		s.roots.outdateAll()
	}
}

// apply makes a logged change in memory.
func (s *Store) apply(c *change) {
	switch c.kind {
	case rowChanged:
		e := entryOf(c.place, c.row)
		s.setTail(s.tails.get(c.place).with(&e))
	case rangeDropped:
		s.roots.forgetAll(c.places.Contains)
		s.values.forgetAll(c.places.Contains)
		s.tails.each(c.places, func(t tail) { s.tails.set(tail{place: t.place}) })
		s.mu.Lock()
		s.writeBack.followDrop(c.places)
		s.mu.Unlock()
		s.passes.censusIn = 0
		s.retired.followDrop(c.places)
	case tailWritten:
	}
}

func (s *Store) setTail(t tail) {
	limit := s.sizes.tail
	if t.closed > t.frozen {
		limit = s.sizes.rewrittenTail()
	}
	if s.tails.set(t); t.size() > limit {
		s.hurry(t.place)
	}
}

func (s *Store) hurry(place memory.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writeBack.hurry(place)
}
