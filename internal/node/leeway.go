package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// Touches, renewals, a rollback and a policy's review are rewrites: they add no data, but the old
// rows are garbage until the store gets to them. So a full node lends them a part of what it keeps back. Once
// that is gone it is cramped: leaders log no more, and it frees its garbage. What that does not bring back was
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

var errNoLeeway = memory.Errorf(memory.Unavailable, "the shard's nodes are freeing disk space for touches and renewals; try again shortly")

type rewriteKind uint8

const (
	touches rewriteKind = iota
	largeRenewal
	smallRenewal
	emptyRenewal // stores only its read's id
	rewriteKinds
)

const (
	// smallRenewalBytes covers a dozen records.
	smallRenewalBytes = 96 << 10
	emptyRenewalBytes = 128
)

func renewalOf(bytes int) rewriteKind {
	switch {
	case bytes == 0:
		return emptyRenewal
	case bytes <= smallRenewalBytes:
		return smallRenewal
	}
	return largeRenewal
}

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
			err := n.keys.Purge(nil)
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
	case kind == emptyRenewal && (a.Needed || a.Loans > 0): // no tidying brings that back, but only time
		return a.Leeway / leewayPerTrickle
	case a.Loans == 0:
		return a.Leeway
	case a.Loans == 1 && kind != touches:
		return a.Leeway / leewayPerSlowed
	case a.Loans < freePerLent-1 && kind == smallRenewal:
		return a.Leeway / leewayPerTrickle
	}
	return 0
}

// lacksLeeway reports whether a node has no room for more rewrites.
func (sp *space) lacksLeeway(kind rewriteKind, id wire.NodeID) bool {
	allowed, tight := sp.tight[id]
	return tight && uint64(sp.rewritten[kind])*leewayPerRewritten >= allowed.leewayFor(kind)
}

// lends takes the room for a rewrite, or reports false. It counts the leader as needed, since that must apply what it logs.
func (g *group) lends(kind rewriteKind, bytes int, now time.Duration) bool {
	sp := &g.node.space
	if kind == emptyRenewal {
		bytes = emptyRenewalBytes
	}
	lacks := func(id wire.NodeID) bool { return sp.lacksLeeway(kind, id) }
	if bytes > 0 && (lacks(g.node.cfg.ID) || g.outOf(lacks, now)) {
		return false
	}
	sp.rewritten[kind] += bytes
	return true
}

// A request is refused with the cause a little before it would be too late.
const (
	touchPatience   = wire.DefaultNotAfter - time.Second
	renewalPatience = wire.RenewWithin - time.Second
)

// Borrow implements write.Gate. It has a write wait until the disks have room for what it stores but does not carry.
func (s *shardGroup) Borrow(w *write.Write, now time.Duration) write.Verdict {
	req, refusal, giveUpAt := &w.Request.Request, errNoLeeway, w.Arrived+touchPatience
	w.Uncarried = shard.Uncarried(req)
	if ahead := s.node.writes.Uncarried; w.Uncarried > 0 && ahead > 0 && s.lacksRoomFor(ahead, sparePerLogged, now) {
		refusal, giveUpAt = errTooLargeForDisks, w.Caller.(*request).giveUpAt()
	} else if s.lends(touches, s.touchedBytes(w), now) {
		return write.Next
	}
	if now >= giveUpAt {
		return write.RefuseIfLeading(refusal)
	}
	s.node.loop.At(now+TickEvery, w.Run)
	return write.Wait
}

// A row's ancestors may be many times its value, but to weigh them takes a read on the loop.
// Above this much spare room, the log's gate holds too few rewrites for them to matter.
const weighsAncestorsBelow = ampleBytes / 4

func (g *group) weighsAncestors() bool {
	return slices.ContainsFunc(g.replica.Voters, func(id wire.NodeID) bool {
		said, tight := g.node.space.tight[id]
		return tight && said.Bytes < weighsAncestorsBelow
	})
}

// touchedBytes returns about what a write's touches will store. It reads their rows once at most.
func (s *shardGroup) touchedBytes(w *write.Write) int {
	req := w.Caller.(*request)
	bytes := s.state.Rewritten(req.wire())
	if bytes > 0 && !req.weighed && s.weighsAncestors() {
		req.weighed = true
		s.readRows(w.Place, func(rows packed.Reader) { req.ancestorBytes = s.state.TouchedAncestors(rows, req.wire()) })
	}
	return bytes + req.ancestorBytes
}

// renewedBytes is the same for a renewal's next entry.
func (s *shardGroup) renewedBytes(req *request, renewal *shard.Renewal) int {
	bytes := renewal.MostRewritten()
	if renewal.Derived && bytes > 0 && s.replica.Leading() && s.state.MayLookAt(req.Owner) && s.weighsAncestors() {
		s.readRows(s.state.Place(req.Owner), func(rows packed.Reader) { bytes += s.state.RenewedAncestors(rows, renewal) })
	}
	return bytes
}

func (s *shardGroup) readRows(place memory.Hash, read func(packed.Reader)) {
	rows := s.node.store.SnapshotOf(place)
	read(rows)
	s.node.stop(rows.Close())
}

// AnyIsCramped is for rewrites that can wait, and so should fill no replica's disk.
func (g *group) AnyIsCramped() bool {
	return slices.ContainsFunc(g.replica.Voters, func(id wire.NodeID) bool { return g.node.space.tight[id].Loans > 0 })
}
