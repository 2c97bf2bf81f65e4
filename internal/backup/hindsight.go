package backup

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
)

// A hindsight is what the changes that have been read say of one owner's earlier items. The zero hindsight says nothing.
type hindsight struct {
	fates     map[uint64]*fate // by revision; nil for one that has ended
	lifetimes map[memory.Hash]*lifetime
	imported  map[memory.Hash]bool // the scopes whose evidence has been loaded
	imports   bool                 // the times of the owner's imports have been loaded
}

// A fate is a record, without name and content, as it is at the end of its route.
type fate struct {
	barrier.Carried
	pauses []pause // of its thread, since its own last change
}

// A lifetime is the last move of a shared one, and what came between that and the change in hand.
type lifetime struct {
	barrier.LifetimeMove
	anewAt memory.Time // when it last began without earlier rows, or zero
	pauses []pause     // in which a policy may have run out
}

// lastEnd is no earlier than its last end up to a time, or zero if it has had none.
func (l *lifetime) lastEnd(until memory.Time) memory.Time {
	if l.Deadline <= until {
		return l.Deadline
	}
	return max(l.anewAt-1, 0)
}

// A pause is the time between two renewals of a thread. The second revives nothing that a policy hid in it.
type pause struct{ from, to memory.Time }

// put makes the map when it is first needed, since most owners need few.
func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// take takes in a change that adds no item.
func (later *hindsight) take(ch *change, h *history) {
	switch ch.kind {
	case revisionEnded:
		put(&later.fates, ch.revision, nil)
	case revisionAmended:
		var kept *fate
		if f, alive := later.fateOf(&ch.item.record, h); alive {
			kept = &f
		}
		put(&later.fates, ch.revision, kept)
	default:
		later.moveLifetime(ch, h)
	}
}

func (later *hindsight) moveLifetime(ch *change, h *history) {
	if later.lifetimes[ch.move.Scope] == nil {
		put(&later.lifetimes, ch.move.Scope, &lifetime{LifetimeMove: ch.move})
	}
	switch shared, from := later.lifetimes[ch.move.Scope], ch.move.Previous; {
	case from == 0:
		shared.anewAt = max(shared.anewAt, ch.time)
	case shared.anewAt == 0 && h.hasCapWithin(ch.time.Sub(from)):
		shared.pauses = append(shared.pauses, pause{from, ch.time})
	}
}

// fateOf is given a record as of the change in hand, and forgets its revision. It reports false if a later write has ended it.
func (later *hindsight) fateOf(record *barrier.Carried, h *history) (_ fate, alive bool) {
	if known, changed := later.fates[record.Revision]; changed {
		if delete(later.fates, record.Revision); known == nil {
			return fate{}, false
		}
		return *known, true
	}
	f := fate{Carried: *record}
	if record.ExpiresWith == nil || later.lifetimes == nil {
		return f, true
	}
	switch shared := later.lifetimes[h.chapters[0].rules.LifetimeScope(h.place, *record.ExpiresWith)]; {
	case shared == nil:
	case shared.anewAt != 0:
		f.ExpiresAt = f.UpdatedAt
	default:
		f.ExpiresAt, f.Renewal, f.pauses = shared.Deadline, shared.Renewal, shared.pauses
	}
	return f, true
}

// update makes a record what it is at the end of its route, and returns the pauses that it has been through.
func (later *hindsight) update(record *barrier.Carried, h *history) (_ []pause, alive bool) {
	f, alive := later.fateOf(record, h)
	f.Name, f.Value, f.Embedding = record.Name, record.Value, record.Embedding
	*record = f.Carried
	return f.pauses, alive
}

// supersedes reports whether a newer form of an import's evidence has been loaded. If not, that will be, with remember.
func (later *hindsight) supersedes(it *item, remember bool) (known bool) {
	switch it.kind {
	case importsItem:
		known, later.imports = later.imports, later.imports || remember
	case importedItem, sequelItem:
		if known = later.imported[it.scope]; remember {
			put(&later.imported, it.scope, true)
		}
	default:
	}
	return known
}

// hasCapWithin reports whether the policy of any era is that short.
func (h *history) hasCapWithin(d time.Duration) bool {
	for i := range h.chapters {
		for _, p := range h.chapters[i].Policies.Active {
			if p.MaxTTLSeconds <= int64(d/time.Second) {
				return true
			}
		}
	}
	return false
}

// hidInAPause reports whether a policy of the chapter ran out for a record while its thread was not renewed.
func (c *chapter) hidInAPause(record *barrier.Carried, pauses []pause) bool {
	return slices.ContainsFunc(pauses, func(p pause) bool {
		idle := barrier.Carried{Record: memory.Record{Name: record.Name, UpdatedAt: p.from, ExpiresAt: memory.UntilErased}}
		return c.began < p.to && c.rules.Expired(&idle, min(c.ended, p.to))
	})
}
