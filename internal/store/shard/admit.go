package shard

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/wire"
)

// Check refuses a request that is wrong whatever the shard holds. A node calls
// it on arrival, before Read or the log see the request.
func Check(req *wire.Request) *memory.Error {
	if err := req.Check(); err != nil {
		return err
	}
	for i := range req.Ops {
		if err := checkOp(&req.Ops[i]); err != nil {
			return wire.InOp(err, i, len(req.Ops))
		}
	}
	return nil
}

func checkOp(op *wire.Op) *memory.Error {
	if _, err := search.ParseFilter(op.Filter); err != nil {
		return err
	}
	return checkCursor(op)
}

// admit refuses a request that this shard must not serve as it stands, and
// otherwise returns the place that it is about.
func (s *State) admit(req *wire.Request) (place memory.Hash, err *memory.Error) {
	if !s.Founded() {
		return place, memory.Errorf(memory.Unavailable, "shard %d is still being founded; try again", s.id)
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
		if place = op.Row.Place; place != s.Place(req.Owner) && !slices.Contains(s.formerPlaces(req.Owner), place) {
			return place, s.errElsewhere()
		}
	default:
		// Another shard may have activated the rename, and then it holds this owner.
		if s.work.Migration.Ready() && s.closedOwner(req.Owner) {
			return place, memory.Errorf(wire.Misrouted, "a migration is about to give this name to an owner; try again")
		}
		place = s.Place(req.Owner)
	}
	if !s.rules.Range.Contains(place) {
		return place, s.errElsewhere()
	}
	return place, nil
}

// StoreFence is the store version that the shard's log has switched on.
func (s *State) StoreFence() memory.Version {
	if !s.Founded() {
		return 0
	}
	return s.rules.Fences.Store.Version
}

// CheckNeeds refuses a request that needs a later store version than that.
func (s *State) CheckNeeds(version memory.Version) *memory.Error {
	if version <= s.StoreFence() {
		return nil
	}
	return memory.Errorf(memory.NeedsFloor, "the request uses a feature of store version %[1]d, and the cluster's store floor is lower; "+
		"upgrade every node, gateway and Go client, then run `lethe floor raise --fleet store %[1]d`", version)
}

// RefuseUnfenced is CheckNeeds for a request that has not been admitted. The fence
// says nothing of an owner that is elsewhere, since shards get theirs one by one.
func (s *State) RefuseUnfenced(req *wire.Request, needs memory.Version) *wire.Response {
	unfenced := s.CheckNeeds(needs)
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
	m := s.rules.mapping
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
		closed = closed || op.Kind.Writes() && op.Key != "" && s.rules.mapping.Side(nameOf(req, op)) == rekey.New
	}
	if closed {
		return memory.Errorf(memory.Unavailable,
			"the name is closed while migration %q is being prepared; try again once it is moving", s.rules.Migration.Name)
	}
	return nil
}
