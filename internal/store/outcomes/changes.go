package outcomes

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// A Change is one of a batch's: an outcome to remember, or, without a Key, a range's part of a window to forget.
type Change struct {
	Window     uint64
	Places     wire.Range // of the shard
	Key, Value []byte
}

// A tenancy says whose outcomes a window has. All shards share its runs, which go once the last shard has forgotten it.
type tenancy struct {
	held  []wire.Range
	drops []drop
}

// A drop hides the outcomes of some places that were logged before an index.
type drop struct {
	places wire.Range
	before uint64
}

// Code is the binary form.
func (t *tenancy) Code(c *codec.Coder) {
	codeRange := func(r *wire.Range, c *codec.Coder) {
		codec.Uint(c, &r.First)
		codec.Uint(c, &r.Last)
	}
	codec.Each(c, &t.held, codeRange)
	codec.Each(c, &t.drops, func(d *drop, c *codec.Coder) {
		codeRange(&d.places, c)
		codec.Uint(c, &d.before)
	})
}

// hides takes the end of the key's table or run. None of those reaches across a drop.
func (t *tenancy) hides(end uint64, key []byte) bool {
	place, _, _ := layout.DatedRequestIn(key)
	return slices.ContainsFunc(t.drops, func(d drop) bool { return end <= d.before && d.places.Contains(place) })
}

func (t *tenancy) holds(places wire.Range) bool {
	return slices.ContainsFunc(t.held, func(r wire.Range) bool { return r.First <= places.First && places.Last <= r.Last })
}

func (t *tenancy) without(places wire.Range) (held []wire.Range) {
	for _, r := range t.held {
		if r.First < places.First {
			held = append(held, wire.Range{First: r.First, Last: min(r.Last, places.First-1)})
		}
		if r.Last > places.Last {
			held = append(held, wire.Range{First: max(r.First, places.Last+1), Last: r.Last})
		}
	}
	return held
}

// Commit commits a batch together with some changes. After an error the Store is of no more use.
func (s *Store) Commit(b kv.Batch, changes []Change) error {
	if len(changes) > 0 {
		s.committing.Lock()
		defer s.committing.Unlock()
		s.stage(b, changes)
	}
	return b.Commit()
}

func (s *Store) stage(b kv.Batch, changes []Change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(changes) > 0 {
		n := 1
		if first := &changes[0]; first.Key == nil {
			s.forget(b, first)
		} else {
			for n < len(changes) && changes[n].Key != nil && changes[n].Window == first.Window && changes[n].Places == first.Places {
				n++
			}
			s.remember(b, changes[:n])
		}
		changes = changes[n:]
	}
}

// remember takes changes of one shard and window.
func (s *Store) remember(b kv.Batch, changes []Change) {
	w, places := s.window(changes[0].Window), changes[0].Places
	if w == nil {
		for _, earlier := range s.windows {
			s.closeTable(earlier)
		}
		w = &window{number: changes[0].Window, tables: []*table{new(table)}}
		s.windows = append(s.windows, w)
	}
	if !w.holds(places) {
		w.held = append(w.without(places), places)
		b.Set(layout.OutcomeWindow(w.number), codec.Append(nil, &w.tenancy))
	}
	t := w.filling()
	start := len(t.pairs)
	for _, c := range changes {
		t.add(c.Key, c.Value)
	}
	b.AppendEntry(layout.OutcomeLog(w.number), t.end, t.pairs[start:])
	t.end++
	s.closeIfFull(w)
}

func (s *Store) forget(b kv.Batch, c *Change) {
	w := s.window(c.Window)
	if w == nil || !slices.ContainsFunc(w.held, c.Places.Overlaps) {
		return
	}
	s.closeTable(w)
	if w.held, w.drops = w.without(c.Places), append(w.drops, drop{c.Places, w.filling().end}); len(w.held) > 0 {
		b.Set(layout.OutcomeWindow(w.number), codec.Append(nil, &w.tenancy))
		return
	}
	for _, t := range w.tables {
		s.waiting.Add(-int64(t.size()))
	}
	s.windows = slices.DeleteFunc(s.windows, func(other *window) bool { return other == w })
	b.Delete(layout.OutcomeWindow(w.number))
	b.DeleteSpan(layout.OutcomeRuns(w.number))
	b.DeleteSpan(layout.OutcomeBlocks(w.number))
	b.DropEntries(layout.OutcomeLog(w.number), 0, w.filling().end)
}
