package space

import (
	"time"

	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// Leaders go on while a majority has room, so a full node must refuse for itself. With less free space than
// its reserve, it sits out of each shard that can do without it: it appends and applies nothing there, and
// hands over what it leads. It still votes, writes back and purges. To its peers it is a slow follower.
const (
	// The reserve is half of what the node keeps back. Equal replicas seldom differ by the other half.
	keptPerReserve = 2
	// The erases that would free its disk may lie further on in its logs. So each purge that
	// leaves it short of room lowers the reserve, down to this part.
	reservePerLowest = 2
	// Entries go on taking room long after they are taken, and only a purge ends that. So the room that
	// a lower reserve opens is counted out, not measured: until the next purge, entries get this part of it.
	roomPerRation = 4
	// At this part of the reserve it takes no backlog even where it is needed. An exit would end the shard's reads too.
	reservePerLast = 4
	// What is stored goes to the commit log, to a table or a segment, and through a compaction.
	takenPerStored = 3
	// Peers that have filled at the same moment get time to say so.
	handsOverAfter = 5 * replica.BeatEvery
)

func (g *Guard) reserve() uint64 { return min(g.keptBack, g.settled) / keptPerReserve }

func (g *Guard) aboveReserve() uint64 { return g.free - min(g.reserve(), g.free) }

// left is what is free, less what entries may have taken since that was measured.
func (g *Guard) left() uint64 { return g.free - min(g.unmeasured, g.free) }

// rationed reports whether only a lowered reserve can let the node take entries.
func (g *Guard) rationed() bool { return g.left() < g.keptBack/keptPerReserve }

func (g *Guard) atReserve() bool { return g.left() < g.reserve() || g.rationed() && g.ration == 0 }

// Purged follows each purge.
func (g *Guard) Purged() { g.settle(max(g.free, min(g.settled, g.keptBack/reservePerLowest))) }

func (g *Guard) settle(at uint64) {
	g.settled = at
	g.ration = g.aboveReserve() / roomPerRation
}

// NoteTaken counts entries as they are appended, and again as they are applied, with what they then store
// beyond their size. A backlog can fill a disk between two measurements.
func (g *Guard) NoteTaken(carried, uncarried int, now time.Duration) {
	bytes := uint64(carried + takenPerStored*uncarried)
	hadRoom := !g.atReserve()
	g.unmeasured += bytes
	g.ration -= min(bytes, g.ration)
	if hadRoom && g.atReserve() {
		g.reviewReserve(now)
	}
}

// reviewReserve decides which shards the node sits out of.
func (g *Guard) reviewReserve(now time.Duration) {
	// Leaders should hear of it well before the reserve is reached.
	nearsReserve := g.left() < g.keptBack-g.keptBack/(2*keptPerReserve)
	nearlyOut := g.left() < g.reserve()/reservePerLast
	sitsOut := 0
	g.needed = false
	for r := range g.node.Replicas() {
		if r.id == wire.ControlGroup {
			continue
		}
		r.sitsOut, r.spared = false, nearsReserve
		if nearsReserve {
			rosters := []*wire.Roster{r.group.Roster()}
			for _, voters := range r.group.VotersOfUnborn() {
				rosters = append(rosters, &wire.Roster{Voters: voters})
			}
			for _, roster := range rosters {
				spared, needed := g.standingAmong(roster, now)
				r.spared, g.needed = r.spared && spared, g.needed || needed
			}
			r.sitsOut = g.atReserve() && r.spared || nearlyOut && r.group.Overdue(now) >= replica.NearTime
		}
		if r.sitsOut {
			sitsOut++
		} else {
			r.tookPartAt = now
		}
	}
	if (sitsOut > 0) != (g.sitsOut > 0) {
		g.cfg.Logger.Warn("the disk is so full that the node takes no more of some shards' writes, or it has room again", "shards", sitsOut)
	}
	g.sitsOut = sitsOut
}

// standingAmong reports whether a shard's voters can do without this node or, if not, whether they can do with it.
// Of replicas that are all full, the fullest sits out. A peer that is behind stands in for nobody: it may have no room to catch up.
func (g *Guard) standingAmong(roster *wire.Roster, now time.Duration) (spared, needed bool) {
	spared = g.quorumWithout(roster, func(id wire.NodeID) bool {
		said, tight := g.tight[id]
		noRoomier := tight && said.Bytes == 0 && said.RewriteBudget <= g.rewriteBudget()
		return id == g.cfg.ID || noRoomier || g.node.IsBehind(id)
	}, now)
	return spared, !spared && roster.HasQuorum(func(id wire.NodeID) bool { return g.hears(id, now) })
}

// SitsOut reports whether the replica appends and applies nothing, for lack of space.
func (r *Replica) SitsOut() bool { return r.sitsOut }

// AtEase reports whether the replica has no cause to hand its shard over, now or soon.
func (r *Replica) AtEase() bool { return !r.sitsOut && r.tooLarge == 0 }

// GivesWay runs at each tick, and reports whether a node with more room should lead.
func (r *Replica) GivesWay(now time.Duration) bool {
	if r.tooLarge > 0 && (!r.guard.cannotLead(r.tooLarge, sparePerEntry) || r.votersLackRoomFor(r.tooLarge, sparePerEntry, now)) {
		r.tooLarge = 0
	}
	return r.tooLarge > 0 || r.sitsOut && now-r.tookPartAt > handsOverAfter
}
