package erase

import (
	"strconv"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Evidence is what one erase leaves for good.
type Evidence struct {
	Time  memory.Time
	Scope memory.Hash // zero if the erase gave a name that no record can have
	// Misdated is the time that wrong clocks gave to the erase and its receipt, if a restore has moved Time back. It needs store floor 8.
	Misdated memory.Time
}

// Scope hashes what an erase aims at. A namespace erase has no key, and an owner
// erase no namespace either. The place stands for all of the owner's names.
func Scope(hasher memory.Hasher, place memory.Hash, ns memory.Namespace, key string) memory.Hash {
	return hasher.Name(memory.Name{Owner: string(place[:]), Namespace: ns, Key: key})
}

// NamespaceScope hashes what an erase of a namespace aims at.
func NamespaceScope(hasher memory.Hasher, place memory.Hash, ns memory.Namespace, at Moment) memory.Hash {
	if !at.Exact {
		return Scope(hasher, place, ns, "")
	}
	return Scope(hasher, place, ns, EraKey(at.Era))
}

// EraKey takes the place of a key in the scope of an Exact erase. It is not UTF-8, so
// no record has it.
func EraKey(era int) string { return "\xff" + strconv.Itoa(era) }

// Code is the binary form.
func (e *Evidence) Code(c *codec.Coder) {
	if e.CodeWithoutMisdate(c); codec.Tail(c, e.Misdated != 0) {
		codec.Word(c, &e.Misdated)
		c.Require(e.Misdated != 0)
	}
}

// CodeWithoutMisdate is for a form that goes on after it.
func (e *Evidence) CodeWithoutMisdate(c *codec.Coder) {
	codec.Word(c, &e.Time)
	codec.Fixed(c, e.Scope[:])
}

// Record raises the epoch and writes the evidence. Migration counts the open
// migration, and is zero if none is open.
func (s *State) Record(b kv.Batch, place memory.Hash, e Evidence, migration uint64) {
	if migration > s.Migration {
		s.Migration, s.MigrationEpoch = migration, s.Epoch
	}
	s.Epoch++
	b.Set(layout.Evidence(place, s.Epoch), codec.Append(nil, &e))
}

// A Dossier is the evidence of one owner's erases since a migration began.
type Dossier struct {
	Found   uint64 // erases that have evidence
	Missing uint64 // the first epoch that has none, or zero

	place  memory.Hash
	latest map[memory.Hash]uint64                 // the last epoch at which each scope was erased
	index  *index                                 // if set, latest has only what has been asked of it
	sorted func(scope memory.Hash) (epoch uint64) // if set, it takes the place of both

	// OnQuestion, if set, is told of each scope that the dossier is asked about.
	OnQuestion func(lookedUp bool)
}

// An index tells when a scope was last erased, unless that has been lost.
type index struct {
	last    func(scope memory.Hash) (epoch uint64, known bool)
	damaged bool
}

// Indexed returns the dossier of a number of erases that are looked up as needed.
func Indexed(place memory.Hash, found uint64, last func(scope memory.Hash) (epoch uint64, known bool)) Dossier {
	return Dossier{Found: found, place: place, latest: map[memory.Hash]uint64{}, index: &index{last: last}}
}

// InOrder returns the dossier of a number of erases that the caller can look up cheaply. It remembers no answer.
func InOrder(place memory.Hash, found uint64, last func(scope memory.Hash) (epoch uint64)) Dossier {
	return Dossier{Found: found, place: place, sorted: last}
}

// Whole reports whether the answers so far have lacked no evidence.
func (d Dossier) Whole() bool { return d.Missing == 0 && (d.index == nil || !d.index.damaged) }

// last returns the epoch at which a scope was last erased, or zero.
func (d Dossier) last(scope memory.Hash) uint64 {
	if d.sorted != nil {
		return d.sorted(scope)
	}
	epoch, known := d.latest[scope]
	lookUp := !known && d.index != nil
	if d.asked(lookUp); lookUp {
		epoch, known = d.index.last(scope)
		d.latest[scope], d.index.damaged = epoch, d.index.damaged || !known
	}
	return epoch
}

func (d Dossier) asked(lookedUp bool) {
	if d.OnQuestion != nil {
		d.OnQuestion(lookedUp)
	}
}

// Since gathers the evidence of the erases since the open migration began.
// Evidence that cannot be read is missing.
func (s *State) Since(r kv.Reader, place memory.Hash, migration uint64) (d Dossier) {
	if s.Migration != migration {
		return d
	}
	d.place, d.latest = place, map[memory.Hash]uint64{}
	for epoch := s.Epoch; epoch > s.MigrationEpoch; epoch-- {
		e, ok := evidenceOf(r, place, epoch)
		if !ok {
			d.Missing = epoch
			continue
		}
		d.Found++
		d.latest[e.Scope] = max(d.latest[e.Scope], epoch)
	}
	return d
}

// CoversIn reports whether an Exact erase reached a record that was in a namespace in
// an era, and was written at this epoch.
func (d Dossier) CoversIn(hasher memory.Hasher, era int, ns memory.Namespace, written uint64) bool {
	for prefix := range ns.Prefixes() {
		if d.last(NamespaceScope(hasher, d.place, prefix, Moment{Exact: true, Era: era})) > written {
			return true
		}
	}
	return false
}

// Covers reports whether any other erase reached a record that has these names and
// was written at this epoch.
func (d Dossier) Covers(hasher memory.Hasher, names []memory.Name, written uint64) bool {
	erased := func(ns memory.Namespace, key string) bool { return d.CoversKey(hasher, ns, key, written) }
	for _, name := range names {
		if erased(name.Namespace, name.Key) {
			return true
		}
		for prefix := range name.Namespace.Prefixes() {
			if erased(prefix, "") {
				return true
			}
		}
	}
	return erased(memory.Namespace{}, "")
}

// CoversKey reports whether an erase of just this scope came after an epoch.
func (d Dossier) CoversKey(hasher memory.Hasher, ns memory.Namespace, key string, written uint64) bool {
	return d.last(Scope(hasher, d.place, ns, key)) > written
}

// evidenceOf returns that of the erase which made an epoch, unless it is missing or cannot be read.
func evidenceOf(r kv.Reader, place memory.Hash, epoch uint64) (e Evidence, ok bool) {
	err := codec.Decode(r.Get(layout.Evidence(place, epoch)), &e)
	return e, err == nil
}
