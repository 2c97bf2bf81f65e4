package barrier

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// A Proof holds one owner's rows against the evidence, one after another.
//
// Most rows of a namespace have been in the same namespaces. Once one of those has passed, no erase
// of a namespace or the owner covers another that is no older, and only its keys are left to ask about.
type Proof struct {
	erase.Dossier
	owner *Owner

	passed  map[memory.Namespace]passedRow // nil if nothing is shared
	history *rekey.History
	abodes  []abode // of the row in hand
}

// questionsPerKey is what each name of a row that shares costs a batch.
const questionsPerKey = 4

type passedRow struct {
	written uint64
	abodes  []abode
}

// An abode is a namespace that has shown a row in an era, or with era -1 that of one of its names.
type abode struct {
	era int
	in  memory.Namespace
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
	p.passed, p.history = map[memory.Namespace]passedRow{}, o.Names.Remembering()
	return p
}

// Erased is Rules.Erased.
func (p *Proof) Erased(live memory.Name, lineage Lineage, written uint64) bool {
	o := p.owner
	if p.passed == nil || len(lineage.Ancestors) > 0 {
		return o.Erased(p.Dossier, live, lineage, written)
	}
	written = max(written, o.state.MigrationEpoch) // all the evidence is later
	names := p.history.Aliases(live)
	p.abodes = p.abodes[:0]
	for _, name := range names {
		p.abodes = append(p.abodes, abode{-1, name.Namespace})
	}
	for era, ns := range p.history.Shown(live) {
		p.abodes = append(p.abodes, abode{int(era), ns})
	}
	if other, found := p.passed[live.Namespace]; found && other.written <= written && slices.Equal(other.abodes, p.abodes) {
		return slices.ContainsFunc(names, func(name memory.Name) bool {
			o.budget.questions += questionsPerKey - 1 // and one as it is asked
			return p.CoversKey(o.Hasher, name.Namespace, name.Key, written)
		})
	}
	if o.Erased(p.Dossier, live, lineage, written) {
		return true
	}
	abodes := slices.Clone(p.abodes)
	for i := range abodes {
		abodes[i].in = abodes[i].in.Clone()
	}
	p.passed[live.Namespace.Clone()] = passedRow{written, abodes}
	return false
}
