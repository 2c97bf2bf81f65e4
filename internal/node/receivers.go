package node

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/node/upkeep"
	"github.com/lanternway/lethe/internal/wire"
)

// A receiver is a member that was sent a snapshot and has yet to catch up. The leader keeps
// every entry that it lacks, however long that takes and whoever wants to trim. Otherwise it
// would need another snapshot, which would be just as slow.
type receiver struct {
	id        wire.NodeID
	has       uint64 // or will have, by the snapshot
	heardAt   time.Duration
	dueAt     time.Duration // if not zero, when it must have reported on its copy again
	leastLack int           // in bytes, since it has had the snapshot
}

// A receiver that has lost this much ground applies more slowly than its group writes. It
// would never catch up, and the leader's log would fill its disk.
const lostGroundBytes = 64 << 20

// A voter has caught up once it lacks no more than this part of the entries that a log keeps.
const caughtUpPart = 8

func (g *group) keepLogFor(id wire.NodeID, index uint64, now time.Duration) {
	g.snapshots.receivers = slices.DeleteFunc(g.snapshots.receivers, func(r receiver) bool { return r.id == id })
	g.snapshots.receivers = append(g.snapshots.receivers, receiver{id: id, has: index, heardAt: now, leastLack: math.MaxInt})
}

func (g *group) receiver(id wire.NodeID) *receiver {
	if i := slices.IndexFunc(g.snapshots.receivers, func(r receiver) bool { return r.id == id }); i >= 0 {
		return &g.snapshots.receivers[i]
	}
	return nil
}

// keepLogForCopy lasts until the receiver has stopped reporting for some time, unless its copy
// is approved. Followers call it too, since one of them may lead when the copy is whole.
func (g *group) keepLogForCopy(id wire.NodeID, index uint64, now time.Duration) {
	if r := g.receiver(id); r == nil || r.dueAt != 0 || r.has < index {
		g.keepLogFor(id, index, now)
		g.doubtReceiver(id, now)
	}
}

// outruns reports whether the log has grown so much faster than a copy that its receiver would
// never catch up, or so long that the disk cannot spare it.
func (g *group) outruns(copying *wire.Copying) bool {
	_, after := g.replica.Log().Size(copying.At.Index, g.replica.Log().Applied())
	return copying.Stage == wire.CopyFetching && uint64(after) > lostGroundBytes+min(2*copying.Bytes, g.node.space.Spare()/upkeep.SparePerLongLog)
}

func (g *group) forgetCopy(id wire.NodeID, index uint64) {
	g.snapshots.receivers = slices.DeleteFunc(g.snapshots.receivers, func(r receiver) bool { return r.id == id && r.has == index && r.dueAt != 0 })
}

// doubtReceiver has it report again, or lose its claim on the log.
func (g *group) doubtReceiver(id wire.NodeID, now time.Duration) {
	if r := g.receiver(id); r != nil && r.dueAt == 0 {
		r.dueAt = now + g.node.receiverPatience()
	}
}

func (n *Node) receiverPatience() time.Duration { return max(giveUpAfter, n.keeper.FollowersNeed()) }

// followReceivers lets go of those that have caught up, left, fallen silent or lost ground.
// One whose disk has stalled counts as silent.
func (g *group) followReceivers(now time.Duration) {
	left := g.snapshots.receivers[:0]
	for _, r := range g.snapshots.receivers {
		has, heardAt, follows := g.replica.Follower(r.id)
		caughtUp := has >= r.has && has+uint64(g.node.cfg.LogEntries/caughtUpPart) >= g.replica.Log().Applied() && !g.replica.Joining(r.id)
		_, lack := g.replica.Log().Size(has, g.replica.Log().Applied())
		if has >= r.has {
			r.leastLack, r.dueAt = min(r.leastLack, lack), 0
		}
		if r.has = max(r.has, has); !g.node.peerStalled(r.id, now) {
			r.heardAt = max(r.heardAt, heardAt)
		}
		silent := now-r.heardAt > g.node.receiverPatience() || r.dueAt != 0 && now > r.dueAt
		if (follows || r.dueAt != 0) && !caughtUp && lack-r.leastLack < lostGroundBytes && !silent {
			left = append(left, r)
		}
	}
	g.snapshots.receivers = left
}

// TrimLimit returns the last entry that no receiver needs.
func (g *group) TrimLimit() uint64 {
	limit := uint64(math.MaxUint64)
	for _, r := range g.snapshots.receivers {
		limit = min(limit, r.has)
	}
	return limit
}
