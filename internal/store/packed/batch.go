package packed

import (
	"bytes"
	"hash/crc32"
	"iter"
	"slices"
	"sync"
	"unsafe"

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
	opened     opened
	memoryOnly bool // and keys that the store's filter mostly knows to be absent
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
	drops         []rangeDrop
}

type rangeDrop struct {
	places wire.Range
	after  int // so many writes of rows
}

type stateWrite struct {
	place memory.Hash
	value []byte
}

// A rowWrite is where a change lies in the record.
type rowWrite struct {
	place      memory.Hash
	entry             // without its bytes
	key        uint32 // a quick hash of that part of its name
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
type progress struct{ record, rows, states, outcomes, drops int }

func (b *batch) progress() progress {
	return progress{len(b.record), len(b.rows), len(b.states), len(b.outcomes), len(b.drops)}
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
	b.addWrite(rowWrite{place: place, start: len(b.record) - len(row.Bytes), end: len(b.record)}, row)
}

// addWrite hashes the row's name now, since reads wait for the commit. Neighbours mostly share their namespace.
func (b *batch) addWrite(w rowWrite, row Row) {
	if w.Revision, w.Lapses = row.Revision, row.Lapses; row.Lapses != 0 && !isBody(row.Revision) {
		name := nameIn(row.Bytes)
		w.name, w.key = termOf(w.place, name), quickHash(name.Key)
		if n := len(b.rows) - 1; n >= 0 && b.rows[n].place == w.place && b.rows[n].Lapses != 0 && nameIn(b.entryOf(&b.rows[n]).Bytes).Namespace == name.Namespace {
			w.spaces = b.rows[n].spaces
		} else {
			w.spaces = spacesOf(w.place, name.Namespace)
		}
	}
	b.rows = append(b.rows, w)
}

func quickHash(text string) uint32 {
	return crc32.Checksum(unsafe.Slice(unsafe.StringData(text), len(text)), castagnoli)
}

func (b *batch) DeleteRow(place memory.Hash, revision uint64) {
	b.SetRow(place, Row{Revision: revision})
}

func (b *batch) DropRows(places wire.Range) {
	b.Batch.DeleteSpan(layout.Roots(places))
	if b.source.store.latched.Load() {
		setLatch(b.Batch)
	}
	b.drops = append(b.drops, rangeDrop{places, len(b.rows)})
	b.record.add(&change{kind: rangeDropped, places: places})
}

func (b *batch) entryOf(w *rowWrite) entry {
	e, in := w.entry, b.record
	if w.rewritten {
		in = *b.rewritten
	}
	if e.Lapses != 0 {
		e.Bytes = in[w.start:w.end]
	}
	return e
}

func (b *batch) turnTo(place memory.Hash) *owner {
	if o := b.opened.find(place); o != nil {
		return o
	}
	return b.opened.add(b.open(place))
}

// ownerAt also returns the batch's own changes to that owner.
func (b *batch) ownerAt(place memory.Hash) (*owner, []run) {
	own := b.changesOf(place)
	if own.inTail < own.row {
		own.tail, own.inTail = b.withRows(own.tail, own.inTail, own.row), own.row
		b.own[place] = own
	}
	return b.turnTo(place), own.tail.runs
}

// withRows adds an owner's writes after one, up to another.
func (b *batch) withRows(t tail, after, last int) tail {
	entries := make([]entry, 0, 4)
	for ; last > after; last = b.rows[last-1].previous {
		entries = append(entries, b.entryOf(&b.rows[last-1]))
	}
	slices.Reverse(entries)
	return t.with(entries...)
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
	if own := b.changesOf(q.Place); q.Named && own.inTail < own.row {
		// Puts of new names look each up, and would sort the last one in for nothing.
		if key := quickHash(q.Name.Key); b.noUnsorted(own, func(w *rowWrite) bool { return w.key == key }) {
			row, found := b.turnTo(q.Place).newest(&q, own.tail.runs)
			if !found || b.noUnsorted(own, func(w *rowWrite) bool { return w.Revision == row.Revision }) {
				return row, found
			}
		}
	}
	o, own := b.ownerAt(q.Place)
	return o.newest(&q, own)
}

// noUnsorted reports whether the owner's writes that are not in its runs yet are few, and none of them is such.
func (b *batch) noUnsorted(own ownChanges, such func(*rowWrite) bool) bool {
	const few = 256
	for at, left := own.row, few; at > own.inTail; at, left = b.rows[at-1].previous, left-1 {
		if left == 0 || such(&b.rows[at-1]) {
			return false
		}
	}
	return true
}

func (b *batch) Keep() {
	b.Batch.Keep()
	b.kept = b.progress()
}

// Reset leaves cleared as it is, which only costs the caches.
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
	b.record, b.rows, b.states, b.drops = b.record[:to.record], b.rows[:to.rows], b.states[:to.states], b.drops[:to.drops]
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
	if b.cleared || len(b.drops) > 0 {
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
	b.apply(s)
	return nil
}

// apply makes the record's changes in memory.
func (b *batch) apply(s *Store) {
	done := 0
	for _, drop := range b.drops {
		b.applyRows(s, b.rows[done:drop.after])
		s.dropRange(drop.places)
		done = drop.after
	}
	b.applyRows(s, b.rows[done:])
	for _, place := range b.hurried {
		s.hurry(place)
	}
}

// applyRows gives a tail all its neighbouring writes at once.
func (b *batch) applyRows(s *Store, writes []rowWrite) {
	entries := make([]entry, 0, 4)
	for len(writes) > 0 {
		first, n := &writes[0], 1
		for n < len(writes) && writes[n].place == first.place && writes[n].inRun == first.inRun {
			n++
		}
		if t := s.tails.get(first.place); first.inRun != nil {
			s.setTail(t.withRun(*first.inRun, s.sizes.tail/3))
		} else {
			entries = slices.Grow(entries[:0], n)
			for i := range n {
				entries = append(entries, b.entryOf(&writes[i]))
			}
			s.setTail(t.with(entries...))
		}
		writes = writes[n:]
	}
}

func (b *batch) outdate(s *Store) {
	for _, w := range b.states {
		s.states.outdate(w.place)
	}
	if b.cleared || len(b.drops) > 0 {
		s.states.outdateAll()
		s.roots.outdateAll()
	}
}

// replayRow makes a logged change in memory.
func (s *Store) replayRow(place memory.Hash, row Row) {
	s.setTail(s.tails.get(place).with(entryOf(place, row)))
}

func (s *Store) dropRange(places wire.Range) {
	s.roots.forgetAll(places.Contains)
	s.values.forgetAll(places.Contains)
	s.tails.each(places, func(t tail) { s.tails.set(tail{place: t.place}) })
	s.mu.Lock()
	s.writeBack.followDrop(places)
	s.mu.Unlock()
	s.passes.censusIn = 0
	s.retired.followDrop(places)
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
