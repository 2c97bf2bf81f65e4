package backup

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// A restore reads the changes newest first, and the backup last. So when it meets a record, it knows
// what has become of it, and can prove and load it at once. It holds no content, and reads each change once.

// A rewind goes back through the changes of one range, down to its part's snapshot.
type rewind struct {
	places      wire.Range
	floor, left memory.Time // the changes after the one and up to the other are still to come
	links       []link      // by their beginnings
	changes     [][]byte    // of the link in hand
}

// step reads the next link. It reports false at the floor.
func (r *rewind) step(b Bucket) (more bool, _ error) {
	if r.left <= r.floor {
		return false, nil
	}
	if len(r.links) == 0 {
		return false, fmt.Errorf("the increment of places %v that has the time %s %w", r.places, r.left, ErrMissing)
	}
	l := r.links[len(r.links)-1]
	switch r.links = r.links[:len(r.links)-1]; {
	case l.From >= r.left || l.To < r.left:
		return true, nil
	case l.bundle == "":
		return true, r.open(l.section)
	}
	objects, err := b.Get(l.bundle)
	if err != nil || isPlaceholder(objects[0]) { // its parcels stay until it is finished
		return true, err
	}
	bundle, err := unpackSections(l.bundle, objects[0])
	for _, s := range bundle {
		r.links = append(r.links, link{section: s})
	}
	return true, err
}

func (r *rewind) open(s section) error {
	body, err := s2.Decode(nil, s.compressed)
	c := codec.Decoder(body)
	for err == nil && !c.Failed() && len(c.Buffer()) > 0 {
		ch, encoded := change{}, c.Buffer()
		if ch.Code(&c); ch.time > max(s.From, r.floor) && ch.time <= r.left && r.places.Contains(ch.place) {
			r.changes = append(r.changes, encoded)
		}
	}
	if r.left = s.From; err != nil || c.Failed() {
		return fmt.Errorf("the increment of places %v that ends at %s %w", s.Range, s.To, ErrDamaged)
	}
	return nil
}

// A hindsight is what the changes that have been read say of one owner's earlier items.
type hindsight struct {
	history   *history
	tally     wire.Tally // of the records in those changes
	revision  uint64     // the last
	fates     map[uint64]*barrier.Carried
	lifetimes map[memory.Hash]*lifetime
	imported  map[memory.Hash]bool // the scopes that have their evidence
	imports   *erase.Imports
}

// A lifetime is the last move of a shared one, and the pauses between its moves in which a policy may have run out.
type lifetime struct {
	barrier.LifetimeMove
	pauses []Span
}

// A replay is the changes that follow a part, for the places of one sheaf.
type replay struct {
	rewinds []*rewind
	owners  map[memory.Hash]*hindsight
	places  []memory.Hash // of those, in order, once all changes are read
}

// beginReplay follows each reading of the notes.
func (l *Loader) beginReplay(from memory.Hash) error {
	p := l.part
	places := wire.Range{First: max(l.places.First, p.Range.First, from.Point()), Last: min(l.places.Last, p.Range.Last)}
	if p.notes.end != nil {
		places.Last = min(places.Last, p.notes.end.Point())
	}
	l.passOwners(nil)
	p.replay = replay{owners: map[memory.Hash]*hindsight{}}
	for _, reach := range l.plan.Reach {
		if !reach.Range.Overlaps(places) {
			continue
		}
		q := &search{until: reach.Until, places: reach.Range, keep: true, nodes: func(id wire.NodeID) bool { return slices.Contains(reach.Nodes, id) }}
		if err := q.run(l.source); err != nil {
			return err
		}
		p.rewinds = append(p.rewinds, &rewind{places: reach.Range, floor: p.Time, left: reach.Until, links: q.of(reach.Range)})
		p.notes.owned = slices.DeleteFunc(p.notes.owned, func(note Note) bool {
			return note.standsForAWrite() && note.Time <= reach.Until && reach.Range.Contains(note.Place)
		})
	}
	return nil
}

// standsForAWrite reports whether the note is needed only by a restore that lacks its write.
func (n *Note) standsForAWrite() bool {
	return n.Epoch == 0 && (n.Deadline != 0 || n.Derived || n.Joins())
}

func (l *Loader) rewind(p *partReader) error {
	r := p.rewinds[0]
	if last := len(r.changes) - 1; last >= 0 {
		ch, c := new(change), codec.Decoder(r.changes[last])
		ch.Code(&c)
		if r.changes = r.changes[:last]; !p.notes.wants(ch.place) || !p.notes.covers(ch.place) {
			return nil
		}
		return l.takeChange(ch)
	}
	more, err := r.step(l.source.bucket)
	if !more {
		if p.rewinds = slices.Delete(p.rewinds, 0, 1); len(p.rewinds) == 0 {
			p.places = slices.SortedFunc(maps.Keys(p.owners), memory.Hash.Compare)
		}
	}
	return err
}

func (p *partReader) hindsightOf(place memory.Hash) (_ *hindsight, err error) {
	h := p.owners[place]
	if h != nil {
		return h, nil
	}
	notes := p.notes // a copy, since the backup's rows need them too
	notes.owned = notes.owned[sort.Search(len(notes.owned), func(i int) bool { return notes.owned[i].Place.Compare(place) >= 0 }):]
	own, epoch := slices.Clone(notes.take(place)), uint64(0)
	if first := slices.IndexFunc(own, func(note Note) bool { return note.Epoch != 0 }); first >= 0 {
		epoch = own[first].Epoch - 1 // which is held against the backup in its turn
	}
	h = &hindsight{}
	p.owners[place] = h
	h.history, err = newHistory(place, epoch, p.eras, own)
	return h, err
}

func (l *Loader) takeChange(ch *change) error {
	h, err := l.part.hindsightOf(ch.place)
	if err != nil {
		return err
	}
	it := ch.item
	if it.place = ch.place; it.record.Revision > h.revision {
		h.revision = it.record.Revision
		l.add(item{kind: ownerItem, place: ch.place, epoch: h.history.epoch, revision: h.revision})
	}
	switch {
	case ch.kind == revisionEnded:
		put(&h.fates, ch.revision, nil)
	case ch.kind == revisionAmended:
		fate, later := h.fates[it.record.Revision]
		if delete(h.fates, it.record.Revision); !later {
			fate = new(it.record)
		}
		put(&h.fates, ch.revision, fate)
	case ch.kind == lifetimeMoved:
		h.moveLifetime(ch)
	case it.kind == importsItem:
		if h.imports == nil {
			h.imports = new(it.imports)
			l.add(it)
		}
	case it.isEvidence():
		if !h.imported[it.scope] {
			put(&h.imported, it.scope, true)
			l.add(it)
		}
	case h.prove(h.history.since(ch.time), &it.record, &h.tally):
		it.kind = itemOf(it.record).kind
		l.add(it)
	}
	return nil
}

// put makes the map when it is first needed, since most owners need few.
func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

func (h *hindsight) moveLifetime(ch *change) {
	if h.lifetimes[ch.move.Scope] == nil {
		put(&h.lifetimes, ch.move.Scope, &lifetime{LifetimeMove: ch.move})
	}
	if shared := h.lifetimes[ch.move.Scope]; ch.move.Paused != 0 && h.history.hasCapWithin(ch.time.Sub(ch.move.Paused)) {
		shared.pauses = append(shared.pauses, Span{From: ch.move.Paused, To: ch.time})
	}
}

// prove is history.prove for a record as its later changes have left it. One that they have replaced is not counted.
func (h *hindsight) prove(since history, record *barrier.Carried, tally *wire.Tally) (alive bool) {
	fate, changed := h.fates[record.Revision]
	if delete(h.fates, record.Revision); changed && fate == nil {
		return false
	} else if changed {
		record.Revision, record.CreatedAt, record.UpdatedAt, record.ExpiresAt = fate.Revision, fate.CreatedAt, fate.UpdatedAt, fate.ExpiresAt
		record.Epoch, record.Renewal, record.Pedigree = fate.Epoch, fate.Renewal, fate.Pedigree
	}
	if record.ExpiresWith != nil {
		if shared := h.lifetimes[since.chapters[0].rules.LifetimeScope(since.place, *record.ExpiresWith)]; shared != nil {
			shared.giveTo(record, since)
		}
	}
	return since.prove(record, tally)
}

func (l *lifetime) giveTo(record *barrier.Carried, since history) {
	ranOut := func(pause Span) bool {
		idle := barrier.Carried{Record: memory.Record{Name: record.Name, UpdatedAt: pause.From, ExpiresAt: memory.UntilErased, Value: record.Value}}
		var tally wire.Tally
		return pause.To > since.began && !new(since.until(pause.To)).prove(&idle, &tally) && tally.Expired > 0
	}
	if record.ExpiresAt, record.Renewal = l.Deadline, l.Renewal; record.Revision < l.First || slices.ContainsFunc(l.pauses, ranOut) {
		record.ExpiresAt = record.UpdatedAt
	}
}

// hasCapWithin reports whether the policy of any era is that short. The shard may have forgotten one that has ended.
func (h *history) hasCapWithin(d time.Duration) bool {
	return slices.ContainsFunc(h.chapters, func(c chapter) bool {
		return slices.ContainsFunc(c.Policies.Active, func(p wire.Policy) bool { return p.MaxTTLSeconds <= int64(d/time.Second) })
	})
}

// since returns what a record has lived through that was written at a logged time.
func (h *history) since(written memory.Time) history {
	rest := *h
	for rest.began = written; len(rest.chapters) > 1 && rest.chapters[0].ended < written; {
		rest.chapters = rest.chapters[1:]
	}
	return rest
}

// until returns the eras up to a time, without the evidence.
func (h *history) until(end memory.Time) history {
	first := history{place: h.place}
	for _, c := range h.chapters {
		if first.chapters = append(first.chapters, chapter{era: c.era, ended: min(c.ended, end)}); c.ended >= end {
			break
		}
	}
	return first
}

// passOwners counts the changes of the owners below a place, or of all, so that a checkpoint has only theirs.
func (l *Loader) passOwners(below *memory.Hash) {
	for p := l.part; len(p.places) > 0 && (below == nil || p.places[0].Compare(*below) < 0); p.places = p.places[1:] {
		l.tally.Add(p.owners[p.places[0]].tally)
		delete(p.owners, p.places[0])
	}
}
