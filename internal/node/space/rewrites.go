package space

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Touches, renewals, a rollback and a policy's review are rewrites. They add no data, but their old rows take
// space until they are collected. A full node must still accept them, or live records would expire. So they may
// use an eighth of its remaining free space. When that budget is spent, they wait for a collection, and then get
// an eighth of what is free by then. So no lack of space stops rewrites for good.
//
// Renewals may slowly take a second budget, so that other rewrites do not stop them. After that, small ones trickle.
const (
	freePerBudget = 8
	// Other leaders have heard of the same budget.
	budgetPerRewritten = 4
	budgetPerSlowed    = 16
	budgetPerTrickle   = 256

	// smallRenewalBytes covers a dozen records.
	smallRenewalBytes = 96 << 10
	emptyRenewalBytes = 128

	// A row's ancestors may be many times its value, but to weigh them takes a read on the loop.
	// Above this much spare room, the log's gate holds too few rewrites for them to matter.
	weighsAncestorsBelow = ampleBytes / 4
)

// ErrOverBudget refuses a rewrite that can wait no longer.
var ErrOverBudget = memory.Errorf(memory.Unavailable, "the shard's nodes are freeing disk space for touches and renewals; try again shortly")

type rewriteKind uint8

const (
	touches rewriteKind = iota
	largeRenewal
	smallRenewal
	emptyRenewal // stores only its read's id
	rewriteKinds
)

// A rewriteBudget is what rewrites have taken of the node's own disk.
type rewriteBudget struct {
	freeAtStart uint64
	withinAt    time.Duration // when it was last not spent
	collecting  collection
	recovered   bool // it has not been spent all through that collection
}

// A collection frees the old rows, and then the files that held them.
type collection uint8

const (
	notCollecting collection = iota
	collectingRows
	collectingKeys
)

// rewriteBudget is how much rewrites may take, unless the node is over its budget.
func (g *Guard) rewriteBudget() uint64 {
	return g.spare + (g.free-min(g.spare, g.free))/freePerBudget + 1
}

// budgetsSpent is how many times the budget has been used up.
func (g *Guard) budgetsSpent() uint8 {
	atStart := g.budget.freeAtStart
	if !g.Full() || g.free >= atStart {
		return 0
	}
	return uint8((atStart - g.free) / (atStart/freePerBudget + 1))
}

// OverBudget reports whether rewrites wait for this node to collect its garbage.
func (g *Guard) OverBudget() bool { return g.budgetsSpent() > 0 }

// reviewBudget follows each measurement.
func (g *Guard) reviewBudget(now time.Duration) {
	b := &g.budget
	if !g.Full() || g.free > b.freeAtStart {
		b.freeAtStart = g.free
	}
	if !g.OverBudget() {
		b.withinAt, b.recovered = now, true
	}
	switch {
	case b.collecting == notCollecting && g.OverBudget():
		b.collecting, b.recovered = collectingRows, false
		g.cfg.Store.Tidy()
	case b.collecting == collectingRows && !g.cfg.Store.Tidying():
		b.collecting = collectingKeys
		g.cfg.Loop.Go(func() {
			err := g.cfg.Disk.Purge(nil)
			free := g.cfg.Disk.Free()
			g.cfg.Loop.Post(func(time.Duration) { g.collected(free, err) })
		})
	}
}

// collected begins a new budget, since what has not come back was no garbage.
func (g *Guard) collected(free uint64, err error) {
	g.node.Stop(err)
	if !g.budget.recovered {
		g.budget.freeAtStart = free
	}
	g.budget.collecting, g.free = notCollecting, free
}

func (a allowance) budgetFor(kind rewriteKind) uint64 {
	switch {
	case kind == emptyRenewal && (a.Needed || a.BudgetsSpent > 0): // no collection brings that back, but only time
		return a.RewriteBudget / budgetPerTrickle
	case a.BudgetsSpent == 0:
		return a.RewriteBudget
	case a.BudgetsSpent == 1 && kind != touches:
		return a.RewriteBudget / budgetPerSlowed
	case a.BudgetsSpent < freePerBudget-1 && kind == smallRenewal:
		return a.RewriteBudget / budgetPerTrickle
	}
	return 0
}

// AdmitTouches takes the room for touches that will store so many bytes, or reports false.
func (r *Replica) AdmitTouches(bytes int, now time.Duration) bool {
	return r.admitRewrite(touches, bytes, now)
}

// AdmitRenewal is the same for a renewal's next entry.
func (r *Replica) AdmitRenewal(bytes int, now time.Duration) bool {
	switch {
	case bytes == 0:
		return r.admitRewrite(emptyRenewal, emptyRenewalBytes, now)
	case bytes <= smallRenewalBytes:
		return r.admitRewrite(smallRenewal, bytes, now)
	}
	return r.admitRewrite(largeRenewal, bytes, now)
}

// admitRewrite counts the leader as needed, since that must apply what it logs.
func (r *Replica) admitRewrite(kind rewriteKind, bytes int, now time.Duration) bool {
	g := r.guard
	lacks := func(id wire.NodeID) bool {
		allowed, tight := g.tight[id]
		return tight && uint64(g.rewritten[kind])*budgetPerRewritten >= allowed.budgetFor(kind)
	}
	if bytes > 0 && (lacks(g.cfg.ID) || r.outOf(lacks, now)) {
		return false
	}
	g.rewritten[kind] += bytes
	return true
}

// WeighsAncestors reports whether room is so short that a rewrite's size must include its rows' ancestors.
func (r *Replica) WeighsAncestors() bool {
	return slices.ContainsFunc(r.group.Roster().Voters, func(id wire.NodeID) bool {
		said, tight := r.guard.tight[id]
		return tight && said.Bytes < weighsAncestorsBelow
	})
}

// AnyOverBudget is for rewrites that can wait, and so should fill no replica's disk.
func (r *Replica) AnyOverBudget() bool {
	return slices.ContainsFunc(r.group.Roster().Voters, func(id wire.NodeID) bool { return r.guard.tight[id].BudgetsSpent > 0 })
}
