package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A scan that has taken longer than slowScan answers with a ranking, and its
// content is fetched afresh.
const slowScan = wire.MaxValidity / 3

var errUnfounded = memory.Errorf(memory.Unavailable, "the shard is still starting")

// read answers a request that changes nothing. Under a leader lease it runs on
// the caller's goroutine and sends no message.
func (s *shardGroup) read(req *request) {
	switch {
	case !s.replica.ServesAt(req.arrived):
		s.onLoop(req, func(now time.Duration) {
			s.confirm(req.arrived, func(confirmed bool) { s.resume(req, confirmed, now) })
		})
	case !slices.ContainsFunc(req.Ops, mayRunLong):
		s.serve(req)
	case s.node.hold(req):
		s.node.host.Go(func() { s.serve(req) })
	}
}

// mayRunLong picks the reads that must not hold up others on their connection.
func mayRunLong(op wire.Op) bool {
	return op.Kind != wire.Get && (op.Kind != wire.List || op.Filter != nil || op.Limit > 100)
}

// resume takes a read off the loop again once what it waited for has happened.
func (s *shardGroup) resume(req *request, ok bool, now time.Duration) {
	if ok {
		s.node.host.Go(func() { s.serve(req) })
	} else {
		s.redirect(req, now)
	}
}

// serve answers a read for which this node's leadership has been confirmed.
func (s *shardGroup) serve(req *request) {
	n := s.node
	s.mu.RLock()
	state := s.state
	if !state.Founded() {
		s.mu.RUnlock()
		req.refuse(errUnfounded)
		return
	}
	validity := s.grant(req, req.Validity)
	snapshot := n.store.Snapshot()
	s.mu.RUnlock()

	resp, needsTime, corrupt := state.Read(snapshot, &req.Request, req.present, func() bool {
		return n.host.Elapsed()-req.arrived > slowScan
	})
	switch err := cmp.Or(snapshot.Close(), corrupt); {
	case err != nil:
		n.failRead(req, err, errStopped)
	case needsTime:
		// Hiding an expired row is final only once the log says that it has expired.
		s.onLoop(req, func(now time.Duration) {
			s.advanceTime(req.present, now, func(advanced bool) { s.resume(req, advanced, now) })
		})
	default:
		resp.Validity = validity
		req.answer(resp)
	}
}

// grant notes a validity for the owners whose records the reply may hold. The
// caller has the state to itself, and takes its snapshot afterwards.
func (s *shardGroup) grant(req *request, asked time.Duration) time.Duration {
	switch op := &req.Ops[0]; op.Kind {
	case wire.ListOwners:
		return s.node.horizon.GrantAll(req.arrived, asked)
	case wire.Locate:
		return s.node.horizon.Grant(op.Row.Place, req.arrived, asked)
	default:
		return s.node.horizon.Grant(s.state.Place(req.Owner), req.arrived, asked)
	}
}

// failRead stops the node, from any goroutine, because its disk has failed a read.
func (n *Node) failRead(req *request, err error, refusal *memory.Error) {
	n.post(func(time.Duration) { n.stop(err) })
	req.refuse(refusal)
}
