package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/space"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// This file weighs touches and renewals for the rewrite budget of package space.

// A request is refused with the cause a little before it would be too late.
const (
	touchPatience   = wire.DefaultNotAfter - time.Second
	renewalPatience = wire.RenewWithin - time.Second
)

// Borrow implements write.Gate. It has a write wait until the disks have room for what it stores but does not carry.
func (s *shardGroup) Borrow(w *write.Write, now time.Duration) write.Verdict {
	req, refusal, giveUpAt := &w.Request.Request, space.ErrOverBudget, w.Arrived+touchPatience
	w.Uncarried = shard.Uncarried(req)
	if ahead := s.node.writes.Uncarried; w.Uncarried > 0 && ahead > 0 && s.space.LacksRoomFor(ahead, now) {
		refusal, giveUpAt = space.ErrTooLarge, w.Caller.(*request).giveUpAt()
	} else if s.space.AdmitTouches(s.touchedBytes(w), now) {
		return write.Next
	}
	if now >= giveUpAt {
		return write.RefuseIfLeading(refusal)
	}
	s.node.loop.At(now+TickEvery, w.Run)
	return write.Wait
}

// touchedBytes returns about what a write's touches will store. It reads their rows once at most.
func (s *shardGroup) touchedBytes(w *write.Write) int {
	req := w.Caller.(*request)
	bytes := s.state.Rewritten(req.wire())
	if bytes > 0 && !req.weighed && s.space.WeighsAncestors() {
		req.weighed = true
		s.readRows(w.Place, func(rows packed.Reader) { req.ancestorBytes = s.state.TouchedAncestors(rows, req.wire()) })
	}
	return bytes + req.ancestorBytes
}

// renewedBytes is the same for a renewal's next entry.
func (s *shardGroup) renewedBytes(req *request, renewal *shard.Renewal) int {
	bytes := renewal.MostRewritten()
	if renewal.Derived && bytes > 0 && s.replica.Leading() && s.state.MayLookAt(req.Owner) && s.space.WeighsAncestors() {
		s.readRows(s.state.Place(req.Owner), func(rows packed.Reader) { bytes += s.state.RenewedAncestors(rows, renewal) })
	}
	return bytes
}

func (s *shardGroup) readRows(place memory.Hash, read func(packed.Reader)) {
	rows := s.node.store.SnapshotOf(place)
	read(rows)
	s.node.stop(rows.Close())
}
