package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// A call that comes during an election is held until that is over, so that its caller need not poll.

// A call is let go releaseAhead before its caller gives up, who would otherwise not know that it did nothing.
const releaseAhead = 2 * replica.BeatEvery

type heldCall struct {
	until   time.Duration
	isOver  func(now time.Duration) bool
	release func(now time.Duration)
}

// holdUntil returns the sooner of a time and the last at which a call may be let go.
func holdUntil(until, deadline time.Duration) time.Duration {
	if deadline != 0 {
		return min(until, deadline-releaseAhead)
	}
	return until
}

func (g *group) releaseCalls(now time.Duration) {
	if len(g.heldCalls) == 0 {
		return
	}
	var over []heldCall
	g.heldCalls = slices.DeleteFunc(g.heldCalls, func(call heldCall) bool {
		goes := now >= call.until || g.destroyed || call.isOver(now)
		if goes {
			over = append(over, call)
		}
		return goes
	})
	for _, call := range over {
		call.release(now)
	}
}

// redirectFollowing answers a request to a follower, off the loop unless the leader seems gone.
func (s *shardGroup) redirectFollowing(req *request, sign replica.Sign) {
	until := holdUntil(sign.ElectsUntil, req.Deadline)
	if until <= req.Arrived || !s.node.holdIfIdle(req) {
		req.redirectBy(sign)
		return
	}
	s.redirectOnce(req, until, func(now time.Duration) bool { return now >= s.sign(now).ElectsUntil })
}

// holdForLeader answers a patient request, which has its room, when there is a leader to name.
func (s *shardGroup) holdForLeader(req *request) {
	s.redirectOnce(req, holdUntil(req.Arrived+wire.PatientHold, req.Deadline), func(now time.Duration) bool {
		sign := s.sign(now)
		return sign.Leader != 0 && now >= sign.ElectsUntil
	})
}

func (s *shardGroup) redirectOnce(req *request, until time.Duration, isOver func(now time.Duration) bool) {
	s.node.loop.Post(func(time.Duration) {
		if s.destroyed {
			req.refuse(errNoReplica)
			return
		}
		s.heldCalls = append(s.heldCalls, heldCall{
			until:  until,
			isOver: isOver,
			// It names even this node, and serves nothing itself, since a read's validity has mostly passed by now.
			release: func(now time.Duration) { req.redirectBy(s.sign(now)) },
		})
		s.touch()
	})
}

func (g *group) sign(now time.Duration) replica.Sign {
	if sign, follows := g.replica.Follows(now); follows {
		return sign
	}
	return replica.Sign{Leader: g.replica.Leader(now)}
}

func (req *request) redirectBy(sign replica.Sign) {
	refusal := &memory.Error{Code: wire.NotLeader, Message: errNotLeader.Message, RetryAfter: sign.Promised}
	req.answer(&wire.Response{Err: refusal, Leader: sign.Leader})
}

// runOnceReady has a write wait for a new leader's first entry, before which it would be refused.
func (s *shardGroup) runOnceReady(w *write.Write, now time.Duration) {
	_, since := s.replica.Tenure()
	until := holdUntil(since+replica.ElectionTakes, w.Deadline)
	isOver := func(time.Duration) bool { return s.replica.Ready() || !s.replica.Leading() }
	if now >= until || isOver(now) {
		w.Run(now)
		return
	}
	s.heldCalls = append(s.heldCalls, heldCall{until, isOver, w.Run})
}

// takeErase lets the replies go first that wait for the owner's earlier erases to reach a slow backup target.
func (s *shardGroup) takeErase(req *request, now time.Duration) {
	take := func(now time.Duration) { s.takeIfFenced(req, now) }
	if !s.evidence.HoldsReplies() || !s.state.Founded() {
		take(now)
		return
	}
	place, until := s.state.Place(req.Owner), holdUntil(now+evidence.LongestEraseDelay, req.Deadline)
	isOver := func(now time.Duration) bool { return !s.evidence.DelaysErases(place, now) }
	if isOver(now) || now >= until {
		take(now)
		return
	}
	s.heldCalls = append(s.heldCalls, heldCall{until, isOver, take})
	s.touch()
}
