package migrate

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// Translate returns a record's name and value in the other layout. If either
// would not map there and back, it says so in words that hold no name.
func Translate(m *rekey.Mapping, name memory.Name, value []byte) (twin memory.Name, twinValue []byte, problem string) {
	twin, ok := m.Twin(name)
	if !ok {
		return twin, nil, "its name would not map to the other layout and back"
	}
	if twinValue, ok = m.Value(value, m.Side(twin)); !ok {
		return twin, nil, "its value would not map to the other layout and back"
	}
	return twin, twinValue, ""
}

// Strands says, in words that hold no name, if a migration would leave one of a
// record's ancestors without a name to erase it by. Those that have expired are
// not among the rows that it checks.
func Strands(m *rekey.Mapping, ancestors []memory.Name) (problem string) {
	if m.RenamesOwners() {
		return ""
	}
	for _, name := range ancestors {
		switch _, maps := m.Twin(name); {
		case m.Side(name) == rekey.New:
			return "it is derived from a name that fits the new layout already"
		case m.Side(name) == rekey.Old && !maps:
			return "it is derived from a name that would not map to the other layout and back"
		}
	}
	return ""
}

// Takes says, in words that hold no name, if a migration would give other records a
// retired name of a record or of one of its ancestors.
func Takes(m *rekey.Mapping, names *barrier.Names, live ...memory.Name) (problem string) {
	if slices.ContainsFunc(live, func(name memory.Name) bool { return names.Takes(m, name) }) {
		return "one of its retired names, or of its sources', fits the new layout and would come to mean another record"
	}
	return ""
}

// move gives each live row its new name and quarantines what it was. A dead row
// is deleted instead: under a new name it might escape the erase that covers it.
func (p pass) move(o *barrier.Owner, from uint64) uint64 {
	return o.Visit(o.All(from), func(row *barrier.Row) {
		if live, alive := o.Reap(row); alive && p.mapping.Side(live.Name()) == rekey.Old {
			live.Quarantine()
			p.flip(o, live)
			p.Moved++
		} else if alive {
			o.Skip()
		}
	})
}

// flip stores a row in the other layout. Check, or its own write, has shown
// that it has one.
func (p pass) flip(o *barrier.Owner, live barrier.Live) {
	name, value, problem := Translate(p.mapping, live.Name(), live.Value())
	if problem != "" {
		o.Corrupt(live.Revision(), "cannot be moved: "+problem)
		return
	}
	live.Rename(name, value)
}

// commit drops the quarantine.
func (p pass) commit(o *barrier.Owner, from uint64) uint64 {
	return o.Visit(o.Quarantine(from), func(kept *barrier.Row) { o.Release(kept, barrier.Replaced) })
}
