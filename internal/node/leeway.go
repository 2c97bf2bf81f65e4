package node

import (
	"time"

	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/wire"
)

// A rewrite adds no data, but its old copy is garbage until the store gets to it. So a full node
// lends rewrites a part of what it keeps back. Once that is gone it is cramped: leaders log no
// more, it applies none as a follower, and it frees its garbage. What that does not bring back was
// no garbage, and it then lends a part of the rest. So no lack of space stops rewrites for good.
// Renewals may slowly take as much again, so that other rewrites do not stop them. After that
// small ones trickle. An open snapshot keeps the garbage, and a record may expire while its touch waits.
// So once rewrites have had no room for a while, the node cancels its backup and its slow reads.
const (
	freePerLent = 8
	// Other leaders have heard the same.
	leewayPerRewritten = 4
	leewayPerSlowed    = 16
	leewayPerTrickle   = 256
)

// A loan is what a node has lent of its disk.
type loan struct {
	of       uint64 // the free space before it
	tidying  tidying
	relieved bool          // the node has not been cramped all through that
	roomAt   time.Duration // when it was last not cramped
}

type tidying uint8

const (
	notTidying tidying = iota
	tidyingRows
	tidyingKeys
)

// loansGone is how many times the loan is gone.
func (sp *space) loansGone() uint8 {
	if !sp.full() || sp.free >= sp.loan.of {
		return 0
	}
	return uint8((sp.loan.of - sp.free) / (sp.loan.of/freePerLent + 1))
}

func (sp *space) cramped() bool { return sp.loansGone() > 0 }

// leeway is how much rewrites may take, unless the node is cramped.
func (sp *space) leeway() uint64 {
	return sp.spare + (sp.free-min(sp.spare, sp.free))/freePerLent + 1
}

// reviewLoan follows each measurement.
func (n *Node) reviewLoan(now time.Duration) {
	sp, l := &n.space, &n.space.loan
	if !sp.full() || sp.free > l.of {
		l.of = sp.free
	}
	if !sp.cramped() {
		l.roomAt = now
	}
	n.reads.NeedsRoom.Store(now-l.roomAt >= read.RoomPatience)
	l.relieved = l.relieved || !sp.cramped()
	switch {
	case l.tidying == notTidying && sp.cramped():
		l.tidying, l.relieved = tidyingRows, false
		n.store.Tidy()
	case l.tidying == tidyingRows && !n.store.Tidying():
		l.tidying = tidyingKeys
		n.host.Go(func() {
			err := n.keys.Purge(0)
			free := n.keys.Free()
			n.loop.Post(func(time.Duration) {
				if n.stop(err); !l.relieved {
					l.of = free
				}
				l.tidying, sp.free = notTidying, free
			})
		})
	}
}

func (a allowance) leewayFor(kind rewriteKind) uint64 {
	switch {
	case a.loans == 0:
		return a.leeway
	case a.loans == 1 && kind != otherRewrite:
		return a.leeway / leewayPerSlowed
	case a.loans < freePerLent-1 && kind == smallRenewal:
		return a.leeway / leewayPerTrickle
	}
	return 0
}

// lacksLeeway reports whether a node has no room for more rewrites.
func (sp *space) lacksLeeway(kind rewriteKind, id wire.NodeID) bool {
	allowed, tight := sp.tight[id]
	return tight && uint64(sp.rewriting[kind]+sp.rewritten[kind])*leewayPerRewritten >= allowed.leewayFor(kind)
}

// outOfLeeway counts the leader as needed, since it must apply what it logs.
func (g *group) outOfLeeway(kind rewriteKind, now time.Duration) bool {
	lacks := func(id wire.NodeID) bool { return g.node.space.lacksLeeway(kind, id) }
	return lacks(g.node.cfg.ID) || g.outOf(lacks, now)
}

func (s *shardGroup) reviewWaits(now time.Duration) bool {
	return s.state.Reviewing() && s.outOfLeeway(otherRewrite, now)
}

// defersRewrite reports whether a follower leaves an entry until it has freed its garbage. One that its
// group needs stops no commits, for as long as leaders let renewals trickle. It applies what it has room for,
// and otherwise acknowledges without applying: its leader logs little but erases meanwhile.
func (s *shardGroup) defersRewrite(e *wire.Entry) bool {
	sp := &s.node.space
	defers := !s.replica.Ready() && sp.cramped() &&
		(e.Kind == wire.RenewEntry || e.Kind == wire.MigrateEntry || e.Kind == wire.SweepEntry && s.state.Reviewing() || touchWeight(e) > 0)
	if !defers || !s.replica.Withholds() || sp.loansGone() >= freePerLent-1 || s.node.host.Elapsed() >= sp.neededTil {
		return defers
	}
	if e.Kind == wire.RenewEntry || sp.loansGone() == 1 { // it may have put off any number of large touches
		return false
	}
	s.replica.Relent()
	return true
}
