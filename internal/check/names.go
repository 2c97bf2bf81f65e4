package check

import (
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An era is a stretch in which names keep their meaning. Era 0 is before the
// first migration, and each migration adds two: while it is open, and after.
type era int

func openEra(migration int) era { return era(2*migration + 1) }

func (e era) isOpen() bool { return e%2 == 1 }

// before returns the era that e's migration began in.
func (e era) before() era { return (e - 1) / 2 * 2 }

// migrationOf returns the latest migration of an era other than the first.
func (j *judge) migrationOf(e era) *migration { return j.active[(e-1)/2] }

// eras is those that a call can have taken effect in. It is mostly just one.
type eras struct{ first, last era }

func (j *judge) readEras() {
	j.eraBegins = []moment{{}}
	for _, m := range j.migrations {
		if m.mayBeActive() {
			j.active, j.eraBegins = append(j.active, m), append(j.eraBegins, m.began, m.ended)
		}
	}
	for e := len(j.eraBegins) - 2; e > 0; e-- {
		j.eraBegins[e].latest = min(j.eraBegins[e].latest, j.eraBegins[e+1].latest)
		j.eraBegins[e].earliest = min(j.eraBegins[e].earliest, j.eraBegins[e+1].earliest)
	}
}

func (j *judge) erasOf(start, end Time) eras {
	later := j.eraBegins[1:]
	return eras{
		era(sort.Search(len(later), func(i int) bool { return later[i].latest >= start })),
		era(sort.Search(len(later), func(i int) bool { return later[i].earliest > end || later[i].earliest == Never })),
	}
}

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

type standing int

const (
	live    standing = iota
	retired          // only erases reach the record
	void             // retired, and its record cannot exist
)

// A meaning is what a name stands for in one era.
type meaning struct {
	standing standing
	origin   memory.Name // the record's name before any migration, which identifies it
	current  memory.Name // a live name of it
}

type nameInEra struct {
	name memory.Name
	era  era
}

func (o *owner) meaning(n memory.Name, e era) meaning {
	if e == 0 {
		return meaning{live, n, n}
	}
	found, ok := o.meanings[nameInEra{n, e}]
	if !ok {
		found = o.resolve(n, e)
		o.meanings[nameInEra{n, e}] = found
	}
	return found
}

func (o *owner) resolve(n memory.Name, e era) meaning {
	m := o.migrationOf(e)
	committed := !e.isOpen() && m.outcome == wire.Committed
	rolledBack := !e.isOpen() && !committed
	was := o.meaning(n, e.before())

	// A new name is claimed for the record that its twin stood for.
	if twin, side := m.twin(n); side == newSide {
		claim := o.meaning(twin, e.before())
		_, claimSide := m.twin(claim.current)
		switch {
		case claim.standing == live && !rolledBack:
			return meaning{live, claim.origin, n}
		case claim.standing == live || claim.standing == retired && claimSide == oldSide:
			was = meaning{retired, claim.origin, claim.current}
		}
	}
	switch twin, side := m.twin(was.current); {
	case was.standing == void:
	case side == oldSide && committed:
		was.standing, was.current = retired, twin
	case side == newSide && was.standing == retired:
		was.standing = void
	}
	return was
}

// A face is a live name of a record, and the layout of the value under it.
type face struct {
	memory.Name
	hash   uint64
	layout *layout
	isNew  bool // of the open migration's two
}

// names is what one record is called in one era.
type names struct {
	live []face
	all  []memory.Name // with the retired ones
}

func (o *owner) namesOf(r *record, e era) *names {
	if r.names == nil {
		r.names = make([]*names, len(o.eraBegins))
		r.names[0] = &names{[]face{{Name: r.origin, hash: hashName(r.origin)}}, []memory.Name{r.origin}}
	}
	if r.names[e] == nil {
		r.names[e] = o.rename(r, o.namesOf(r, e.before()), e)
	}
	return r.names[e]
}

// rename carries a record's names through the migration of an era.
func (o *owner) rename(r *record, were *names, e era) *names {
	m, candidates := o.migrationOf(e), slices.Clip(were.all)
	for _, n := range were.all {
		if twin, side := m.twin(n); side != neither {
			candidates = append(candidates, twin)
		}
	}
	if len(candidates) == len(were.all) {
		return were
	}
	are := &names{}
	for _, n := range candidates {
		meaning := o.meaning(n, e)
		if meaning.origin != r.origin || meaning.standing == void || slices.Contains(are.all, n) {
			continue
		}
		are.all = append(are.all, n)
		if meaning.standing == live && len(were.live) > 0 {
			f := were.live[0]
			if f.isNew = n != f.Name; f.isNew {
				f.Name, f.hash, f.layout = n, hashName(n), o.layoutAfter(f.layout, m)
			}
			are.live = append(are.live, f)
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
		if s.has(faces[i].Name) && (shown == nil || faces[i].isNew == (version >= o.migrationOf(e).Version)) {
			shown = &faces[i]
		}
	}
	return shown
}
