package shard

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

const repeatsWithin = wire.MaxNotAfter + notAfterSlack

// formerHolder returns the other owner who lives at a former place of a name, if one does.
func (s *State) formerHolder(owner string, place memory.Hash) (holder string, live bool) {
	for _, root := range s.names().FormerRoots(owner) {
		if s.rules.Hasher.Owner(root) == place {
			return s.names().HolderOf(root)
		}
	}
	return "", false
}

// dateOwnersNames follows each change of the rules.
func (r *rules) dateOwnersNames(now memory.Time) {
	if r.OwnersNamedBy == 0 && len(r.Renames) > 0 && r.Fences.Store.Version >= memory.MendedVersion {
		r.OwnersNamedBy = now
	}
}

// reuseSettlesAt is when no request from before a name's reuse can be repeated any more.
func (s *State) reuseSettlesAt() memory.Time {
	return cmp.Or(s.rules.OwnersNamedBy, s.rules.ownersSeenNamedBy).Add(repeatsWithin)
}

// leftForGood reports whether all that a former place of a name remembers is another owner's.
func (s *State) leftForGood(owner string, place memory.Hash, now memory.Time) bool {
	_, held := s.formerHolder(owner, place)
	return held && now > s.reuseSettlesAt()
}

// asksFormerHolders reports whether a write is held against all its former places in the
// shard, however long ago they were left, as the entries of store floor 3 are.
func (s *State) asksFormerHolders() bool { return s.StoreFence() == memory.StrictVersion }

// CheckReuse refuses a write or a Recall whose answer would tell a confined key
// which requests another tenant has made.
func (s *State) CheckReuse(req *wire.Request, permit access.Permit, present memory.Time) *memory.Error {
	if !s.Founded() || present > s.reuseSettlesAt() {
		return nil
	}
	for _, place := range s.formerPlaces(req.Owner) {
		if holder, held := s.formerHolder(req.Owner, place); held && s.rules.Range.Contains(place) && permit.MayReach(holder) != nil {
			return memory.Errorf(memory.Unavailable, "a migration passed this name on from an owner that the key may not use, and a write from before may still "+
				"be repeated; try again in %s, or with a key for both owners", s.reuseSettlesAt().Sub(present).Round(time.Second))
		}
	}
	return nil
}
