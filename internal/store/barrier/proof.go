package barrier

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// A Proof holds one owner's rows against the evidence, one after another.
//
// Unless a migration looks at keys, the rows of a namespace have had the same namespaces. So once one of them
// has passed, no erase of a namespace or the owner covers another that is no older, and only its keys are left to ask about.
type Proof struct {
	erase.Dossier
	owner *Owner

	passed map[memory.Name]passedRow // by its name without the key; nil if nothing is shared
}

// questionsPerKey is what each name of a row that shares costs a batch.
const questionsPerKey = 4

type passedRow struct {
	written uint64
	names   []memory.Name
}

// Prove takes what Gather has returned. A Proof that shares asks fewer questions, and so ends a batch at another row than store version 4.
func (o *Owner) Prove(migration uint64, d erase.Dossier, shares bool) *Proof {
	p := &Proof{owner: o, Dossier: d}
	if !shares || d.Found == 0 {
		return p
	}
	if audit := o.audit(migration); audit != nil {
		p.Dossier = audit.InMemory(d)
	}
	if !o.Names.LooksAtKeys() {
		p.passed = map[memory.Name]passedRow{}
	}
	return p
}

// Erased is Rules.Erased.
func (p *Proof) Erased(live memory.Name, lineage Lineage, written uint64) bool {
	o, scope := p.owner, memory.Name{Owner: live.Owner, Namespace: live.Namespace}
	if p.passed == nil || len(lineage.Ancestors) > 0 {
		return o.Erased(p.Dossier, live, lineage, written)
	}
	written = max(written, o.state.MigrationEpoch) // all the evidence is later
	if other, found := p.passed[scope]; found && other.written <= written {
		return slices.ContainsFunc(other.names, func(name memory.Name) bool {
			o.budget.questions += questionsPerKey - 1 // and one as it is asked
			return p.CoversKey(o.Hasher, name.Namespace, live.Key, written)
		})
	}
	if o.Erased(p.Dossier, live, lineage, written) {
		return true
	}
	p.passed[scope.Clone()] = passedRow{written, o.Names.Aliases(live.Clone())}
	return false
}
