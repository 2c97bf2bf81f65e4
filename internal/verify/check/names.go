package check

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Owners and rows are renamed apart: any name of an owner goes with any name of
// its rows. So the names of rows, here, have no owner.

// firstOwner returns what an owner was called before any migration.
func (j *judge) firstOwner(name string, e era) string {
	for ; e > 0; e = e.before() {
		if m := j.migrationOf(e); m.renamesOwners() {
			if twin, side := m.twin(memory.Name{Owner: name}); side == newSide {
				name = twin.Owner
			}
		}
	}
	return name
}

// ownerNames returns an owner's live names in each era, the old before the new.
func (j *judge) ownerNames(first string) [][]string {
	called := [][]string{{first}}
	for _, m := range j.active {
		was := called[len(called)-1]
		open, after := was, was
		if twin, side := m.twin(memory.Name{Owner: was[0]}); m.renamesOwners() && side == oldSide {
			if open = []string{was[0], twin.Owner}; m.outcome == wire.Committed {
				after = open[1:]
			}
		}
		called = append(called, open, after)
	}
	return called
}

// twin is migration.twin for one of this owner's rows.
func (o *owner) twin(row memory.Name, e era) (memory.Name, side) {
	m := o.migrationOf(e)
	if m.renamesOwners() {
		return row, neither
	}
	row.Owner = o.called[e][0]
	twin, side := m.twin(row)
	twin.Owner = ""
	return twin, side
}

type standing int

const (
	live    standing = iota
	retired          // only erases reach the record
	mixed            // retired, and only the new form of a name that the record had
	void             // retired, and its record cannot exist
)

// A meaning is what a name stands for in one era.
type meaning struct {
	standing standing
	origin   memory.Name // the row's name before any migration, which identifies the record
	current  memory.Name // a live name of the row
}

type nameInEra struct {
	name memory.Name
	era  era
}

// meaning resolves the name that an operation is aimed at.
func (o *owner) meaning(s scope, e era) meaning {
	found := o.rowMeaning(s.row(), e)
	if !slices.Contains(o.called[e], s.owner) {
		found.standing = max(found.standing, retired)
	}
	return found
}

func (o *owner) rowMeaning(row memory.Name, e era) meaning {
	if e == 0 {
		return meaning{live, row, row}
	}
	found, ok := o.meanings[nameInEra{row, e}]
	if !ok {
		found = o.resolve(row, e)
		o.meanings[nameInEra{row, e}] = found
	}
	return found
}

func (o *owner) resolve(row memory.Name, e era) meaning {
	committed := !e.isOpen() && o.migrationOf(e).outcome == wire.Committed
	twin, side := o.twin(row, e)
	var was meaning
	if side != newSide || !o.isClaimed(row, twin, e) {
		was = o.rowMeaning(row, e.before())
	}
	// The name's own past wins, unless this migration shows that its record cannot exist.
	_, heldOn := o.twin(was.current, e)
	if side == newSide && (was.standing != retired || heldOn == newSide) {
		was = o.rowMeaning(twin, e.before())
		_, side := o.twin(was.current, e)
		switch {
		case was.standing == live && (committed || e.isOpen()):
			return meaning{live, was.origin, row}
		case was.standing == live:
			return meaning{retired, was.origin, twin}
		case was.standing == void || side != oldSide:
			return meaning{standing: void}
		}
		was.standing = mixed
	}
	switch twin, side := o.twin(was.current, e); {
	case side == oldSide && committed:
		was.standing, was.current = max(was.standing, retired), twin
	case side == newSide:
		was.standing = void
	}
	return was
}

// isClaimed reports whether a migration takes one of its new names from the
// record that had it: for another record, or along with the whole namespace.
func (o *owner) isClaimed(row, twin memory.Name, e era) bool {
	return twin.Namespace != row.Namespace || o.rowMeaning(twin, e.before()).standing == live
}

// A face is a live name of a record, and the layout of the value under it.
type face struct {
	memory.Name
	hash   uint64
	layout *layout
}

// names is what one record is called in one era.
type names struct {
	live []face        // the old before the new
	rows []memory.Name // all that reach it, live or retired
}

func (o *owner) namesOf(r *record, e era) *names {
	if r.names == nil {
		r.names = make([]*names, len(o.eraBegins))
		r.names[0] = &names{[]face{newFace(o.called[0][0], r.origin, nil)}, []memory.Name{r.origin}}
	}
	if r.names[e] == nil {
		r.names[e] = o.rename(o.namesOf(r, e.before()), e)
	}
	return r.names[e]
}

func newFace(owner string, row memory.Name, l *layout) face {
	row.Owner = owner
	return face{row, hashName(row), l}
}

// rename carries a record's names through the migration of an era.
func (o *owner) rename(were *names, e era) *names {
	if len(were.live) == 0 {
		return were
	}
	m, old, owners := o.migrationOf(e), were.live[0], o.called[e.before()+1]
	unclaimed := func(rows []memory.Name) []memory.Name {
		return slices.DeleteFunc(slices.Clone(rows), func(row memory.Name) bool {
			twin, side := o.twin(row, e)
			return side == newSide && o.isClaimed(row, twin, e)
		})
	}
	are := &names{were.live, unclaimed(were.rows)}
	switch twin, side := o.twin(memory.Name{Namespace: old.Namespace, Key: old.Key}, e); {
	case side == newSide:
		return &names{} // the migration would have been refused if the record were there
	case side == oldSide || len(owners) > 1:
		are.live = []face{old, newFace(owners[len(owners)-1], twin, o.layoutAfter(old.layout, m))}
		if side == oldSide {
			are.rows = append(are.rows, twin)
		}
		if !e.isOpen() && m.outcome == wire.Committed {
			are.live = are.live[1:]
		} else if !e.isOpen() {
			are.live = are.live[:1]
		}
	}
	return are
}

// A scope is the names that an operation is aimed at.
type scope struct {
	owner     string
	namespace memory.Namespace
	key       string // empty: all in the namespace and below
}

func scopeOf(call *Call, op *Op) scope {
	if op.Kind == wire.EraseOwner {
		return scope{owner: call.Owner}
	}
	return scope{call.Owner, op.Namespace, op.Key}
}

func (s scope) name() memory.Name {
	return memory.Name{Owner: s.owner, Namespace: s.namespace, Key: s.key}
}

func (s scope) row() memory.Name { return memory.Name{Namespace: s.namespace, Key: s.key} }

func (s scope) has(n memory.Name) bool {
	if s.key != "" {
		return n == s.name()
	}
	return n.Owner == s.owner && s.namespace.Covers(n.Namespace)
}

// faceIn returns the name that a read of the scope shows a record by, or nil.
func (o *owner) faceIn(r *record, s scope, e era, version memory.Version) (shown *face) {
	faces := o.namesOf(r, e).live
	for i := range faces {
		if s.has(faces[i].Name) && (shown == nil || version >= o.migrationOf(e).Version) {
			shown = &faces[i]
		}
	}
	return shown
}

// reaches reports whether an erase of a key covers a record, or whether the record has
// had a name in a wider scope.
func (o *owner) reaches(s scope, r *record, e era) bool {
	if s.key != "" {
		meaning := o.meaning(s, e)
		return meaning.standing != void && meaning.origin == r.origin
	}
	return anyWithin(o.namesOf(r, e).rows, s.namespace)
}

func anyWithin(rows []memory.Name, ns memory.Namespace) bool {
	return slices.ContainsFunc(rows, func(row memory.Name) bool { return ns.Covers(row.Namespace) })
}
