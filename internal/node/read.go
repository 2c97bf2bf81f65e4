package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/barrier"
	"github.com/lanternway/lethe/internal/kv"
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A scan that has taken longer than slowScan answers with a ranking, and its
// content is fetched afresh.
const slowScan = wire.MaxValidity / 3

var (
	errUnfounded = memory.Errorf(memory.Unavailable, "the shard is still starting")
	errNoLane    = memory.Errorf(memory.Overloaded, "the node has too many searches and other long reads waiting; send fewer")
)

// read answers a request that has no writes. Under a leader lease a short one
// runs on the caller's goroutine and sends no message.
func (s *shardGroup) read(req *request) {
	switch req.length = req.likelyLength(); {
	case !s.replica.ServesAt(req.arrived):
		s.onLoop(req, func(now time.Duration) {
			s.confirm(req.arrived, func(confirmed bool) { s.resume(req, confirmed, now) })
		})
	case req.length == short:
		s.serve(req, nil)
	default:
		s.serveLater(req)
	}
}

func (req *request) likelyLength() length {
	const shortRecords = 100
	records := 0
	for i := range req.Ops {
		op := &req.Ops[i]
		if op.Kind.Writes() {
			continue
		}
		if records += max(op.Limit, 1); records > shortRecords ||
			op.Kind != wire.Get && (op.Kind != wire.List || op.Filter != nil || op.Offset > 0) {
			return long
		}
	}
	return short
}

// resume takes a read off the loop again once what it waited for has happened.
func (s *shardGroup) resume(req *request, ok bool, now time.Duration) {
	if ok {
		s.serveLater(req)
	} else {
		s.redirect(req, now)
	}
}

func (s *shardGroup) serveLater(req *request) {
	if n := s.node; n.backedUp(req, n.host.Elapsed()) {
		req.refuse(errNoLane)
	} else if n.hold(req) {
		n.offLoop(req, func(p *pace) { s.serve(req, p) })
	}
}

// serve answers a read for which this node's leadership has been confirmed. A
// short read has no pace.
func (s *shardGroup) serve(req *request, p *pace) {
	s.mu.RLock()
	if refusal := s.state.AdmitKeys(req.keys); refusal != nil {
		s.mu.RUnlock()
		req.refuse(refusal)
		return
	}
	place, validity := s.grant(req, req.Validity)
	resp, needsTime, hit := s.readCache(req, place)
	var err error
	switch {
	case hit:
		s.mu.RUnlock()
	case !req.held && s.coldness.cold():
		s.mu.RUnlock()
		s.serveCold(req)
		return
	default:
		resp, needsTime, err = s.readStore(req, place, p)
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
		req.length++
		s.serveLater(req)
	case resp.Err == shard.ErrBulky:
		s.serveBulky(req, s.node.replyBytes(req, p))
	default:
		if pile := resp.Pile; pile.Revision != 0 {
			s.node.post(func(time.Duration) { s.notePile(pile) })
		}
		resp.Validity = validity
		switch {
		case resp.Err == nil && req.Renews():
			s.renewRead(req, resp)
		case resp.Err == nil && req.Ops[0].Kind == wire.GetPurge:
			s.onLoop(req, func(now time.Duration) { s.answerReceipt(req, resp, now) })
		default:
			req.answer(resp)
		}
	}
}

// readCache tries a short read on the cache alone, under the read lock.
func (s *shardGroup) readCache(req *request, place memory.Hash) (resp *wire.Response, needsTime, hit bool) {
	cached := s.cache.Reader(place)
	if cached == nil || req.length != short {
		return nil, false, false
	}
	resp, needsTime, err := s.state.ReadUpTo(s.node.replyBytes(req, nil), cached, &req.Request, req.present, nil)
	return resp, needsTime, err == nil && !cached.Missed
}

// readStore takes a snapshot, releases the read lock, and reads. A short read
// leaves what it needed in the cache. One that proves longer than it was taken
// for has no response.
func (s *shardGroup) readStore(req *request, place memory.Hash, p *pace) (resp *wire.Response, needsTime bool, err error) {
	n, state := s.node, s.state
	snapshot := n.snapshotFor(req, place)
	recorder := s.cache.Record(snapshot, place)
	guide := &barrier.Guide{Reader: recorder, Place: place, Known: s.gaps.of(place, req.arrived)}
	keepSketches := s.lendSketches(req, guide)
	s.mu.RUnlock()

	began := n.host.Elapsed()
	if p != nil {
		p.Reader, guide.Reader = snapshot, p
	} else if guide.Known.Width() == 0 {
		recorder.Prefetch(barrier.RowsAndNames(place))
	}
	resp, needsTime, err = state.ReadUpTo(n.replyBytes(req, p), guide, &req.Request, req.present, func() bool {
		return n.host.Elapsed()-req.arrived > slowScan
	})
	if recorder.Overrun || p != nil && p.overrun {
		return nil, false, snapshot.Close()
	}
	if err = cmp.Or(snapshot.Close(), err); err != nil {
		return nil, false, err
	}
	if keepSketches(); foundGap(guide) {
		now := n.host.Elapsed()
		s.mu.Lock()
		s.gaps.note(place, guide.Widest, now-began, now)
		s.mu.Unlock()
	}
	if p == nil {
		s.coldness.note(n.host.Elapsed()-began, resp)
		s.mu.Lock()
		s.cache.Fill(recorder)
		s.mu.Unlock()
	}
	return resp, needsTime, nil
}

// snapshotFor relies on a short read's needing nothing but its owner's keys.
func (n *Node) snapshotFor(req *request, place memory.Hash) kv.Snapshot {
	if req.length == short {
		return n.store.SnapshotOf(kv.Place(place))
	}
	return n.store.Snapshot()
}

// grant notes a validity for the owners whose records the reply may hold. The
// caller has the state to itself, and reads afterwards.
func (s *shardGroup) grant(req *request, asked time.Duration) (place memory.Hash, granted time.Duration) {
	switch op := &req.Ops[0]; op.Kind {
	case wire.ListOwners:
		return place, s.node.horizon.GrantAll(req.arrived, asked)
	case wire.GetPurge: // its reply holds no record, and must not wait for itself
		return op.Row.Place, wire.MaxValidity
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
