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

// renewReads renews what the reads of an applied batch have found, and answers it.
// Its writes stand whatever happens here, so a failure leaves its outcome open.
func (w *write) renewReads(confirmAt, now time.Duration, resp *wire.Response) {
	if w.Fingerprint != 0 && w.Present > w.NotAfter {
		// A late repeat gets its first result, but may be a copy that was held up, and so changes nothing.
		w.answerAt(confirmAt, resp)
		return
	}
	renewal := shard.NewRenewal(w.wire(), resp).RememberedBy(w.shard.state, w.Present)
	w.shard.renew(w.request, renewal, now, func(refusal *wire.Response) {
		if refusal != nil {
			w.answer(wire.Refusal(errUnknown))
		} else {
			w.answerAt(confirmAt, renewal.Response())
		}
	})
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
