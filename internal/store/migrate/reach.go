package migrate

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// From store floor 7, a pass visits only the rows that its migration concerns. Any other keeps its name,
// so whatever hides it goes on doing so, and a rollback has nothing to prove about it.

// visitsAll reports whether the passes are those of an earlier store version.
func (r *Run) visitsAll(v *barrier.View) bool {
	return v.StoreFence < memory.NarrowRekeys || !r.Copyless
}

// A reach says which rows of each owner a pass visits.
type reach struct {
	mapping *rekey.Mapping
	rows    barrier.Selection
	all     bool
	checks  bool
}

// reachOfMove is that of a move or a restore: the rows in either layout.
func (r *Run) reachOfMove(v *barrier.View, m *rekey.Mapping) reach {
	return reach{mapping: m, all: r.visitsAll(v), rows: barrier.Selection{Under: rekey.Outermost(m.Namespaces())}}
}

// reachOfCheck adds the rows that may be in the way, though they are in neither layout.
func (r *Run) reachOfCheck(v *barrier.View, m *rekey.Mapping) reach {
	from, to := m.Namespaces()
	// The new names may be retired ones of records that lie elsewhere by now. See Takes.
	under := rekey.Outermost(append(v.Names.Reach(to, true), from)...)
	var origins []memory.Namespace
	for _, ns := range under { // see Strands
		origins = append(origins, v.Names.Origins(ns)...)
	}
	return reach{mapping: m, all: r.visitsAll(v), checks: true, rows: barrier.Selection{Under: under, Origins: rekey.Outermost(origins...)}}
}

func (r *reach) of(o *barrier.Owner) barrier.Selection {
	if r.all {
		return barrier.Everything
	}
	if !r.checks && !r.mapping.SelectsOwners() {
		return r.rows
	}
	owner, hasRows := o.StoredName()
	switch {
	case !hasRows:
		return barrier.Selection{}
	case r.checks && r.mapping.RenamesOwners() && o.Names.Takes(r.mapping, memory.Name{Owner: owner}):
		return barrier.Everything
	case !r.mapping.Concerns(owner):
		return barrier.Selection{}
	}
	rows := r.rows
	if meant := mayBeMeant(r.mapping, owner); r.checks && meant != nil {
		rows.Under = rekey.Outermost(slices.Concat(rows.Under, meant)...)
	}
	return rows
}
