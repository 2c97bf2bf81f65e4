package space

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// RateLimited ends a call at once. Calls that waited for room would keep reads and erases out of their gateway.
var (
	errDisksFull = memory.Errorf(wire.RateLimited,
		"the disks of this shard's nodes are nearly full, so it takes no puts; erase records or let them expire, or give the nodes more space")
	errFreesNothing = memory.Errorf(wire.RateLimited,
		"the disks of this shard's nodes are nearly full, so it takes only erases that each find a record; erase records or owners that exist, or give the nodes more space")
	// ErrTooLarge refuses puts that would store far more than they carry.
	ErrTooLarge = memory.Errorf(wire.RateLimited,
		"the disks of this shard's nodes may lack room for the ancestors that these puts inherit; send fewer at once, or make room")
)

var errSitsOut = memory.Errorf(memory.Unavailable, "the disk of the shard's leader is nearly full, and it is handing the shard over; try again shortly")

// A Group is one of the node's Raft groups.
type Group interface {
	Roster() *wire.Roster
	// VotersOfUnborn returns those of the shards that this replica has yet to split off.
	VotersOfUnborn() [][]wire.NodeID
	// Overdue is how long committed entries have waited to be applied here.
	Overdue(now time.Duration) time.Duration
}

// A Replica is one group's share of a Guard.
type Replica struct {
	guard *Guard
	id    wire.GroupID
	group Group

	sitsOut    bool
	tookPartAt time.Duration // when it last did not sit out
	spared     bool          // the node nears its reserve, and the group can do without it
	tooLarge   int           // a write that only this node has no room for, so that another should lead
	filling    filling
}

// NewReplica returns one that the Guard's node must then list among its Replicas.
func (g *Guard) NewReplica(id wire.GroupID, group Group) *Replica {
	return &Replica{guard: g, id: id, group: group}
}

// A Write is what a leader is about to log.
type Write struct {
	Puts      bool
	Uncarried int // bytes that it stores beyond its own size
	// OnlyGrows reports whether it would free nothing. That takes a read, so it is asked last.
	OnlyGrows func() bool
}

// Check refuses a write that would take room for good, where the disks have none.
func (r *Replica) Check(w Write, now time.Duration) *memory.Error {
	switch {
	case w.Puts && r.OutOfSpace(now):
		return errDisksFull
	case w.Puts && r.sitsOut:
		return errSitsOut
	case w.Uncarried > 0 && r.votersLackRoomFor(w.Uncarried, sparePerEntry, now):
		return ErrTooLarge
	case r.guard.cannotLead(w.Uncarried, sparePerEntry):
		r.tooLarge = w.Uncarried
		return errSitsOut
	}
	atItsEnd := r.sitsOut || r.needsNodeAtItsEnd()
	switch {
	case w.Puts || !atItsEnd || !w.OnlyGrows():
		return nil
	case r.needsNodeAtItsEnd() || r.OutOfSpace(now):
		return errFreesNothing
	}
	return errSitsOut
}

// RoomForSnapshot bounds the bytes that are staged, so that the disk can also install them.
// A replica that has rows learns only by the snapshot which of them to free, so it need spare nothing.
// Nor need an empty voter without which its shard has no majority.
func (r *Replica) RoomForSnapshot(hasRows bool, now time.Duration) uint64 {
	g, voters := r.guard, r.group.Roster().Voters
	_, needed := g.standingAmong(r.group.Roster(), now)
	switch {
	case hasRows && (r.sitsOut || r.spared && g.rationed()):
		return g.free / freePerBudget
	case hasRows, needed && slices.Contains(voters, g.cfg.ID):
		return max(g.spare, g.free/2)
	}
	return g.spare
}
