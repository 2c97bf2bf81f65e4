package workload

import (
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An alias is a name of a logical record, and the ending of its fields under that name.
type alias struct {
	memory.Name
	fields string
}

// aliases are all that a logical record has been called.
type aliases struct {
	usual   alias   // what a well-behaved process of this version calls it
	others  []alias // retired names, and the other name in an open re-key
	pending []alias // its new name in a re-key that may not be active yet
}

// apply returns the alias after the re-key, and whether that changes it.
func (k *Rekey) apply(a alias) (alias, bool) {
	owner, selected := strings.CutPrefix(a.Owner, k.From.Owner)
	key, keyed := strings.CutPrefix(a.Key, k.From.Key)
	if !selected || k.Literal && owner != "" || !keyed || !k.From.Namespace.Covers(a.Namespace) {
		return a, false
	}
	below := a.Namespace.Labels()[len(k.From.Namespace.Labels()):]
	a.Name = memory.Name{
		Owner:     k.To.Owner + owner,
		Namespace: memory.NewNamespace(append(k.To.Namespace.Labels(), below...)...),
		Key:       k.To.Key + key,
	}
	if a.fields == k.From.Fields {
		a.fields = k.To.Fields
	}
	return a, true
}

func (r *Releases) aliases(original memory.Name, version memory.Version) aliases {
	all := aliases{usual: alias{Name: original}}
	for i := range r.Rekeys {
		k := &r.Rekeys[i]
		renamed, ok := k.apply(all.usual)
		switch {
		case !ok || k.State == "" || k.State == wire.Refused || k.State == wire.RolledBack && !k.Active:
		case !k.Active:
			all.pending = append(all.pending, renamed)
		case k.State == wire.Committed || k.State != wire.RolledBack && version >= k.Version:
			all.usual, all.others = renamed, append(all.others, all.usual)
		default:
			all.others = append(all.others, renamed)
		}
	}
	return all
}
