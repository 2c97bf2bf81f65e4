package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// wantOfRoom returns why the shard's leader takes no puts in such a write now, or nil. It runs for every put, so it must be quick.
func (s *shardGroup) wantOfRoom(w *write, now time.Duration) *memory.Error {
	if s.outOfSpace(now) {
		return errDisksFull
	}
	if s.outrunsSweeper(now) {
		return errUnswept
	}
	if s.backlogged(now) && (s.node.load.crowded() || !s.logged.mostlyAnothers(w)) {
		return errBacklog
	}
	return nil
}

// mostlyAnothers reports whether one other owner would still hold over half of the queue with
// this write in it. So what is let in beside an owner's backlog can at most double it.
func (l *loggedWrites) mostlyAnothers(w *write) bool {
	all, most := w.queueWeight(), 0
	for _, share := range &l.shares {
		all, most = all+share, max(most, share)
	}
	return 2*most > all && *l.shares.of(w.place) < most
}

func (w *write) queueWeight() int { return len(w.body) + replica.EntryWeight }

// admit refuses a write with a put that there is no room for.
// It comes after screen, so no earlier attempt has applied or waits in this leader's log.
func (w *write) admit(now time.Duration) verdict {
	if want := w.shard.wantOfRoom(w, now); want != nil && slices.ContainsFunc(w.Ops, func(op wire.Op) bool { return op.Kind == wire.Put }) {
		return refuseIfLeading(want)
	}
	w.shard.node.space.logged += int64(len(w.body))
	return next
}
