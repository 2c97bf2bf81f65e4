package migrate

import (
	"bytes"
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

// move gives each live row its new name. A dead row is deleted instead: under a
// new name it might escape the erase that covers it.
func (p *pass) move(o *barrier.Owner, from uint64) uint64 {
	return o.MoveRows(p.reach.of(o), from, func(row *barrier.Row) {
		live, alive := o.Reap(row)
		if !alive {
			return
		}
		side, twin, _ := p.twins.Pair(p.mapping, live.Name())
		if side != rekey.Old {
			o.Skip()
		} else if p.Moved++; p.Copyless {
			p.flip(o, live, twin)
		} else {
			p.moveWithCopy(o, live)
		}
	})
}

// flip stores a row under its twin, in the layout that the pass is moving toward.
// Check, or its own write, has shown that it has one.
func (p *pass) flip(o *barrier.Owner, live barrier.Live, twin memory.Name) {
	var value []byte
	maps := twin != memory.Name{}
	if maps && p.mapping.RenamesFields() {
		stored := live.Value()
		if value, maps = p.mapping.ValueIn(&p.mapped, stored, p.Toward()); bytes.Equal(value, stored) {
			value = nil // so that a large one stays where it is
		}
	}
	if !maps {
		o.Corrupt(live.Revision(), "cannot be moved: it would not map to the other layout and back")
		return
	}
	live.Move(twin, p.Toward(), value)
}
