package rules

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// Names returns the mapping of names, now and at every earlier moment.
func (r *Rules) Names() *barrier.Names { return r.barrier.Names }

// Mapping is that of the latest migration, active or not.
func (r *Rules) Mapping() *rekey.Mapping { return r.mapping }

// Place returns where an owner's rows lie, or zero before the shard is founded.
func (r *Rules) Place(owner string) memory.Hash {
	if r == nil {
		return memory.Hash{}
	}
	return r.Hasher.Owner(r.Names().Root(owner))
}

// FormerPlaces are where an owner's name led before migrations.
func (r *Rules) FormerPlaces(owner string) []memory.Hash {
	return r.Names().FormerPlaces(r.Hasher, owner)
}

// CheckName refuses a name that is out of use.
func (r *Rules) CheckName(name memory.Name) *memory.Error {
	switch current, status := r.Names().Resolve(name); status {
	case rekey.Retired:
		return memory.Errorf(memory.NameRetired, "a migration has retired this name; use %s", current)
	case rekey.Gone:
		return memory.Errorf(memory.NameRetired, "a migration has retired this name, and it has no successor; choose another")
	default:
		return nil
	}
}

// CheckOwner refuses an owner's name that is out of use.
func (r *Rules) CheckOwner(owner string) *memory.Error {
	switch current, status := r.Names().ResolveOwner(owner); status {
	case rekey.Retired:
		return memory.Errorf(memory.NameRetired, "a migration has retired this owner's name; use %q", current)
	case rekey.Gone:
		return memory.Errorf(memory.NameRetired, "a migration has retired this owner's name, and it has no successor; choose another")
	default:
		return nil
	}
}

// Era is for the response to a read or an erase. It counts from 1, so that one from below store floor 5 has none.
func (r *Rules) Era() uint64 {
	if r.StoreFence() < memory.PlainVersion {
		return 0
	}
	return uint64(r.Names().Era()) + 1
}

// Layouts stand for a cluster's names without its open re-key, and with it.
type Layouts struct{ Old, New memory.Hash }

// Layouts returns those that exports name.
func (r *Rules) Layouts() Layouts { return r.layouts }

// sumLayouts goes by patterns. A rehearsal shares its cluster's id, and may give another re-key the same name.
func (r *Rules) sumLayouts() Layouts {
	sum := r.Hasher.Text("layout")
	l := Layouts{sum, sum}
	for _, m := range r.Renames {
		if m.State != wire.OldNames {
			l.New = r.Hasher.Text(l.New.String() + string(wire.JSON([]wire.Pattern{m.From, m.To})))
		}
		if m.State == wire.NewNames {
			l.Old = l.New
		}
	}
	return l
}

// sealOwners takes the owners' names out of the migrations that were ordered before
// the fence of store version 3. Later ones arrive sealed.
func (r *Rules) sealOwners() {
	if r.Fences.Store.Version < memory.StrictVersion {
		return
	}
	r.Renames, _ = rekey.SealAll(r.Renames, r.Hasher)
	if r.Migration != nil {
		r.Migration = new(rekey.Seal(*r.Migration, r.Hasher))
	}
}
