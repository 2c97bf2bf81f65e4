package workload

import (
	"math/rand/v2"
	"slices"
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

// DrawTakeover returns a rename of an unused owner to a retired name, if there is one. It must be
// refused, so it is not among the releases. No re-key may be open.
//
// A name that a pattern has retired is protected by its owner's memories. So that owner
// is one outside the workload, first called original, and the caller must give it a memory as heir.
func (w *World) DrawTakeover(r *Releases, rng *rand.Rand, name, original string, version memory.Version) (_ wire.Migration, heir string, ok bool) {
	var retired []string
	outsider := r.aliases(memory.Name{Owner: original}, version)
	for _, a := range outsider.others {
		if a.Owner != outsider.usual.Owner {
			retired = append(retired, a.Owner)
		}
	}
	for owner := range w.HotOwners {
		names := r.aliases(w.record(owner, 0).Name, version)
		for _, a := range names.others {
			lost := func(k Rekey) bool {
				return k.Literal && k.Active && (k.State == wire.Committed && k.From.Owner == a.Owner || k.State == wire.RolledBack && k.To.Owner == a.Owner)
			}
			if a.Owner != names.usual.Owner && slices.ContainsFunc(r.Rekeys, lost) {
				retired = append(retired, a.Owner)
			}
		}
	}
	if len(retired) == 0 {
		return wire.Migration{}, "", false
	}
	k := Rekey{Name: name, Version: version, Literal: true}
	k.From.Owner, k.To.Owner = r.ownerPrefix()+"stranger", retired[rng.IntN(len(retired))]
	return k.migration(), outsider.usual.Owner, true
}

// EraseWithdrawn returns an erase of the namespace that the last re-key was rolled back
// from, or nil. It is for a re-key that changed keys too, which leaves that name in doubt.
func (p *Process) EraseWithdrawn(r *Releases) *Call {
	k := r.Rekeys[len(r.Rekeys)-1]
	if k.State != wire.RolledBack || !k.Active || k.From.Key == k.To.Key || k.From.Namespace == k.To.Namespace {
		return nil
	}
	name := r.aliases(p.world.record(p.rng.IntN(p.world.HotOwners), 0).Name, p.Version).usual
	return single(name, wire.Op{Kind: wire.EraseNamespace, Namespace: k.To.Namespace})
}
