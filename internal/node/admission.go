package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// wantOfRoom returns why the shard's leader takes no puts in such a write now, or nil. It runs for every put, so it must be quick.
func (s *shardGroup) wantOfRoom(w *write.Write, now time.Duration) *memory.Error {
	if s.outOfSpace(now) {
		return errDisksFull
	}
	if s.outrunsSweeper(now) {
		return errUnswept
	}
	if s.backlogged(now) && (s.node.load.crowded() || !s.mostlyAnothers(w)) {
		return errBacklog
	}
	return nil
}

// mostlyAnothers reports whether one other owner would still hold over half of the queue with
// this write in it. So what is let in beside an owner's backlog can at most double it.
func (s *shardGroup) mostlyAnothers(w *write.Write) bool {
	weight := func(w *write.Write) int { return len(w.Body) + replica.EntryWeight }
	var shares [256]int // owners that share a count only weigh more
	all := weight(w)
	for _, other := range s.writes.Logged() {
		shares[other.Place[len(other.Place)-1]] += weight(other)
		all += weight(other)
	}
	most := slices.Max(shares[:])
	return 2*most > all && shares[w.Place[len(w.Place)-1]] < most
}

// Admit implements write.Gate. It refuses a write with a put that there is no room for.
func (s *shardGroup) Admit(w *write.Write, now time.Duration) write.Verdict {
	if want := s.wantOfRoom(w, now); want != nil && slices.ContainsFunc(w.Ops, func(op wire.Op) bool { return op.Kind == wire.Put }) {
		return write.RefuseIfLeading(want)
	}
	s.node.space.logged += int64(len(w.Body))
	return write.Next
}
