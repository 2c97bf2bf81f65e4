package node

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A store must write before it can free anything, and replicas fill together. So a node keeps
// back what erases and purges need, and tells the leaders how much it can spare beyond that.
// They log only a part of it before they hear again. A node that they can do without sees to itself: see floor.go.
const (
	// A node that can spare more says nothing, and measures seldom.
	ampleBytes        = 4 << 30
	measureAmpleEvery = time.Second
	// A write takes up to three times its size at first, and other leaders have heard the same.
	sparePerLogged = 8
	// One entry may be larger than that part.
	sparePerEntry   = 4
	warnOfFullEvery = time.Minute
	// Replicas that have filled together free their garbage at different moments. This covers a round of passes.
	filledTogetherFor = 45 * time.Second
)

// The code ends a call at once. Calls that waited for room would keep reads and erases out of their gateway.
var errDisksFull = memory.Errorf(wire.RateLimited,
	"the disks of this shard's nodes are nearly full, so it takes no puts; erase records or let them expire, or give the nodes more space")

var (
	errTooLargeForDisks = memory.Errorf(wire.RateLimited,
		"the disks of this shard's nodes may lack room for the ancestors that these puts inherit; send fewer at once, or make room")
	errFreesNothing = memory.Errorf(wire.RateLimited,
		"the disks of this shard's nodes are nearly full, so it takes only erases that each find a record; erase records or owners that exist, or give the nodes more space")
)

// space is what a node knows of its own disk, and of its peers'.
type space struct {
	free, keptBack uint64
	spare          uint64
	settled        uint64 // what was free at the start, or after the last purge
	ration         uint64 // what entries may still take of the room that this has opened: see floor.go
	unmeasured     uint64 // what entries may have taken lately, and no measurement shows yet
	needed         bool   // it is using up what it keeps back, and some group cannot do without it
	sitsOut        int    // of so many shards
	measuring      bool
	measureAt      time.Duration
	warnAt         time.Duration

	logged int64                     // bytes, by this node as a leader
	tight  map[wire.NodeID]allowance // those that have lately had less than ampleBytes

	loan           loan
	rewritten      [rewriteKinds]int // the most that it has let in as a leader, so lately that no report may show it
	waitingReplies int               // bytes, of the reads that wait for room to renew
}

type allowance struct {
	upTo int64 // of space.logged
	wire.Spare
	heardAt time.Duration
}

func (sp *space) full() bool { return sp.spare == 0 }

// lacks reports whether a node has no room for more.
func (sp *space) lacks(id wire.NodeID) bool {
	allowed, tight := sp.tight[id]
	return tight && sp.logged >= allowed.upTo
}

// hasFilled tells a disk that lacks room from one whose allowance a burst has used up for a moment.
// Puts stop a little short of a full disk, so it is enough that the node can spare less than it would lend.
func (sp *space) hasFilled(id wire.NodeID) bool {
	said := sp.tight[id]
	return sp.lacks(id) && 2*said.Bytes <= said.Leeway
}

func (n *Node) openSpace() {
	sp := &n.space
	sp.tight, sp.free, sp.keptBack = map[wire.NodeID]allowance{}, n.keys.Free(), n.store.KeptBack()
	sp.settle(sp.free)
	n.spaceMeasured(sp.free, sp.keptBack, n.startedAt)
}

func (n *Node) measureSpace(now time.Duration) {
	sp := &n.space
	maps.DeleteFunc(sp.tight, func(id wire.NodeID, a allowance) bool { return id != n.cfg.ID && now-a.heardAt > silentAfter })
	for kind, bytes := range sp.rewritten {
		sp.rewritten[kind] = bytes * 3 / 4
	}
	sp.unmeasured = sp.unmeasured * 3 / 4
	if sp.measuring || now < sp.measureAt {
		return
	}
	sp.measuring = true
	n.host.Go(func() {
		free, keptBack := n.keys.Free(), n.store.KeptBack()
		n.loop.Post(func(now time.Duration) { n.spaceMeasured(free, keptBack, now) })
	})
}

func (n *Node) spaceMeasured(free, keptBack uint64, now time.Duration) {
	sp := &n.space
	sp.free, sp.keptBack, sp.spare, sp.measuring = free, keptBack, free-min(keptBack, free), false
	n.store.SetTight(sp.full())
	n.store.SetRekeying(slices.ContainsFunc(n.sleep.awake, (*group).movesRows))
	n.reviewLoan(now)
	n.reviewFloor(now)
	if n.noteSpare(n.cfg.ID, sp.report(), now); sp.spare >= ampleBytes {
		sp.measureAt = now + measureAmpleEvery
	}
	n.noteFilledTogether(now)
	if sp.full() && now >= sp.warnAt {
		sp.warnAt = now + warnOfFullEvery
		n.cfg.Logger.Warn("the disk is nearly full: re-keys and moves to this node wait, and so do puts where it is needed for a majority; erase records, or make room")
	}
}

func (g *group) movesRows() bool {
	s, ok := g.machine.(*shardGroup)
	return ok && s.state.MovesRows()
}

func (sp *space) report() *wire.Spare {
	return &wire.Spare{Bytes: sp.spare, Leeway: sp.leeway(), Loans: sp.loansGone(), Needed: sp.needed}
}

// tellSpare answers a heartbeat.
func (n *Node) tellSpare(to wire.NodeID) {
	if n.space.spare < ampleBytes {
		n.send(to, wire.SpareTopic, 0, n.space.report())
	}
}

func (n *Node) noteSpare(of wire.NodeID, spare *wire.Spare, now time.Duration) {
	sp := &n.space
	if spare.Bytes >= ampleBytes {
		delete(sp.tight, of)
		return
	}
	// The writes in hand may have yet to reach that disk.
	sp.tight[of] = allowance{sp.logged + int64(spare.Bytes/sparePerLogged) - n.admission.memory.Held(), *spare, now}
}

// AnyLacksSpace is for work that can wait, and so should fill no replica's disk.
func (g *group) AnyLacksSpace() bool {
	return slices.ContainsFunc(g.replica.Voters, g.node.space.lacks)
}

// OutOfSpace reports whether more rows could stop a node that this group, or another, cannot do without.
func (g *group) OutOfSpace(now time.Duration) bool {
	return g.outOf(g.node.space.lacks, now) || now < g.filling.waitsForLastTil && slices.ContainsFunc(g.replica.Voters, func(id wire.NodeID) bool {
		return g.node.hears(id, now) && g.node.space.lacks(id) && !g.filling.doesWithout(id)
	})
}

// filling is how a group's replicas have filled their disks.
type filling struct {
	waitsForLastTil time.Duration
	// One that is still full, and when puts first and last went on beside it.
	alone               wire.NodeID
	aloneFrom, aloneTil time.Duration
}

// doesWithout reports whether a replica has stayed full through a round of passes, so that a wait would not help it.
func (f *filling) doesWithout(id wire.NodeID) bool {
	return id == f.alone && f.aloneTil-f.aloneFrom >= filledTogetherFor
}

// noteFilledTogether has puts wait for the last of such replicas. It is about to purge as the others have,
// and its floor does not leave it room for both that and their refill.
func (n *Node) noteFilledTogether(now time.Duration) {
	for _, g := range n.groups {
		f := &g.filling
		if !n.space.hasFilled(f.alone) {
			f.alone = 0
		}
		first := slices.IndexFunc(g.replica.Voters, n.space.hasFilled)
		if first < 0 {
			continue
		}
		switch heard, well := g.countVoters(n.space.hasFilled, now); {
		case heard-well > 1 && !g.isMajority(well):
			f.waitsForLastTil = now + filledTogetherFor
		case now < f.waitsForLastTil:
		case f.alone == 0:
			f.alone, f.aloneFrom, f.aloneTil = g.replica.Voters[first], now, now
		default:
			f.aloneTil = now
		}
	}
}

func (g *group) outOf(lacks func(wire.NodeID) bool, now time.Duration) bool {
	sp := &g.node.space
	if !slices.ContainsFunc(g.replica.Voters, lacks) {
		return false
	}
	_, well := g.countVoters(lacks, now)
	return !g.isMajority(well) || slices.ContainsFunc(g.replica.Voters, func(id wire.NodeID) bool { return lacks(id) && sp.tight[id].Needed })
}

// needsNodeAtItsEnd reports whether a voter must apply what is logged, though it is using up what it keeps back.
func (g *group) needsNodeAtItsEnd() bool {
	return slices.ContainsFunc(g.replica.Voters, func(id wire.NodeID) bool { return g.node.space.tight[id].Needed })
}

// lacksRoomFor reports whether some bytes are more than a part of what the group's nodes can spare.
func (g *group) lacksRoomFor(bytes int, part uint64, now time.Duration) bool {
	return g.node.space.cannotLead(bytes, part) || g.votersLackRoomFor(bytes, part, now)
}

// A leader must apply what it logs in any case, and may go down to its floor for that.
func (sp *space) cannotLead(bytes int, part uint64) bool {
	return uint64(bytes)*part > min(sp.free-min(sp.floor(), sp.free), ampleBytes)
}

func (g *group) votersLackRoomFor(bytes int, part uint64, now time.Duration) bool {
	return g.outOf(func(id wire.NodeID) bool {
		said, tight := g.node.space.tight[id]
		return tight && uint64(bytes)*part > said.Bytes
	}, now)
}

// countVoters returns how many have been heard lately, and how many of those have room.
func (g *group) countVoters(lacks func(wire.NodeID) bool, now time.Duration) (heard, well int) {
	return g.node.countHeard(g.replica.Voters, lacks, now)
}

func (n *Node) countHeard(nodes []wire.NodeID, lacks func(wire.NodeID) bool, now time.Duration) (heard, well int) {
	for _, id := range nodes {
		if n.hears(id, now) {
			if heard++; !lacks(id) {
				well++
			}
		}
	}
	return heard, well
}

func (n *Node) hears(id wire.NodeID, now time.Duration) bool {
	return id == n.cfg.ID || now-n.peer(id).heardAt <= silentAfter
}

func (g *group) isMajority(voters int) bool { return voters > len(g.replica.Voters)/2 }
