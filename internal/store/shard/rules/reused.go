package rules

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/wire"
)

// Store version 2 let a name pass from one owner to another. The place that the name has left
// remembers requests from before, which must not apply again, beside those that its holder has
// made since, which are no business of the name's users. Nothing tells the two apart. So while
// the first kind may be repeated, only a key for both owners is served. After that, nobody asks.

// NotAfterSlack allows for a sender's view of the present.
const NotAfterSlack = time.Minute

const repeatsWithin = wire.MaxNotAfter + NotAfterSlack

// formerHolder returns the other owner who lives at a former place of a name, if one does.
func (r *Rules) formerHolder(owner string, place memory.Hash) (holder string, live bool) {
	for _, root := range r.Names().FormerRoots(owner) {
		if r.Hasher.Owner(root) == place {
			return r.Names().HolderOf(root)
		}
	}
	return "", false
}

// RenameOwners notes, in a change of the rules, that owners' names have changed.
func (r *Rules) RenameOwners(now memory.Time) { r.OwnersNamedBy, r.ownersSeenNamedBy = 0, now }

// dateOwnersNames follows each change of the rules.
func (r *Rules) dateOwnersNames(now memory.Time) {
	if r.OwnersNamedBy == 0 && len(r.Renames) > 0 && r.Fences.Store.Version >= memory.MendedVersion {
		r.OwnersNamedBy = now
	}
}

// reuseSettlesAt is when no request from before a name's reuse can be repeated any more.
func (r *Rules) reuseSettlesAt() memory.Time {
	return cmp.Or(r.OwnersNamedBy, r.ownersSeenNamedBy).Add(repeatsWithin)
}

// LeftForGood reports whether all that a former place of a name remembers is another owner's.
func (r *Rules) LeftForGood(owner string, place memory.Hash, now memory.Time) bool {
	_, held := r.formerHolder(owner, place)
	return held && now > r.reuseSettlesAt()
}

// AsksFormerHolders reports whether a write is held against all its former places in the
// shard, however long ago they were left, as the entries of store floor 3 are.
func (r *Rules) AsksFormerHolders() bool { return r.StoreFence() == memory.StrictVersion }

// CheckReuse refuses a write or a Recall whose answer would tell a confined key
// which requests another tenant has made.
func (r *Rules) CheckReuse(req *wire.Request, permit access.Permit, present memory.Time) *memory.Error {
	if r == nil || present > r.reuseSettlesAt() {
		return nil
	}
	for _, place := range r.FormerPlaces(req.Owner) {
		if holder, held := r.formerHolder(req.Owner, place); held && r.Range.Contains(place) && permit.MayReach(holder) != nil {
			return memory.Errorf(memory.Unavailable, "a migration passed this name on from an owner that the key may not use, and a write from before may still "+
				"be repeated; try again in %s, or with a key for both owners", r.reuseSettlesAt().Sub(present).Round(time.Second))
		}
	}
	return nil
}
