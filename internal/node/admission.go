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

// refusesForRoom reports whether a write has a put that there is no room for, and then answers it.
// It comes after mayNotRun, so no earlier attempt has applied or waits in this leader's log.
func (s *shardGroup) refusesForRoom(w *write, now time.Duration) bool {
	req, want := w.request, s.wantOfRoom(w, now)
	if want == nil || !slices.ContainsFunc(req.Ops, func(op wire.Op) bool { return op.Kind == wire.Put }) {
		s.node.space.logged += int64(len(req.body))
		return false
	}
	s.refuseIfLeading(req, want, now)
	return true
}

// refuseIfLeading is for a refusal that rests on the state. As with a read, a former leader's may be old.
func (s *shardGroup) refuseIfLeading(req *request, refusal *memory.Error, now time.Duration) {
	s.confirm(req.Arrived, func(confirmed bool) {
		if confirmed {
			req.refuse(refusal)
		} else {
			s.redirect(req, now)
		}
	})
}
