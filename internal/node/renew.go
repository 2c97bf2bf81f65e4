package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/gates"
	"github.com/lanternway/lethe/internal/node/space"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// renewRead answers a read once the records of its reply are renewed. It reads
// again if one of them has expired first.
func (s *shardGroup) renewRead(req *request, resp *wire.Response) {
	if !s.node.hold(req) || !s.node.reads.Keep(&req.Request, resp, func() { s.onLoop(req, func(time.Duration) { s.serveLater(req) }) }) {
		return
	}
	renewal := shard.NewRenewal(req.wire(), resp).RememberedBy(s.reads.State(), req.Present)
	s.onLoop(req, func(now time.Duration) {
		s.largeReads.Join(renewal)
		s.renew(req, renewal, now, func(refusal *wire.Response) {
			switch {
			case refusal != nil:
				req.answer(refusal)
			case renewal.Outrun:
				s.serveLater(req)
			case len(renewal.Missed) > 0:
				s.answerIfNoneExpired(req, renewal, resp.Place)
			default:
				req.answer(renewal.Response())
			}
		})
	})
}

// answerIfNoneExpired spares a read beside a busy writer of its records from beginning again and again.
func (s *shardGroup) answerIfNoneExpired(req *request, renewal *shard.Renewal, place memory.Hash) {
	state, snapshot := s.reads.View(place)
	s.node.loop.Go(func() {
		neededNone, corrupt := renewal.NeededNone(state, snapshot)
		if err := cmp.Or(snapshot.Close(), corrupt); err != nil {
			req.Fail(err)
			return
		}
		s.onLoop(req, func(now time.Duration) {
			if !neededNone {
				s.serveLater(req)
				return
			}
			renewal.Conclude()
			s.renew(req, renewal, now, func(refusal *wire.Response) { req.answer(cmp.Or(refusal, renewal.Response())) })
		})
	})
}

// Renew implements write.Caller.
func (req *request) Renew(renewal *shard.Renewal, now time.Duration, done func(refusal *wire.Response)) {
	req.shard.renew(req, renewal, now, done)
}

// renew logs a renewal's entries one at a time. It calls done on the loop, with nil
// if all have applied.
func (s *shardGroup) renew(req *request, renewal *shard.Renewal, now time.Duration, done func(refusal *wire.Response)) {
	n := s.node
	switch bytes := s.renewedBytes(req, renewal); {
	case renewal.Done():
		done(nil)
	case !s.replica.Leading():
		done(&wire.Response{Err: errNotLeader, Leader: s.replica.Leader(now)})
	case s.space.AdmitRenewal(bytes, now):
		s.admitRenewal(req, renewal, bytes, now, done)
	case now >= req.Arrived+renewalPatience || n.waitingReplies > n.replicationBytes():
		done(wire.Refusal(space.ErrOverBudget))
	default:
		n.waitingReplies += renewal.ReplyBytes()
		n.loop.At(now+TickEvery, func(now time.Duration) {
			n.waitingReplies -= renewal.ReplyBytes()
			s.renew(req, renewal, now, done)
		})
	}
}

// Clients soon give up on a read that is overloaded, and its records might expire.
var errLogTooBusy = memory.Errorf(memory.Unavailable, "the shard's log has no room for this renewal; try again shortly")

// admitRenewal charges the next entry in full at the log's gate, but never makes it wait with bulk work.
func (s *shardGroup) admitRenewal(req *request, renewal *shard.Renewal, bytes int, now time.Duration, done func(refusal *wire.Response)) {
	gate, work := s.gate.Gate(admit.Write), admit.Work{
		Class: admit.Write, Tenant: req.claim.Tenant, Owner: s.state.Place(req.Owner),
		Cost: gates.Cost(admit.Bulk, 1, bytes), Deadline: now + renewalPatience,
	}
	if ticket, entered := gate.TryEnter(work); entered {
		s.renewNext(req, renewal, &ticket, now, done)
		return
	}
	gate.Wait(work, func(ticket admit.Ticket, refusal *admit.Refusal) {
		s.node.loop.Post(func(now time.Duration) {
			if refusal != nil {
				done(wire.Refusal(errLogTooBusy))
			} else {
				s.renewNext(req, renewal, &ticket, now, done)
			}
		})
	})
}

func (s *shardGroup) renewNext(req *request, renewal *shard.Renewal, ticket *admit.Ticket, now time.Duration, done func(refusal *wire.Response)) {
	e := renewal.Next()
	next := func(result *applied) {
		switch ticket.Leave(); {
		case result == nil:
			done(wire.Refusal(errNotLeader))
		case result.Response.Err != nil:
			done(result.Response)
		default:
			renewal.Applied(result.Response.Results, s.state.Time())
			s.node.loop.Post(func(now time.Duration) { s.renew(req, renewal, now, done) })
		}
	}
	if e.Time, e.Keys = s.node.clock.Present(now), req.Permit.Keys(); e.Time == 0 {
		ticket.Leave()
		done(wire.Refusal(s.node.clock.Refusal()))
	} else if !s.propose(e, now, proposal{done: next}) {
		ticket.Leave()
		done(&wire.Response{Err: errNotLeader, Leader: s.replica.Leader(now)})
	}
}
