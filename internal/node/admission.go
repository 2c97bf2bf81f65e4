package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// wantOfRoom returns why the shard's leader takes no puts now, or nil. It runs for every put, so it must be quick.
func (s *shardGroup) wantOfRoom(now time.Duration) *memory.Error {
	if s.outOfSpace(now) {
		return errDisksFull
	}
	if s.outrunsSweeper(now) {
		return errUnswept
	}
	if s.backlogged(now) {
		return errBacklog
	}
	return nil
}

// refusesForRoom reports whether a write has a put that there is no room for, and then answers it.
// It comes after mayNotRun, so no earlier attempt has applied or waits in this leader's log.
func (s *shardGroup) refusesForRoom(req *request, now time.Duration) bool {
	want := s.wantOfRoom(now)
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
