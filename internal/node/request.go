package node

import (
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A request is one attempt at a wire.Request, from its arrival to its answer.
type request struct {
	read.Request
	passage
	body     []byte
	decoder  codec.Coder // of the body; here it needs no allocation
	shard    *shardGroup
	exchange wire.Exchange // until it is held
	reply    func([]byte)  // from then on
	observer Observer
	needs    memory.Version // the first store version that can read it
	waited   time.Duration  // while the present was unsure, before it counted as arrived
	held     bool           // it has room in the node's memory

}

var (
	errLeaseLapsed = memory.Errorf(wire.LeaseLapsed, "the lease has lapsed")
	errNoReplica   = memory.Errorf(wire.Misrouted, "the node has no replica of this shard")
)

// spareRequests were answered where they arrived, so nothing refers to them.
var spareRequests = sync.Pool{New: func() any { return new(request) }}

func (n *Node) handleRequest(from sender, head wire.Head, body []byte, exchange wire.Exchange) {
	req := spareRequests.Get().(*request)
	req.body, req.exchange, req.observer = body, exchange, n.cfg.Observer
	req.Node, req.Arrived, req.Head = req, n.host.Elapsed(), head
	if req.queued = exchange.Waited(); head.Timeout > 0 {
		req.Deadline = max(req.Arrived+head.Timeout-req.queued/2, 1) // that wait may have been half as long
	}
	req.Present = n.clock.Present(req.Arrived)
	if n.route(from, req); req.exchange != nil && cap(req.Ops) <= spareOps {
		ops := req.Ops
		clear(ops)
		*req = request{}
		req.Ops = ops[:0]
		spareRequests.Put(req)
	}
}

// spareOps is the most room for operations that a spare request keeps.
const spareOps = 16

func (n *Node) route(from sender, req *request) {
	if err := from.admit(req, n.cfg.StoreVersion); err != nil {
		req.refuse(err)
		return
	}
	var sign replica.Sign
	var follows bool
	var replaced *memory.Error
	if req.shard = (*n.shards.Load())[req.Shard]; req.shard != nil {
		sign, follows = req.shard.replica.Follows(req.Arrived)
		replaced = req.shard.refusalIfReplaced()
	}
	shed := n.sift(req)
	switch s, doubt := req.shard, n.clock.Doubt(); {
	case n.stopped.Load():
		req.refuse(errStopped)
	case req.Cluster != n.cluster.Load():
		req.refuse(errStranger)
	case req.Lease.ID == 0 || uint64(req.Lease.LastTick) < n.tick.Load():
		// A courtesy, to end stale work early. Safety rests on the shard's fence.
		req.refuse(errLeaseLapsed)
	case req.IsLate(req.Arrived):
		req.refuse(read.ErrLate)
	case s == nil:
		req.refuse(errNoReplica)
	case n.vetting.holdsCalls.Load():
		req.refuse(errVetting)
	case replaced != nil:
		req.refuse(replaced)
	case !s.fenced(n.oldestFloor()):
		s.onLoop(req, func(now time.Duration) { s.takeBelowWindow(req, now) })
	case req.Present == 0:
		req.refuse(n.clock.Refusal())
	case req.Patient && !s.replica.ServesAt(req.Arrived) && n.holdIfIdle(req):
		s.holdForLeader(req)
	case follows:
		s.redirectFollowing(req, sign)
	case n.succession.unlooked.Load():
		req.refuse(errUnlooked)
	case req.Writes() && s.isAheadOf(req):
		req.refuse(errLogAhead(s.Shown().Time(), req.Present))
	case shed != nil:
		req.refuse(shed)
	case req.HasLongFilters():
		s.parseInLane(req, doubt)
	default:
		s.takeParsed(req, req.ParseFilters(s.Shown().StoreFence()), doubt)
	}
}

// parseInLane keeps long filters off the connection, which a gateway's tenants share.
func (s *shardGroup) parseInLane(req *request, doubt time.Duration) {
	n := s.node
	if !n.hold(req) {
		return
	}
	n.reads.ParseInLane(&req.Request, s.Shown().StoreFence(), func(refusal *memory.Error) {
		n.loop.Post(func(time.Duration) {
			if s.destroyed {
				refusal = errNoReplica
			}
			s.takeParsed(req, refusal, doubt)
		})
	})
}

// takeParsed goes on with a request unless the parsing of its filters has ended in a refusal.
func (s *shardGroup) takeParsed(req *request, refusal *memory.Error, doubt time.Duration) {
	switch {
	case refusal != nil:
		req.refuse(refusal)
	case doubt > 0 && (req.Writes() || req.Renews()):
		s.awaitDoubt(req, doubt)
	default:
		s.take(req)
	}
}

// take begins the work on a request that has found its shard.
func (s *shardGroup) take(req *request) {
	switch n := s.node; {
	case req.Erases():
		s.onLoop(req, func(now time.Duration) { s.takeErase(req, now) })
	case req.needs > 1 && !s.fenced(req.needs):
		s.onLoop(req, func(now time.Duration) { s.takeIfFenced(req, now) })
	case req.Writes():
		if n.hold(req) {
			w := s.writes.New(&req.Request, req.body, req)
			if s.replica.ServesAt(req.Arrived) {
				w.LookAhead()
				n.loop.Post(w.Run)
			} else {
				n.loop.Post(func(now time.Duration) { s.runOnceReady(w, now) })
			}
		}
	case req.held: // and so on the loop
		s.serveLater(req)
	default:
		s.read(req)
	}
}

// write begins a request's way through the stages.
func (s *shardGroup) write(req *request, now time.Duration) {
	s.runOnceReady(s.writes.New(&req.Request, req.body, req), now)
}

// Answer implements write.Caller.
func (req *request) Answer(resp *wire.Response) { req.answer(resp) }

func (req *request) wire() *wire.Request { return &req.Request.Request }

// decode leaves a request without operations if they are of a later store version.
func (req *request) decode(binary memory.Version) *memory.Error {
	if len(req.body) > wire.MaxRequestBytes {
		return memory.Errorf(memory.TooLarge, "the request has %d bytes; the limit is %d", len(req.body), wire.MaxRequestBytes)
	}
	req.decoder = codec.Decoder(req.body)
	if req.Code(&req.decoder); req.decoder.Finish() != nil {
		if sender := req.Lease.Versions.Store; sender > binary {
			req.Ops, req.needs = nil, sender
			return nil
		}
		return memory.Errorf(memory.InvalidRequest, "the request is malformed, or has more than %d operations", wire.MaxOps)
	}
	req.needs = req.Needs()
	if req.Validity <= 0 {
		req.Validity = wire.DefaultValidity
	}
	req.Validity = min(req.Validity, wire.MaxValidity)
	return shard.Check(req.wire())
}

// answer is the way of every reply, so that none shows an epoch which could be given out again.
func (req *request) answer(resp *wire.Response) {
	if resp.Err != nil && resp.Err.Code == wire.PastNeeded { // it comes again at once, and must not find its rate used up
		req.Permit.Refund(req.wire(), len(req.body))
	}
	if unshipped := resp.Unshipped; unshipped != 0 {
		resp.Unshipped = 0
		req.lowerEpochs(resp, unshipped-1)
	}
	s := req.shard
	if s == nil || s.evidence.HasShippedEpochs(resp) {
		req.send(resp)
		return
	}
	s.onLoop(req, func(time.Duration) {
		s.evidence.AwaitEpochs(resp, func(shipped bool) {
			if shipped {
				req.send(resp)
			} else {
				req.answerWithoutTarget(resp)
			}
		})
	})
}

func (req *request) answerWithoutTarget(resp *wire.Response) {
	s := req.shard
	gone, hasKey := !s.Shown().Founded(), req.Fingerprint != 0
	switch {
	case gone && (req.Writes() || req.Renews()):
		req.send(wire.Refusal(write.ErrUnknown))
	case gone:
		req.send(wire.Refusal(errNoReplica))
	case req.Writes() && hasKey:
		req.send(wire.Refusal(evidence.ErrEpochOverdue))
	default:
		req.lowerEpochs(resp, s.evidence.LastShipped(resp))
		req.send(resp)
	}
}

func (req *request) lowerEpochs(resp *wire.Response, to uint64) {
	if tell := req.shard.node.cfg.BeforeLowering; tell != nil {
		tell(resp, req.Present)
	}
	evidence.LowerEpochs(req.wire(), resp, to)
}

func (req *request) send(resp *wire.Response) {
	resp.Now, resp.Validity = req.Present, req.validityFromSend(resp.Validity)
	resp.Timed, resp.Waited = req.Timeout > 0, req.queued
	req.dateErases(resp)
	if req.observe(resp.Err); resp.Err == nil || resp.Settled && req.shard != nil {
		req.shard.upkeep.Count(func() memory.Hash { return req.shard.Shown().Place(req.Owner) })
	}
	if req.exchange != nil {
		req.exchange.Respond(resp)
	} else {
		resp.Send(req.reply)
		req.ticket.Leave()
		req.Room.Leave()
		req.shard.node.admission.memory.Release(&req.claim)
	}
}

func (req *request) refuse(err *memory.Error) { req.answer(wire.Refusal(err)) }

// onLoop goes on with a request on the loop.
func (s *shardGroup) onLoop(req *request, f func(now time.Duration)) {
	if s.node.hold(req) {
		s.node.loop.Post(f)
	}
}

// redirect sends a request on to the shard's leader.
func (s *shardGroup) redirect(req *request, now time.Duration) {
	req.answer(&wire.Response{Err: errNotLeader, Leader: s.replica.Leader(now)})
}
