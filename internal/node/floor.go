package node

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// Leaders go on while a majority has room, so a full node must refuse for itself. Below a floor of free
// bytes it sits out of each shard that can do without it: it appends and applies nothing there, and
// hands over what it leads. It still votes, writes back and purges. To its peers it is a slow follower.
const (
	// The floor leaves half of what the node keeps back. Equal replicas seldom differ by the other half.
	keptPerFloor = 2
	// The erases that would free its disk may lie further on in its logs. So each purge that
	// leaves it short of room lowers the floor, down to this part.
	floorPerLowest = 4
	// At this part of the floor it takes no backlog even where it is needed. An exit would end the shard's reads too.
	floorPerLast = 4
	// What is stored goes to the commit log, to a table or a segment, and through a compaction.
	takenPerStored = 3
	// Peers that have filled at the same moment get time to say so.
	handsOverAfter = 5 * replica.BeatEvery
)

var errSitsOut = memory.Errorf(memory.Unavailable, "the disk of the shard's leader is nearly full, and it is handing the shard over; try again shortly")

func (sp *space) floor() uint64 { return min(sp.keptBack, sp.settled) / keptPerFloor }

func (sp *space) purged() { sp.settled = max(sp.free, min(sp.settled, sp.keptBack/floorPerLowest)) }

// noteStored counts what an entry has stored beyond its size. A backlog of such entries can fill a disk between two measurements.
func (n *Node) noteStored(bytes int) {
	sp := &n.space
	if sp.unmeasured += takenPerStored * uint64(bytes); bytes > 0 && sp.free >= sp.floor() && sp.free < sp.floor()+sp.unmeasured {
		n.reviewFloor(n.turnAt)
	}
}

// reviewFloor follows each measurement.
func (n *Node) reviewFloor(now time.Duration) {
	sp := &n.space
	free := sp.free - min(sp.unmeasured, sp.free)
	// Leaders should hear of it well before the floor.
	nearsFloor := free < sp.keptBack-sp.keptBack/(2*keptPerFloor)
	below, sitOut := free < sp.floor(), 0
	// Of replicas that are all full, the fullest sits out. A peer that is behind stands in for nobody: it may have no room to catch up.
	noRoomier := func(id wire.NodeID) bool {
		said, tight := sp.tight[id]
		return id == n.cfg.ID || tight && said.Bytes == 0 && said.Leeway <= sp.leeway() ||
			n.peer(id).health.said.Waits[wire.LagSign] >= replica.NearTime
	}
	sp.needed = false
	for _, g := range n.groups {
		if g.id == wire.ControlGroup {
			continue
		}
		if !nearsFloor {
			g.sitsOut, g.tookPartAt = false, now
			continue
		}
		heard, roomier := g.countVoters(noRoomier, now)
		spared := g.isMajority(roomier)
		sp.needed = sp.needed || !spared && g.isMajority(heard)
		if g.sitsOut = below && spared || free < sp.floor()/floorPerLast && g.replica.Overdue(now) >= replica.NearTime; g.sitsOut {
			sitOut++
		} else {
			g.tookPartAt = now
		}
	}
	if (sitOut > 0) != (sp.sitsOut > 0) {
		n.cfg.Logger.Warn("the disk is so full that the node takes no more of some shards' writes, or it has room again", "shards", sitOut)
	}
	sp.sitsOut = sitOut
}

// giveWayIfFull follows judgeHealth.
func (n *Node) giveWayIfFull(now time.Duration) {
	for _, g := range n.groups {
		if g.tooLarge > 0 && (!n.space.cannotLead(g.tooLarge, sparePerEntry) || g.votersLackRoomFor(g.tooLarge, sparePerEntry, now)) {
			g.tooLarge = 0
		}
		if g.tooLarge > 0 || g.sitsOut && now-g.tookPartAt > handsOverAfter {
			g.replica.Health = max(g.replica.Health, replica.Overworked)
		}
	}
}

// declines picks even empty appends. An answer to one would have the leader send its entries again and again.
func (g *group) declines(m *raftpb.Message) bool { return g.sitsOut && m.GetType() == raftpb.MsgApp }
