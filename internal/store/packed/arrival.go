package packed

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An Arrival takes the blocks of a Departure, and makes them a group's state:
//
//  1. Write and End put everything into new segments: the values to stay, and the keys and roots to wait.
//  2. Accept adds one key to the batch that deletes the old state. That is the switch.
//  3. Load hands the keys and roots to the store, and Finish deletes that key.
//
// After a crash before the switch, the first census finds the segments empty. After a later one,
// Open does the last step again. An Arrival is for one goroutine at a time. Accept, Finish and
// Abandon belong to the loop, and the others wait for the disk.
type Arrival struct {
	store *Store
	group wire.GroupID
	// So much of a stream is written at a time.
	writeBytes int

	values, waiting appender
	roots, keys     waitingPairs
	owner           arrivingOwner
	spoilt          []memory.Hash // annexes; see older.go
}

// waitingPairs are in order.
type waitingPairs struct {
	stored  []extent
	pieces  []byte // the next to be
	lastKey []byte
}

type arrivingOwner struct {
	place   memory.Hash
	head    head
	shelves []shelf
	toggles []posting
	recent  []entry
}

// Arrive begins to take a group's state. If blocks have writeBytes too, it holds up to about ten of them in memory.
func (s *Store) Arrive(group wire.GroupID, writeBytes int) *Arrival {
	a := &Arrival{store: s, group: group, writeBytes: writeBytes}
	limit := s.segmentLimit(int64(s.weights.of(wire.Everywhere)))
	for _, to := range a.appenders() {
		*to = appender{sizes: map[uint32]int64{}, newID: s.numbers.forArrival, limit: limit}
	}
	return a
}

func (a *Arrival) appenders() [2]*appender { return [...]*appender{&a.values, &a.waiting} }

// Write takes the next block, and keeps it. It fails with codec.ErrMalformed if no Departure has made that.
func (a *Arrival) Write(block []byte) error {
	for c := codec.Decoder(block); len(c.Buffer()) > 0; {
		var p piece
		if p.Code(&c); c.Failed() || !a.take(&p) {
			return codec.ErrMalformed
		}
	}
	return a.flush(a.writeBytes)
}

// End follows the last block. All is durable then.
func (a *Arrival) End() error {
	a.endOwner()
	a.seal(&a.roots)
	a.seal(&a.keys)
	err := a.flush(1)
	for _, to := range a.appenders() {
		to.reset(0)
	}
	return err
}

func (a *Arrival) flush(leastBytes int) error {
	for _, to := range a.appenders() {
		for i := range to.ends {
			if end := &to.ends[i]; len(end.waiting) >= leastBytes {
				if err := to.write(a.store.keys, *end); err != nil {
					return err
				}
				end.waiting = end.waiting[:0]
			}
		}
	}
	return nil
}

// take reports false for a piece that is out of order.
func (a *Arrival) take(p *piece) bool {
	if p.kind == pairPiece {
		inOrder := bytes.Compare(a.keys.lastKey, p.key) < 0
		a.store.noteLoose(p.key)
		a.addPair(&a.keys, p.key, p.value)
		return inOrder
	}
	o := &a.owner
	switch order := p.place.Compare(o.place); {
	case order < 0:
		return false
	case order > 0:
		a.endOwner()
		o.place = p.place
	}
	switch p.kind {
	case pagePiece, shelvedPiece:
		for i := range p.postings.len() {
			o.toggles = append(o.toggles, p.postings.at(i))
		}
		if p.rows.len() > 0 {
			ref := pageRef{top: p.rows.top()}
			ref.lapsing, ref.lasting = p.rows.lapsing()
			ref.at = a.values.add(ref.stream(), func(b []byte) []byte { return codec.Append(b, &p.rows) })
			o.shelfOf(p).add(ref, p.rows.entries())
		}
	case partPiece:
		if len(o.shelves) > 0 {
			at := a.values.add(passingPages, func(b []byte) []byte { return append(b, p.postings...) })
			o.head.index.parts = o.head.index.parts.with(p.postings.at(0), at)
		}
	case headPiece:
		o.head.rows, o.head.index.latest = p.rows, p.postings
	default:
		o.recent = append(o.recent, p.rows.entries()...)
	}
	return true
}

// shelfOf begins the next, unless a page is of the last.
func (o *arrivingOwner) shelfOf(p *piece) *shelf {
	s := shelf{under: p.under}
	if p.kind == shelvedPiece {
		s.number = mixed + 1
	}
	if last := len(o.shelves) - 1; last < 0 || o.shelves[last].number != s.number || o.shelves[last].under != s.under {
		o.shelves = append(o.shelves, s)
	}
	return &o.shelves[len(o.shelves)-1]
}

func (a *Arrival) endOwner() {
	o := &a.owner
	o.head.setShelves(o.shelves)
	if ix := &o.head.index; !o.head.hasPages() {
		*ix = index{}
	} else if len(o.toggles) > 0 {
		ix.latest = ix.latest.toggled(netOf(o.toggles))
	}
	r := rootAbove(&o.head)
	if r.top != 0 {
		r.head = a.values.add(heads, func(b []byte) []byte { return codec.Append(b, &o.head) })
	}
	r.noteLast(o.recent, a.store.newForms.Load())
	if r.ofLargeValues() && o.head.hasSharedPages() {
		a.spoilt = append(a.spoilt, o.place)
	}
	if r.setRecent(o.recent, a.values.add); r.bytes() > 0 {
		a.addPair(&a.roots, layout.Root(o.place), codec.Append(nil, &r))
	}
	*o = arrivingOwner{}
}

func (a *Arrival) addPair(to *waitingPairs, key, value []byte) {
	c := codec.Encoder(to.pieces)
	(&piece{kind: pairPiece, key: key, value: value}).Code(&c)
	if to.pieces, to.lastKey = c.Buffer(), append(to.lastKey[:0], key...); len(to.pieces) >= a.writeBytes/4 {
		a.seal(to)
	}
}

func (a *Arrival) seal(pairs *waitingPairs) {
	if len(pairs.pieces) > 0 {
		pairs.stored = append(pairs.stored, a.waiting.add(0, func(b []byte) []byte { return append(b, pairs.pieces...) }))
		pairs.pieces = pairs.pieces[:0]
	}
}

// A manifest lists the waiting pairs in order: a state that has roots has no key before them.
type manifest []extent

// Code is the binary form.
func (m *manifest) Code(c *codec.Coder) { codec.Each(c, (*[]extent)(m), (*extent).Code) }

func (a *Arrival) manifest() manifest { return slices.Concat(a.roots.stored, a.keys.stored) }

// Accept makes a batch the switch. Nothing may read or write the group's state from then until Finish.
func (a *Arrival) Accept(b kv.Batch) {
	b.Set(layout.Arrival(a.group), codec.Append(nil, new(a.manifest())))
}

// Load follows that batch's commit.
func (a *Arrival) Load() error { return a.store.ingest(a.manifest()) }

func (s *Store) ingest(m manifest) error {
	var unread error
	err := s.keys.Ingest(func(yield func(key, value []byte) bool) {
		for _, at := range m {
			pieces, whole, err := at.read(s.keys)
			if !whole {
				unread = cmp.Or(err, fmt.Errorf("%w: the keys of a snapshot in segment %08x", kv.ErrCorrupt, at.segment))
				return
			}
			for c := codec.Decoder(pieces); len(c.Buffer()) > 0; {
				var p piece
				if p.Code(&c); !yield(p.key, p.value) {
					return
				}
			}
		}
	})
	if err != nil {
		return err // it may still be reading
	}
	return unread
}

// Finish follows Load. The state's owners lie in places.
func (a *Arrival) Finish(places wire.Range) error {
	s := a.store
	b := s.keys.Batch()
	b.Delete(layout.Arrival(a.group))
	if len(a.spoilt) > 0 {
		b.Delete(layout.Latch())
	}
	s.lockAll()
	defer s.unlockAll()
	if err := b.Commit(); err != nil {
		return err
	}
	for _, c := range [...]*directory{&s.states, &s.roots} { // they may know that those owners had nothing
		c.outdateAll()
		c.forgetAll(places.Contains)
	}
	s.numbers.keep(a.values.sizes)
	s.retired.follow(nil, s.numbers.newest())
	s.passes.censusIn = 0
	a.retire(&a.waiting)
	return nil
}

// Abandon has all that was written removed, in place of Accept.
func (a *Arrival) Abandon() {
	for _, to := range a.appenders() {
		a.retire(to)
	}
}

func (a *Arrival) retire(from *appender) {
	for _, segment := range slices.Sorted(maps.Keys(from.sizes)) {
		a.store.retired.add(segment)
		a.store.numbers.release(segment)
	}
	for _, end := range from.ends {
		a.store.numbers.release(end.segment) // which may have no file yet
	}
}

// finishArrivals loads the keys of those that a crash has caught after their switch.
func (s *Store) finishArrivals() error {
	var keys [][]byte
	var manifests []manifest
	var damage error
	snapshot := s.keys.Snapshot()
	for key, value := range snapshot.Scan(layout.Arrivals()) {
		var m manifest
		if err := codec.Decode(value, &m); err != nil {
			damage = fmt.Errorf("%w: the list of a snapshot's keys: %w", kv.ErrCorrupt, err)
		}
		keys, manifests = append(keys, bytes.Clone(key)), append(manifests, m)
	}
	err := cmp.Or(snapshot.Close(), damage)
	for i := 0; i < len(keys) && err == nil; i++ {
		if err = s.ingest(manifests[i]); err == nil {
			b := s.keys.Batch()
			b.Delete(keys[i])
			b.Delete(layout.Latch()) // the state may need MendAnnexes
			err = b.Commit()
		}
	}
	return err
}
