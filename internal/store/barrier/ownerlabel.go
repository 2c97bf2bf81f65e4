package barrier

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// A spelling is the records that LangGraph's store shows in a policy's namespace, if
// one of its labels is their owner: for memories/ana, ana's memories/{owner}.
type spelling struct {
	owners []string // the live names of that owner
	scope  []memory.Namespace
	cover  rekey.Cover
}

// spellings has one for each label, since a policy does not say which is an owner.
func (p *compiledPolicy) spell(names *Names, h *rekey.History) (all []spelling) {
	if p.Namespace.HasOwnerLabel() {
		return nil
	}
	for at, label := range p.Namespace.Labels() {
		current, _ := h.Lasting().ResolveOwner(label)
		stored, owners := p.Namespace.WithOwnerLabel(at), []string{current}
		if open := h.Open(); open != nil && open.RenamesOwners() {
			if twin, ok := open.Twin(memory.Name{Owner: current, Key: "any"}); ok {
				owners = append(owners, twin.Owner)
			}
		}
		all = append(all, spelling{owners, h.Reach(stored, true), p.cover(names, h, stored, at+1)})
	}
	return all
}

func (p *compiledPolicy) coversBySpelling(row *Row) bool {
	for i := range p.spellings {
		if s := &p.spellings[i]; slices.Contains(s.owners, row.name.Owner) && row.storedIn(s.scope) && s.cover.Has(row.name) {
			return true
		}
	}
	return false
}
