// Package space keeps a node's disk from filling so far that it can no longer free anything.
//
// A store must write before it can free space, and replicas fill together. So a node keeps back what
// erases and purges need, and three rules guard that room:
//
//   - Each node reports what it can spare, and a leader logs only a part of that before it hears again (allowance.go).
//   - Leaders go on while a majority has room, so a node that is down to its reserve refuses entries itself (reserve.go).
//   - Writes that only replace rows go on while the disk is full, within a budget (rewrites.go).
package space

import (
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/node/sched"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// A node that can spare ampleBytes reports nothing, and measures seldom.
	ampleBytes        = 4 << 30
	measureAmpleEvery = time.Second
	warnOfFullEvery   = time.Minute
)

// Config is what a Guard works with.
type Config struct {
	ID     wire.NodeID
	Loop   sched.Loop
	Disk   Disk
	Store  Store
	Logger *slog.Logger
	// SilentAfter is how long a peer's last answer or report counts.
	SilentAfter time.Duration
}

// A Disk is the store of keys. It is called off the loop.
type Disk interface {
	Free() uint64
	Purge(kv.Rest) error
}

// A Store holds the rows.
type Store interface {
	// KeptBack is the room that erases and purges need. It is called off the loop.
	KeptBack() uint64
	SetTight(full bool)
	SetRekeying(rekeying bool)
	// Tidy begins to collect the rows that rewrites have replaced, and Tidying reports whether that goes on.
	Tidy()
	Tidying() bool
}

// A Node is a Guard's node.
type Node interface {
	Replicas() iter.Seq[*Replica]
	// HeardAt is when a peer last answered a heartbeat.
	HeardAt(wire.NodeID) time.Duration
	// IsBehind reports whether a peer has said that it lags in some shard.
	IsBehind(wire.NodeID) bool
	// BytesInHand is the size of the requests that are admitted, and not yet answered.
	BytesInHand() int64
	// MovesRows reports whether a re-key or a rollback is at work in some shard.
	MovesRows() bool
	// NoteOverBudget says after each measurement for how long rewrites have had no room, which is usually zero.
	NoteOverBudget(time.Duration)
	// Stop ends the node if err is not nil.
	Stop(err error)
}

// A Guard is what a node knows of its own disk, and of its peers'. It belongs to the loop.
type Guard struct {
	cfg  Config
	node Node

	free, keptBack uint64
	spare          uint64 // what is free beyond that
	measuring      bool
	measureAt      time.Duration
	warnAt         time.Duration

	logged int64                     // bytes, by this node as a leader
	tight  map[wire.NodeID]allowance // of the nodes that have lately had less than ampleBytes

	settled    uint64 // what was free at the start, or after the last purge
	ration     uint64 // what entries may still take of the room that a lowered reserve has opened
	unmeasured uint64 // what entries may have taken lately, and no measurement shows yet
	needed     bool   // the node is using up what it keeps back, and some group cannot do without it
	sitsOut    int    // of so many shards

	budget    rewriteBudget
	rewritten [rewriteKinds]int // the most that the node has let in as a leader, so lately that no report may show it
}

// NewGuard measures the disk for the first time.
func NewGuard(cfg Config, node Node, now time.Duration) *Guard {
	g := &Guard{cfg: cfg, node: node, tight: map[wire.NodeID]allowance{}, free: cfg.Disk.Free(), keptBack: cfg.Store.KeptBack()}
	g.settle(g.free)
	g.measured(g.free, g.keptBack, now)
	return g
}

// Spare is what is free beyond the needs of erases and purges.
func (g *Guard) Spare() uint64 { return g.spare }

// Full reports whether the node can spare nothing.
func (g *Guard) Full() bool { return g.spare == 0 }

// Ample reports whether the node can spare so much that leaders need not count what they log.
func (g *Guard) Ample() bool { return g.spare >= ampleBytes }

// AtEase reports whether the node takes part in all its shards, and neither it nor any of these peers lacks room.
func (g *Guard) AtEase(peers []wire.NodeID) bool {
	return g.sitsOut == 0 && !slices.ContainsFunc(peers, g.lacks) && !g.lacks(g.cfg.ID)
}

// Tick forgets what is old, and starts a measurement if one is due.
func (g *Guard) Tick(now time.Duration) {
	maps.DeleteFunc(g.tight, func(id wire.NodeID, a allowance) bool { return id != g.cfg.ID && now-a.heardAt > g.cfg.SilentAfter })
	for kind, bytes := range g.rewritten {
		g.rewritten[kind] = bytes * 3 / 4
	}
	g.unmeasured = g.unmeasured * 3 / 4
	if g.measuring || now < g.measureAt {
		return
	}
	g.measuring = true
	g.cfg.Loop.Go(func() {
		free, keptBack := g.cfg.Disk.Free(), g.cfg.Store.KeptBack()
		g.cfg.Loop.Post(func(now time.Duration) { g.measured(free, keptBack, now) })
	})
}

func (g *Guard) measured(free, keptBack uint64, now time.Duration) {
	g.free, g.keptBack, g.spare, g.measuring = free, keptBack, free-min(keptBack, free), false
	g.cfg.Store.SetTight(g.Full())
	g.cfg.Store.SetRekeying(g.node.MovesRows())
	g.reviewBudget(now)
	g.node.NoteOverBudget(now - g.budget.withinAt)
	g.reviewReserve(now)
	g.NoteReport(g.cfg.ID, g.Report(), now)
	if g.Ample() {
		g.measureAt = now + measureAmpleEvery
	}
	for r := range g.node.Replicas() {
		r.noteFilledTogether(now)
	}
	if g.Full() && now >= g.warnAt {
		g.warnAt = now + warnOfFullEvery
		g.cfg.Logger.Warn("the disk is nearly full: re-keys and moves to this node wait, and so do puts where it is needed for a majority; erase records, or make room")
	}
}

// Report is what the node tells its peers, unless its room is ample.
func (g *Guard) Report() *wire.Spare {
	return &wire.Spare{Bytes: g.spare, RewriteBudget: g.rewriteBudget(), BudgetsSpent: g.budgetsSpent(), Needed: g.needed}
}

// countHeard returns how many of some nodes have been heard lately, and how many of those have room.
func (g *Guard) countHeard(nodes []wire.NodeID, lacks func(wire.NodeID) bool, now time.Duration) (heard, roomy int) {
	for _, id := range nodes {
		if !g.hears(id, now) {
			continue
		}
		heard++
		if !lacks(id) {
			roomy++
		}
	}
	return heard, roomy
}

func (g *Guard) hears(id wire.NodeID, now time.Duration) bool {
	return id == g.cfg.ID || now-g.node.HeardAt(id) <= g.cfg.SilentAfter
}

// quorumWithout reports whether the voters that have been heard lately make one, without those that lack something.
func (g *Guard) quorumWithout(roster *wire.Roster, lacks func(wire.NodeID) bool, now time.Duration) bool {
	return roster.HasQuorum(func(id wire.NodeID) bool { return g.hears(id, now) && !lacks(id) })
}
