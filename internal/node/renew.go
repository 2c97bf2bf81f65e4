package node

import (
	"time"

	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// renewRead answers a read once the records of its reply are renewed. It reads
// again if one of them has expired first.
func (s *shardGroup) renewRead(req *request, resp *wire.Response) {
	renewal := shard.NewRenewal(req.wire(), resp).RememberedBy(s.reads.State(), req.Present)
	s.onLoop(req, func(now time.Duration) {
		s.renew(req, renewal, now, func(refusal *wire.Response) {
			switch {
			case refusal != nil:
				req.answer(refusal)
			case renewal.Outrun:
				s.serveLater(req)
			default:
				req.answer(renewal.Response())
			}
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
	switch bytes := renewal.MostRewritten(); {
	case renewal.Done():
		done(nil)
	case !s.replica.Leading() || s.lends(renewalOf(bytes), bytes, now):
		s.renewNext(req, renewal, now, done)
	case now >= req.Arrived+renewalPatience || n.space.waitingReplies > n.replicationBytes():
		done(wire.Refusal(errNoLeeway))
	default:
		n.space.waitingReplies += renewal.ReplyBytes()
		n.loop.At(now+TickEvery, func(now time.Duration) {
			n.space.waitingReplies -= renewal.ReplyBytes()
			s.renew(req, renewal, now, done)
		})
	}
}

func (s *shardGroup) renewNext(req *request, renewal *shard.Renewal, now time.Duration, done func(refusal *wire.Response)) {
	e := renewal.Next()
	next := func(result *applied) {
		switch {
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
		done(wire.Refusal(s.node.clock.Refusal()))
	} else if !s.propose(e, now, proposal{done: next}) {
		done(&wire.Response{Err: errNotLeader, Leader: s.replica.Leader(now)})
	}
}
