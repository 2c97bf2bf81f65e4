package erase

import (
	"bytes"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// An Audit goes through the evidence of one owner's erases since a migration began,
// a part in each log entry, and files it by scope. A rollback can then hold a row
// against any number of erases with a few lookups.
//
// Evidence shows its own gaps, since every epoch must have some. The audit's keys
// must too, or one that was lost would read as "never erased". So each names the scope
// before it, and a scope is unerased only if its two neighbours name each other.
type Audit struct {
	batch kv.Batch
	place memory.Hash
	began uint64 // the epoch at which the owner entered the migration
	epoch uint64 // the owner's

	through        uint64 // the last epoch that it has looked at
	found, missing uint64 // as in a Dossier
}

// fewErases are quicker to read again than to file.
const fewErases = 8

// lastScope is filed first, so that every other has a key after it.
var lastScope = memory.Hash(bytes.Repeat([]byte{0xff}, len(memory.Hash{})))

// Audit returns how far that of the open migration has come, or nil if the owner has
// had too few erases to need one.
func (s *State) Audit(b kv.Batch, place memory.Hash, migration uint64) *Audit {
	if s.Migration != migration || s.Epoch-s.MigrationEpoch <= fewErases {
		return nil
	}
	a := &Audit{batch: b, place: place, began: s.MigrationEpoch, epoch: s.Epoch}
	if codec.Decode(b.Get(layout.Audit(place, a.began)), a) != nil {
		a.Restart()
	}
	return a
}

// Code is the binary form of the progress.
func (a *Audit) Code(c *codec.Coder) {
	codec.Uint(c, &a.through)
	codec.Uint(c, &a.found)
	codec.Uint(c, &a.missing)
}

// Restart has the audit look at all the evidence again. What is filed stays true.
func (a *Audit) Restart() { a.through, a.found, a.missing = a.began, 0, 0 }

// Begun reports whether the audit has looked at any erase.
func (a *Audit) Begun() bool { return a.through > a.began }

// Done reports whether it has looked at them all.
func (a *Audit) Done() bool { return a.through >= a.epoch }

// Advance looks at up to so many more erases, and returns how many there were.
func (a *Audit) Advance(most int) (looked int) {
	if a.Done() || most <= 0 {
		return 0
	}
	if !a.Begun() && a.batch.Get(a.key(lastScope)) == nil {
		a.store(lastScope, filed{})
	}
	for ; looked < most && !a.Done(); looked++ {
		a.through++
		if e, ok := evidenceOf(a.batch, a.place, a.through); ok {
			a.found++
			a.file(e.Scope, a.through)
		} else if a.missing == 0 {
			a.missing = a.through
		}
	}
	a.batch.Set(layout.Audit(a.place, a.began), codec.Append(nil, a))
	return looked
}

// Dossier returns what an audit that is Done has found.
func (a *Audit) Dossier() Dossier {
	var seen stretches
	d := Indexed(a.place, a.found, func(scope memory.Hash) (epoch uint64, known bool) {
		next, f, ok := seen.seek(a, scope)
		if ok && next == scope {
			return f.epoch, true
		}
		return 0, ok && f.adjoins(scope)
	})
	d.Missing = a.missing
	return d
}

// MostInMemory erases are quicker to read in one scan than to seek among.
const MostInMemory = 512

// InMemory returns the audit's Dossier as one that needs no lookups, unless the chain is long or broken.
func (a *Audit) InMemory(d Dossier) Dossier {
	if a.found > MostInMemory {
		return d
	}
	latest, before := make(map[memory.Hash]uint64, a.found), memory.Hash{}
	for key, stored := range a.batch.Scan(layout.AuditedFrom(a.place, a.began, before)) {
		var f filed
		if d.asked(false); codec.Decode(stored, &f) != nil || f.before != before {
			return d
		}
		before = layout.AuditedIn(key)
		latest[before] = f.epoch
	}
	if before == lastScope {
		d.latest, d.index = latest, nil
	}
	return d
}

// stretches spare a Dossier most seeks, since its questions far outnumber the erases. They are in order.
type stretches []stretch

// A stretch has no key but at its end, as a seek has shown.
type stretch struct {
	from, end memory.Hash
	filed
}

func (s *stretches) seek(a *Audit, from memory.Hash) (scope memory.Hash, f filed, ok bool) {
	i, _ := slices.BinarySearchFunc(*s, from, func(known stretch, from memory.Hash) int { return known.end.Compare(from) })
	if i < len(*s) && (*s)[i].from.Compare(from) <= 0 {
		return (*s)[i].end, (*s)[i].filed, true
	}
	if scope, f, ok = a.seek(from); ok && i < len(*s) && (*s)[i].end == scope {
		(*s)[i].from = from
	} else if ok {
		*s = slices.Insert(*s, i, stretch{from, scope, f})
	}
	return scope, f, ok
}

// filed is what the audit keeps under a scope.
type filed struct {
	epoch  uint64      // of its last erase
	before memory.Hash // the next lower scope that is filed, or zero
}

// Code is the binary form.
func (f *filed) Code(c *codec.Coder) {
	codec.Uint(c, &f.epoch)
	codec.Fixed(c, f.before[:])
}

// adjoins reports whether nothing has been filed from a lower scope up to this one.
func (f *filed) adjoins(lower memory.Hash) bool { return f.before.Compare(lower) < 0 }

// file leaves a break in the chain as it finds it.
func (a *Audit) file(scope memory.Hash, epoch uint64) {
	if scope == (memory.Hash{}) {
		return
	}
	next, f, ok := a.seek(scope)
	switch {
	case ok && next == scope:
		a.store(scope, filed{max(f.epoch, epoch), f.before})
	case ok && f.adjoins(scope):
		a.store(scope, filed{epoch, f.before})
		a.store(next, filed{f.epoch, scope})
	default:
		a.store(scope, filed{epoch, scope})
	}
}

// seek returns the first scope that is filed from the given one on.
func (a *Audit) seek(from memory.Hash) (scope memory.Hash, f filed, ok bool) {
	for key, stored := range a.batch.Scan(layout.AuditedFrom(a.place, a.began, from)) {
		ok = codec.Decode(stored, &f) == nil
		return layout.AuditedIn(key), f, ok
	}
	return scope, f, false
}

func (a *Audit) key(scope memory.Hash) []byte { return layout.Audited(a.place, a.began, scope) }

func (a *Audit) store(scope memory.Hash, f filed) { a.batch.Set(a.key(scope), codec.Append(nil, &f)) }
