package shard

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/shard/query"
	"github.com/lanternway/lethe/internal/wire"
)

// Check refuses a request that is wrong whatever the shard holds. A node calls
// it on arrival, before Read or the log see the request.
func Check(req *wire.Request) *memory.Error {
	if err := req.Check(); err != nil {
		return err
	}
	for i := range req.Ops {
		if op := &req.Ops[i]; op.ErasedWithin > 0 && (len(req.Ops) > 1 || op.Renew) {
			return memory.Errorf(memory.InvalidRequest, "a get that asks for the last erase cannot renew, or go with other operations; send it by itself")
		}
		if err := query.CheckCursor(&req.Ops[i]); err != nil {
			return wire.InOp(err, i, len(req.Ops))
		}
	}
	return nil
}

// ParseFilters is the rest of Check, which may take long. Only on arrival do filters count towards the floor that
// a request needs, since the log of store version 2 may have a literal that looks like an operator.
func ParseFilters(fence memory.Version, req *wire.Request) (Filters, *memory.Error) {
	return query.ParseFilters(fence, req.Ops)
}

// admit refuses a request that this shard must not serve as it stands, and
// otherwise returns the place that it is about.
func (s *State) admit(req *wire.Request) (memory.Hash, *memory.Error) {
	return s.admitAt(req, memory.Hash{})
}

// admitAt is given the place of the request's owner, or zero if that is not known.
func (s *State) admitAt(req *wire.Request, known memory.Hash) (place memory.Hash, err *memory.Error) {
	if !s.Founded() {
		return place, memory.Errorf(memory.Unavailable, "shard %d is still being founded; try again", s.id)
	}
	if s.Repairing() {
		return place, errRepairing
	}
	if s.Closed() {
		return place, errRestoring
	}
	for _, fleet := range memory.Fleets {
		if version, fence := *req.Lease.Versions.Of(fleet), s.rules.Fences.Of(fleet).Version; version < fence {
			return place, memory.Errorf(memory.BelowFloor,
				"this process runs %s version %d, and the fleet's floor is %d; upgrade it", fleet, version, fence)
		}
	}
	if err := wire.CheckOpCount(len(req.Ops)); err != nil {
		return place, err
	}
	switch op := &req.Ops[0]; op.Kind {
	case wire.ListOwners:
		if len(op.Cursor) == 0 {
			return place, nil
		}
		copy(place[:], op.Cursor)
	case wire.Locate, wire.GetPurge:
		place = op.Row.Place
	case wire.Recall, wire.GetTraces:
		if place = op.Row.Place; place != s.Place(req.Owner) && !slices.Contains(s.rules.FormerPlaces(req.Owner), place) {
			return place, s.errElsewhere()
		}
	default:
		// Another shard may have activated the rename, and then it holds this owner.
		if s.work.Migration.Ready() && s.closedOwner(req.Owner) {
			return place, memory.Errorf(wire.Misrouted, "a migration is about to give this name to an owner; try again")
		}
		if place = known; known == (memory.Hash{}) {
			place = s.Place(req.Owner)
		}
	}
	if !s.rules.Range.Contains(place) {
		return place, s.errElsewhere()
	}
	return place, nil
}

// RefuseUnfenced is CheckNeeds for a request that has not been admitted. The fence
// says nothing of an owner that is elsewhere, since shards get theirs one by one.
func (s *State) RefuseUnfenced(req *wire.Request, needs memory.Version) *wire.Response {
	unfenced := s.rules.CheckNeeds(needs)
	if unfenced == nil {
		return nil
	}
	if place, err := s.admit(req); err != nil && err.Code == wire.Misrouted {
		return s.refusal(place, err)
	}
	return wire.Refusal(unfenced)
}

func (s *State) errElsewhere() *memory.Error {
	return memory.Errorf(wire.Misrouted, "the owner is not in shard %d; fetch the map", s.id)
}

// closedOwner reports whether a migration that is being prepared will give this
// name to an owner.
func (s *State) closedOwner(owner string) bool {
	m := s.rules.Mapping()
	return s.work.Migration.Closed() && m.RenamesOwners() && m.OwnerSide(owner) == rekey.New
}

// checkOpen holds back the writes to names that a migration has closed.
func (s *State) checkOpen(req *wire.Request) *memory.Error {
	if !s.work.Migration.Closed() {
		return nil
	}
	closed := s.closedOwner(req.Owner)
	for i := range req.Ops {
		op := &req.Ops[i]
		if op.Closes() && s.StoreFence() >= memory.ClosedOwners { // its key names no record
			continue
		}
		closed = closed || op.Kind.Writes() && op.Key != "" && s.rules.Mapping().Side(req.NameOf(op)) == rekey.New
	}
	if closed {
		return memory.Errorf(memory.Unavailable,
			"the name is closed while migration %q is being prepared; try again once it is moving", s.rules.Migration.Name)
	}
	return nil
}

// CheckReach holds a confined key to the owner that its request really reaches.
func (s *State) CheckReach(req *wire.Request, permit access.Permit) *memory.Error {
	return s.rules.CheckReach(req, permit)
}

// CheckReuse refuses a request whose answer would tell a confined key which requests another tenant has made.
func (s *State) CheckReuse(req *wire.Request, permit access.Permit, present memory.Time) *memory.Error {
	return s.rules.CheckReuse(req, permit, present)
}

// CheckNeeds refuses a request that needs a later store version than the log has switched on.
func (s *State) CheckNeeds(version memory.Version) *memory.Error { return s.rules.CheckNeeds(version) }

// AdmitKeys refuses a request that was let in by an older revision of the API keys than the log has.
func (s *State) AdmitKeys(revision uint64) *memory.Error { return s.rules.AdmitKeys(revision) }
