// Package read serves a node's reads, from their arrival to their reply. This file
// is that whole way. The others hold what it runs on: lanes for reads that take long,
// and what one read leaves for the next.
//
// Four things must hold before a row is touched. Each is a value that only its own
// package can make, and that the next step takes:
//
//	access.Permit       the caller's key allows the request
//	replica.Leadership  this replica led the shard after the request arrived
//	shard.Admission     the shard's fences and range let the request in
//	horizon.Grant       an erase will wait until the reply has lapsed
package read

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/store/horizon"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A Request is one attempt at a wire.Request that has reads.
type Request struct {
	wire.Request
	Permit   access.Permit
	Filters  shard.Filters // see ParseFilters
	Arrived  time.Duration
	Present  memory.Time   // the agreed time at arrival
	Deadline time.Duration // when its caller gives up, or zero
	Node     Node
	Room     admit.Ticket // see Server.Keep

	length length // as far as is known
	turns  int    // in the lanes of huge reads, that it has used up
	held   bool   // it has left the goroutine that it arrived on

	needsSnapshot bool // though most of its kind do without
}

// A Node is what one request needs of the rest of its node.
type Node interface {
	Refuse(*memory.Error)
	// Hold counts a request that will be answered later, or refuses it.
	Hold() bool
	// StepAside reports whether the read may wait for the disk on this goroutine.
	StepAside() bool
	// OnCaller reports whether the read may not even wait for a commit on this goroutine.
	OnCaller() bool
	// AdvanceTime calls then once the shard's logged time has reached the request's
	// present, or sends the request on to another leader.
	AdvanceTime(then func())
	// Finish answers with what was read.
	Finish(*wire.Response)
	// Fail stops the node, whose store is corrupt.
	Fail(error)
}

// A scan that has taken longer than slowScan answers with a ranking, and its
// content is fetched afresh.
const slowScan = wire.MaxValidity / 3

// Serve answers a request without writes. A short one runs on the caller's goroutine,
// and sends no message.
func (s *Shard) Serve(req *Request, leads replica.Leadership) {
	if req.length = s.server.firstLength(req); req.length == short || req.mayBeBrief() {
		s.serve(req, leads, nil)
	} else {
		s.serveLater(req, leads)
	}
}

// ServeLater is Serve for a caller that is on the node's loop.
func (s *Shard) ServeLater(req *Request, leads replica.Leadership) {
	req.length = s.server.firstLength(req)
	s.serveLater(req, leads)
}

func (s *Shard) serveLater(req *Request, leads replica.Leadership) {
	if req.hold() {
		s.server.offLoop(req, func(p *pace) { s.serve(req, leads, p) })
	}
}

func (req *Request) hold() bool {
	req.held = req.Node.Hold()
	return req.held
}

// serve makes one try at a read. A short one has no pace.
func (s *Shard) serve(req *Request, leads replica.Leadership, p *pace) {
	if !req.Node.OnCaller() {
		s.mu.RLock()
	} else if !s.mu.TryRLock() {
		s.serveCold(req, leads, behindCommit)
		return
	}
	admission, refusal := s.state.Admit(&req.Request, req.Permit)
	if refusal != nil {
		s.mu.RUnlock()
		req.Node.Finish(refusal)
		return
	}
	t := try{Request: req, admission: admission.WithFilters(req.Filters), grant: s.grant(req, leads, admission), pace: p}
	var found shard.Found
	var hit bool
	switch {
	case req.length != short && !req.needsSnapshot && req.onlySearchesText():
		if found, hit = s.readIndexed(&t); !hit && p == nil {
			s.serveLater(req, leads)
			return
		} else if !hit {
			req.needsSnapshot = true
			s.serve(req, leads, p)
			return
		}
	case p != nil:
		found = s.readLong(&t)
	case !req.needsSnapshot && !s.mayCrossGap(&t):
		if found, hit = s.readCached(&t); req.needsSnapshot {
			s.serve(req, leads, nil)
			return
		} else if !hit {
			s.serveCold(req, leads, admission.Place())
			return
		}
	case s.server.mayWait(req):
		found = s.readShort(&t)
	default:
		s.mu.RUnlock()
		s.serveCold(req, leads, admission.Place())
		return
	}

	switch resp := found.Response; {
	case found.Corrupt != nil:
		req.Node.Fail(found.Corrupt)
	case found.NeedsTime:
		// Hiding an expired row is final only once the log says that it has expired.
		req.Node.AdvanceTime(func() { s.serveLater(req, leads) })
	case p != nil && p.refusal != nil:
		req.Node.Refuse(p.refusal)
	case resp == nil:
		req.length = min(req.length+1, huge)
		s.serveLater(req, leads)
	case resp.Err == shard.ErrBulky:
		s.serveBulky(req, leads, t.mostBytes)
	default:
		resp.Validity = t.grant.Validity()
		req.Node.Finish(resp)
	}
}

// A try is a read that may look at rows. It is made under the Shard's lock, and its
// rows are taken under the same hold of it.
type try struct {
	*Request
	admission shard.Admission
	grant     horizon.Grant
	pace      *pace
	mostBytes int // of its reply
}

// grant notes a validity for the owners whose records the reply may hold.
func (s *Shard) grant(req *Request, leads replica.Leadership, admission shard.Admission) horizon.Grant {
	h, place, asked := s.Horizon, admission.Place(), req.Validity
	switch req.Ops[0].Kind {
	case wire.ListOwners:
		return h.GrantAll(leads.At(), asked)
	case wire.GetPurge: // its reply holds no record, and must not wait for itself
		return horizon.WithoutRecords(place)
	case wire.Recall: // nor does this one, and its place may be another owner's by now
		return horizon.WithoutRecords(place)
	default:
	}
	if asked > wire.BatchValidity && s.readErases[place] > 0 {
		asked = wire.BatchValidity
	}
	return h.Grant(place, leads.At(), asked)
}

// readLong takes a snapshot, releases the read lock, and reads. A read
// that proves longer than it was taken for has no response.
func (s *Shard) readLong(t *try) shard.Found {
	p, snapshot, hinted := t.pace, s.snapshot(t), s.hint(t)
	returnRewrites := s.lendRewrites(t)
	s.mu.RUnlock()

	began := s.server.host.Elapsed()
	hinted.Reader = p.reader(snapshot)
	admission := t.admission.WithPace(p.spend).WithIndexes(p.lendIndex).SortingEagerly(s.server.SortsEagerly)
	found := admission.Read(s.server.replyBytes(t), hinted, t.Present, s.slow(t))
	found, good := settle(found, p.overrun, snapshot)
	if returnRewrites(good); good {
		s.noteGap(hinted, began)
	}
	return found
}

// readShort is readLong for a short read. What it needed stays in the cache.
func (s *Shard) readShort(t *try) shard.Found {
	snapshot, hinted := s.snapshot(t), s.hint(t)
	s.mu.RUnlock()

	began, scanned := s.server.beginAtDisk(), 0
	hinted.Reader = &countedReader{snapshot, func() bool { scanned++; return scanned <= maxScanned }}
	found := t.admission.Read(s.server.replyBytes(t), hinted, t.Present, s.slow(t))
	s.server.endAtDisk(began, found.Response)
	found, good := settle(found, scanned > maxScanned, snapshot)
	if good {
		s.noteGap(hinted, began)
	}
	return found
}

// snapshot is of the read's owner, if it needs nothing else.
func (s *Shard) snapshot(t *try) packed.Snapshot {
	switch t.Ops[0].Kind {
	case wire.ListOwners, wire.GetPurge, wire.Recall, wire.GetTraces:
		return s.server.store.Snapshot()
	default:
		return s.server.store.SnapshotOf(t.grant.Place())
	}
}

func (s *Shard) slow(t *try) func() bool {
	req := t.Request
	return func() bool { return s.server.isSlow(req) }
}

func (s *Server) isSlow(req *Request) bool { return s.host.Elapsed()-req.Arrived > slowScan }

// settle closes a read's snapshot, and reports whether what it read may be used.
func settle(found shard.Found, overrun bool, snapshot packed.Snapshot) (_ shard.Found, good bool) {
	if overrun {
		return shard.Found{Corrupt: snapshot.Close()}, false
	}
	if err := cmp.Or(snapshot.Close(), found.Corrupt); err != nil {
		return shard.Found{Corrupt: err}, false
	}
	return found, true
}
