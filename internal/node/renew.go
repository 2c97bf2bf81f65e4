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
	n, weight, kept := s.node, renewal.MostRewritten(), renewal.ReplyBytes()
	line := &s.rewrites[renewalOf(weight)]
	switch {
	case renewal.Done():
		done(nil)
		return
	case weight == 0: // it rewrites no row, and so waits for no room
		s.renewNext(req, renewal, nil, now, done)
		return
	case len(line.owners) > 0 && n.waitingReplies > n.replicationBytes():
		done(wire.Refusal(errNoTurnToRenew))
		return
	}
	n.waitingReplies += kept
	line.awaitTurn(s.state.Place(req.Owner), func() int { return weight }, now, renewalPatience, func(t *turn, now time.Duration) {
		switch n.waitingReplies -= kept; {
		case t != nil:
			s.renewNext(req, renewal, t, now, done)
		case s.replica.Leading():
			done(wire.Refusal(errNoTurnToRenew))
		default:
			done(&wire.Response{Err: errNotLeader, Leader: s.replica.Leader(now)})
		}
	})
}

func (s *shardGroup) renewNext(req *request, renewal *shard.Renewal, t *turn, now time.Duration, done func(refusal *wire.Response)) {
	e := renewal.Next()
	next := func(result *applied) {
		switch t.end(); {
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
		t.end()
		done(wire.Refusal(s.node.clock.Refusal()))
	} else if !s.propose(e, now, proposal{done: next}) {
		t.end()
		done(&wire.Response{Err: errNotLeader, Leader: s.replica.Leader(now)})
	}
}
