package backup

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// addTerms adds to a plan the policies that any place of a part has had since its
// backup. The notes are by time.
func addTerms(plan *wire.RestorePlan, part wire.Part, rules wire.Rules, notes []Note) {
	eras := slices.DeleteFunc(withFirstEra(part, rules, notes), func(n Note) bool { return n.Era == nil })
	starts := map[uint32]bool{} // of the pieces into which splits have cut the part
	for _, n := range eras {
		starts[max(n.Era.Range.First, part.Range.First)] = true
	}
	for start := range starts {
		until := memory.LastTime
		for _, n := range slices.Backward(eras) {
			if start > part.Range.Last || start < n.Era.Range.First || start > n.Era.Range.Last {
				continue
			}
			for _, p := range n.Era.Policies.Active {
				plan.Terms = plan.Terms.With(wire.PolicyTerm{
					Scope: wire.PolicyScope(plan.Places, p.Namespace), MaxTTLSeconds: p.MaxTTLSeconds, From: part.Time, Until: until,
				})
			}
			until = n.Time
		}
	}
	for _, term := range rules.Terms { // of earlier restores
		plan.Terms = plan.Terms.With(term)
	}
}

func withFirstEra(part wire.Part, rules wire.Rules, notes []Note) []Note {
	return slices.Concat([]Note{{Time: part.Time, Era: &Era{Range: part.Range, Rules: rules}}}, notes)
}

// fewestCommits has, for each revision of the policies, how many re-keys had been committed when a shard first had it.
// Nothing else at the target dates a policy of store version 1 or 2.
type fewestCommits map[uint64]int

func commitsOf(rules wire.Rules) (count int) {
	for _, rename := range rules.Renames {
		if rename.State == wire.NewNames {
			count++
		}
	}
	return count
}

func (f fewestCommits) add(rules wire.Rules) {
	if count, known := f[rules.Policies.Revision]; !known || commitsOf(rules) < count {
		f[rules.Policies.Revision] = commitsOf(rules)
	}
}

// since counts the commits that are known to have followed the policies.
func (f fewestCommits) since(rules wire.Rules) int {
	f.add(rules)
	return commitsOf(rules) - f[rules.Policies.Revision]
}
