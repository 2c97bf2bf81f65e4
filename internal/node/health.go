package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// A node is sick while one of its waits is long, and also sickTimes as long as at most of its peers.
// So where all are slow none is sick, and no shard moves in vain. A sick node gives up its shards.
// It takes them back one at a time, after a probation that grows with each relapse.
//
// A busy node may only have too much to do, and so would any peer that got all its shards. So it is
// judged sooner, and gives up a part at a time for as long as its waits stay long.
const (
	sickTimes = 4

	firstProbation   = 10 * time.Second
	probationGrows   = 4
	longestProbation = 5 * time.Minute
	relapseWithin    = 10 * time.Minute // of a probation's end
	takesBackEvery   = 500 * time.Millisecond

	busyLasts  = time.Second // a wait that is sickTimes as long as a long one
	shedsEvery = time.Second
	shedsParts = 4

	unknown time.Duration = -1
)

var signs = [wire.Signs]struct {
	long     time.Duration
	averaged time.Duration // over about so long
	lasts    time.Duration // before it counts
	of       wire.Resource
}{
	wire.SyncSign:   {100 * time.Millisecond, time.Second, 700 * time.Millisecond, wire.Disk},
	wire.TripSign:   {20 * time.Millisecond, 2 * time.Second, 3 * time.Second, wire.Network},
	wire.HiccupSign: {long: 3 * hiccup, of: wire.Network},
	wire.ApplySign:  {250 * time.Millisecond, time.Second, 5 * time.Second, wire.Disk}, // its reads, or write-back
	wire.LagSign:    {long: replica.NearTime},
}

type health struct {
	waits     wire.Waits
	longSince [wire.Signs]time.Duration // or zero
	sickBy    [wire.Signs]bool
	judgedAt  time.Duration

	dueAt          time.Duration // of the tick whose mail has yet to leave, or zero
	late, lastLate time.Duration // such mail is: on average, and last time

	state           replica.Health
	slow            wire.Resource
	slowUntil       time.Duration
	catchingUpUntil time.Duration
	sickFor         time.Duration // in all, until a relapse would no longer count as one
	probation       time.Duration
	wellAt          time.Duration // when that ends
	backBy          time.Duration // when it leads all its shards again

	busy   bool // when it was last well
	waning bool // only its averages are still long
	shedAt time.Duration
	keeps  int // shards, until the next shedding
	part   int
}

func average(old, sample, step, over time.Duration) time.Duration {
	if old == unknown || sample == unknown || step >= over {
		return sample
	}
	return old + time.Duration(int64(sample-old)*step.Milliseconds()/over.Milliseconds())
}

// judgeHealth runs at each tick.
func (n *Node) judgeHealth(now time.Duration) {
	h := &n.health
	step := min(now-h.judgedAt, calmTickEvery)
	if h.judgedAt = now; h.dueAt == 0 {
		if h.dueAt = min(n.beatAt+TickEvery, now); n.rest.resting {
			h.dueAt = now // it may have put the tick off
		}
	}
	n.noteStall()
	link := n.watchPeers(step, now)
	latest := wire.Waits{
		wire.SyncSign: n.syncWait(now), wire.TripSign: max(link.Latest, h.lastLate), wire.HiccupSign: link.Hiccups,
		wire.ApplySign: n.overdue(true, now), wire.LagSign: n.overdue(false, now),
	}
	// A node that leads nothing sends few heartbeats, but each of its ticks shows as much.
	h.waits[wire.TripSign] = max(link.Trip, h.late)
	lingers := false
	if h.waning = true; h.state <= replica.Recovering {
		h.busy = n.hosting.Mood() == wire.Busy
	}
	for sign := range wire.Signs {
		if sign != wire.TripSign {
			h.waits[sign] = average(h.waits[sign], latest[sign], step, signs[sign].averaged)
		}
		usual := n.usualWait(sign, now)
		worse := usual != unknown && h.waits[sign] >= sickTimes*usual
		if lingers = lingers || worse && h.waits[sign] >= signs[sign].long/2; !worse || h.waits[sign] < signs[sign].long {
			h.longSince[sign], h.sickBy[sign] = 0, false
			continue
		}
		// An average stays high for a while after a stall that is over.
		h.longSince[sign] = cmp.Or(h.longSince[sign], now)
		lasted, still := now-h.longSince[sign], latest[sign] >= signs[sign].long
		choked := sign == wire.TripSign && latest[sign] >= longestTrip/2 // its calls cannot wait
		swamped := (h.busy || choked) && lasted >= busyLasts && min(latest[sign], h.waits[sign]) >= sickTimes*signs[sign].long
		h.sickBy[sign] = h.sickBy[sign] || lasted >= signs[sign].lasts && still || swamped
		h.waning = h.waning && (!h.sickBy[sign] || !still)
	}
	was := h.state
	if lingers && was != replica.Well { // with its shards gone, what ails it shows less
		h.wellAt = now + h.probation
	}
	if h.conclude(now); (h.state > replica.Recovering) != (was > replica.Recovering) {
		n.cfg.Logger.Warn("the node has become slower than its peers, or has recovered", "sick", h.state > replica.Recovering, "slow", h.slowPart(now),
			"sync", h.waits[wire.SyncSign], "heartbeat", h.waits[wire.TripSign], "hiccups", h.waits[wire.HiccupSign], "apply", h.waits[wire.ApplySign], "lag", h.waits[wire.LagSign])
	}
	if h.state > replica.Recovering {
		h.sickFor += step
	} else if now > h.wellAt+relapseWithin {
		h.sickFor = 0
	}
}

// usualWait returns what most of the peers that know do not exceed.
func (n *Node) usualWait(sign wire.Sign, now time.Duration) time.Duration {
	waits := make([]time.Duration, 0, 16)
	for _, id := range n.peers.neighbours {
		if p := &n.peer(id).health; p.fresh(now) && p.said.Waits[sign] >= 0 {
			waits = append(waits, p.said.Waits[sign])
		}
	}
	if len(waits) == 0 {
		return unknown
	}
	slices.Sort(waits)
	return waits[len(waits)/2]
}

func (h *health) conclude(now time.Duration) {
	cause, excess := wire.Signs, 0.0
	for sign := range wire.Signs {
		// Whatever else is slow also makes a node lag.
		if by := float64(h.waits[sign]) / float64(signs[sign].long); h.sickBy[sign] && by > excess && (sign != wire.LagSign || excess == 0) {
			cause, excess = sign, by
		}
	}
	if cause == wire.Signs {
		if h.state = replica.Recovering; now >= h.wellAt {
			h.state = replica.Well
		}
		return
	}
	switch {
	case h.probation == 0 || now > h.wellAt+relapseWithin:
		h.probation = firstProbation
	case h.state == replica.Well:
		h.probation = min(probationGrows*h.probation, longestProbation)
	}
	if h.state, h.wellAt = replica.Overworked, now+h.probation; cause == wire.SyncSign {
		h.state = replica.SlowDisk
	}
	if h.sickBy[wire.LagSign] { // heartbeats queue behind what it lacks, and their average takes time to fall
		h.catchingUpUntil = now + firstProbation
	}
	switch network := signs[cause].of == wire.Network; {
	case network && sickTimes*h.late > h.waits[wire.TripSign]:
		h.slow, h.slowUntil = wire.Processor, now+firstProbation
	case cause == wire.LagSign || network && now < h.catchingUpUntil:
	default:
		h.slow, h.slowUntil = signs[cause].of, now+firstProbation
	}
}

func (h *health) slowPart(now time.Duration) wire.Resource {
	if now >= h.slowUntil {
		return ""
	}
	return h.slow
}

// mailLeft tells a slow processor from a slow network, since both make for long round trips.
func (h *health) mailLeft(now time.Duration) {
	if h.dueAt != 0 {
		h.lastLate, h.dueAt = min(now-h.dueAt, longestTrip), 0
		h.late = average(h.late, h.lastLate, min(replica.BeatEvery+h.lastLate, calmTickEvery), signs[wire.TripSign].averaged)
	}
}

func ownsLead(g *group) bool {
	return g.id != wire.ControlGroup && g.replica.Leading() && g.replica.Preferred == g.replica.Self
}

// shardsToKeep returns how many of its own shards an overworked node leads on. Those of others go at once.
func (n *Node) shardsToKeep(now time.Duration) int {
	h := &n.health
	if h.state != replica.Overworked || !h.busy {
		h.part = 0
		return 0
	}
	if h.part == 0 {
		h.keeps = 0
		for _, g := range n.groups {
			if g.id != wire.ControlGroup && g.replica.Leading() {
				h.keeps++
			}
		}
		h.part = max((h.keeps+shedsParts-1)/shedsParts, 1)
	} else if h.waning || now < h.shedAt+shedsEvery {
		return h.keeps
	}
	h.keeps, h.shedAt = h.keeps-h.part, now
	return h.keeps
}

func (n *Node) tellReplicas(now time.Duration) {
	h := &n.health
	backAt := h.wellAt
	var sturdier func(wire.NodeID) bool
	if h.sickFor > 0 {
		sturdier = func(id wire.NodeID) bool { return 2*n.peer(id).health.said.SickFor < h.sickFor }
	}
	keeps := n.shardsToKeep(now)
	groups := n.groups // in the order in which it takes them back
	if n.sleep.allowed {
		groups = n.sleep.awake
	}
	for _, g := range groups {
		r := g.replica
		if g.id != wire.ControlGroup { // to lead that is no share of the load, and each new leader must hear from all nodes anew
			r.Sturdier = sturdier
		}
		if r.Health, r.Syncing = h.state, n.syncer.SyncingFor(now); h.probation == 0 {
			continue
		}
		if keeps > 0 && ownsLead(g) {
			r.Health, keeps = replica.Recovering, keeps-1
		}
		until := g.shunnedUntil
		if r.Preferred == n.cfg.ID {
			until, backAt = backAt, backAt+takesBackEvery
		} else if h.state == replica.Overworked && r.Leading() {
			g.shunnedUntil = now + longestProbation
		}
		if now < until {
			r.Health = max(r.Health, replica.Recovering)
		}
	}
	if h.probation != 0 && !n.sleep.allowed {
		h.backBy = backAt + replica.SettleFor
	}
}

// speaksPlain reports whether both this node and a peer know the words of store version 5.
func (n *Node) speaksPlain(id wire.NodeID) bool {
	return n.cfg.StoreVersion >= memory.PlainVersion && (id == n.cfg.ID || n.peer(id).binary >= memory.PlainVersion)
}

// overdue returns the longest wait to apply among the shards that the node serves, or among the others.
func (n *Node) overdue(serving bool, now time.Duration) (worst time.Duration) {
	for _, g := range n.sleep.awake {
		if g.id != wire.ControlGroup && g.replica.Ready() == serving {
			worst = max(worst, g.replica.Overdue(now))
		}
	}
	return worst
}

// shardsBehind returns those whose leader could not do without another voter.
func (n *Node) shardsBehind(now time.Duration) (behind []wire.GroupID) {
	for _, g := range n.sleep.awake {
		if g.id != wire.ControlGroup && !g.replica.Ready() && g.replica.Overdue(now) >= replica.NearTime {
			behind = append(behind, g.id)
		}
	}
	slices.Sort(behind)
	return behind
}
