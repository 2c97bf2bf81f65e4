package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/barrier"
	"github.com/lanternway/lethe/internal/kv"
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
	case !req.mayRunLong():
		s.serve(req)
	case s.node.hold(req):
		s.node.host.Go(func() { s.serve(req) })
	}
}

// mayRunLong picks the reads that must not hold up others on their connection.
func (req *request) mayRunLong() bool {
	const shortRecords = 100
	records := 0
	for i := range req.Ops {
		op := &req.Ops[i]
		if op.Kind != wire.Get && (op.Kind != wire.List || op.Filter != nil || op.Offset > 0) {
			return true
		}
		records += max(op.Limit, 1)
	}
	return records > shortRecords || req.overran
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
	s.mu.RLock()
	place, validity := s.grant(req, req.Validity)
	resp, needsTime, hit := s.readCache(req, place)
	var err error
	if hit {
		s.mu.RUnlock()
	} else {
		resp, needsTime, err = s.readStore(req, place)
	}

	switch {
	case err != nil:
		s.node.failRead(req, err, errStopped)
	case needsTime:
		// Hiding an expired row is final only once the log says that it has expired.
		s.onLoop(req, func(now time.Duration) {
			s.advanceTime(req.present, now, func(advanced bool) { s.resume(req, advanced, now) })
		})
	case resp == nil:
		s.read(req) // as a long read
	default:
		if pile := resp.Pile; pile.Revision != 0 {
			s.node.post(func(time.Duration) { s.notePile(pile) })
		}
		resp.Validity = validity
		req.answer(resp)
	}
}

// readCache tries a short read on the cache alone, under the read lock.
func (s *shardGroup) readCache(req *request, place memory.Hash) (resp *wire.Response, needsTime, hit bool) {
	cached := s.cache.Reader(place)
	if cached == nil || req.mayRunLong() {
		return nil, false, false
	}
	resp, needsTime, err := s.state.Read(cached, &req.Request, req.present, nil)
	return resp, needsTime, err == nil && !cached.Missed
}

// readStore takes a snapshot, releases the read lock, and reads. A short read
// leaves what it needed in the cache, or has no response if it proves long.
func (s *shardGroup) readStore(req *request, place memory.Hash) (resp *wire.Response, needsTime bool, err error) {
	n, state := s.node, s.state
	snapshot := n.store.Snapshot()
	recorder := s.cache.Record(snapshot, place)
	s.mu.RUnlock()

	var from kv.Reader = snapshot
	if !req.mayRunLong() {
		from = recorder
		recorder.Prefetch(barrier.RowsAndNames(place))
	}
	resp, needsTime, err = state.Read(from, &req.Request, req.present, func() bool {
		return n.host.Elapsed()-req.arrived > slowScan
	})
	if recorder.Overrun {
		req.overran = true
		return nil, false, snapshot.Close()
	}
	if err = cmp.Or(snapshot.Close(), err); err == nil && !req.mayRunLong() {
		s.mu.Lock()
		s.cache.Fill(recorder)
		s.mu.Unlock()
	}
	return resp, needsTime, err
}

// grant notes a validity for the owners whose records the reply may hold. The
// caller has the state to itself, and reads afterwards.
func (s *shardGroup) grant(req *request, asked time.Duration) (place memory.Hash, granted time.Duration) {
	switch op := &req.Ops[0]; op.Kind {
	case wire.ListOwners:
		return place, s.node.horizon.GrantAll(req.arrived, asked)
	case wire.Locate:
		place = op.Row.Place
	default:
		place = s.state.Place(req.Owner)
	}
	if asked > takingValidity && s.taking[place] > 0 && !req.Writes() {
		asked = takingValidity
	}
	return place, s.node.horizon.Grant(place, req.arrived, asked)
}

// failRead stops the node, from any goroutine, because its disk has failed a read.
func (n *Node) failRead(req *request, err error, refusal *memory.Error) {
	n.post(func(time.Duration) { n.stop(err) })
	req.refuse(refusal)
}
