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
	floorPerLowest = 2
	// Entries go on taking room long after they are taken, and only a purge ends that. So the room that
	// a lower floor opens is counted out, not measured: until the next purge, entries get this part of it.
	roomPerRation = 4
	// At this part of the floor it takes no backlog even where it is needed. An exit would end the shard's reads too.
	floorPerLast = 4
	// What is stored goes to the commit log, to a table or a segment, and through a compaction.
	takenPerStored = 3
	// Peers that have filled at the same moment get time to say so.
	handsOverAfter = 5 * replica.BeatEvery
)

var errSitsOut = memory.Errorf(memory.Unavailable, "the disk of the shard's leader is nearly full, and it is handing the shard over; try again shortly")

func (sp *space) floor() uint64 { return min(sp.keptBack, sp.settled) / keptPerFloor }

// left is what is free, less what entries may have taken since that was measured.
func (sp *space) left() uint64 { return sp.free - min(sp.unmeasured, sp.free) }

// rationed reports whether only a lowered floor can let the node take entries.
func (sp *space) rationed() bool { return sp.left() < sp.keptBack/keptPerFloor }

func (sp *space) atFloor() bool { return sp.left() < sp.floor() || sp.rationed() && sp.ration == 0 }

func (sp *space) purged() { sp.settle(max(sp.free, min(sp.settled, sp.keptBack/floorPerLowest))) }

func (sp *space) settle(at uint64) {
	sp.settled = at
	sp.ration = (sp.free - min(sp.floor(), sp.free)) / roomPerRation
}

// noteTaken counts entries as they are appended, and again as they are applied, with what they then store
// beyond their size. A backlog can fill a disk between two measurements.
func (n *Node) noteTaken(carried, uncarried int) {
	sp, bytes := &n.space, uint64(carried+takenPerStored*uncarried)
	hadRoom := !sp.atFloor()
	sp.unmeasured, sp.ration = sp.unmeasured+bytes, sp.ration-min(bytes, sp.ration)
	if hadRoom && sp.atFloor() {
		n.reviewFloor(n.turnAt)
	}
}

// reviewFloor follows each measurement.
func (n *Node) reviewFloor(now time.Duration) {
	sp := &n.space
	free := sp.left()
	// Leaders should hear of it well before the floor.
	nearsFloor := free < sp.keptBack-sp.keptBack/(2*keptPerFloor)
	below, sitOut := sp.atFloor(), 0
	sp.needed = false
	for _, g := range n.groups {
		if g.id == wire.ControlGroup {
			continue
		}
		if !nearsFloor {
			g.sitsOut, g.spared, g.tookPartAt = false, false, now
			continue
		}
		g.spared = true
		for _, voters := range append(g.votersOfUnborn(), g.replica.Voters) {
			spared, needed := n.standingAmong(voters, now)
			g.spared, sp.needed = g.spared && spared, sp.needed || needed
		}
		if g.sitsOut = below && g.spared || free < sp.floor()/floorPerLast && g.replica.Overdue(now) >= replica.NearTime; g.sitsOut {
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

// standingAmong reports whether a shard's voters can do without this node or, if not, whether they can do with it.
// Of replicas that are all full, the fullest sits out. A peer that is behind stands in for nobody: it may have no room to catch up.
func (n *Node) standingAmong(voters []wire.NodeID, now time.Duration) (spared, needed bool) {
	heard, roomier := n.countHeard(voters, func(id wire.NodeID) bool {
		said, tight := n.space.tight[id]
		return id == n.cfg.ID || tight && said.Bytes == 0 && said.Leeway <= n.space.leeway() ||
			n.peer(id).health.said.Waits[wire.LagSign] >= replica.NearTime
	}, now)
	spared = roomier > len(voters)/2
	return spared, !spared && heard > len(voters)/2
}

// giveWayIfFull follows judgeHealth.
func (n *Node) giveWayIfFull(now time.Duration) {
	for _, g := range n.sleep.awake {
		if g.tooLarge > 0 && (!n.space.cannotLead(g.tooLarge, sparePerEntry) || g.votersLackRoomFor(g.tooLarge, sparePerEntry, now)) {
			g.tooLarge = 0
		}
		if g.tooLarge > 0 || g.sitsOut && now-g.tookPartAt > handsOverAfter {
			g.replica.Health = max(g.replica.Health, replica.Overworked)
		}
	}
}

// findsRoomFor counts an append's entries, or declines it. That goes even for an empty one,
// whose answer would have the leader send its entries again and again.
func (g *group) findsRoomFor(m *raftpb.Message) bool {
	if g.sitsOut {
		return m.GetType() != raftpb.MsgApp
	}
	for _, entry := range m.GetEntries() {
		g.node.noteTaken(len(entry.GetData()), 0)
	}
	return true
}
