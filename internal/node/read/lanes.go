package read

import (
	"cmp"
	"crypto/sha256"
	"math"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A lane is one unit of a gate, and runs one read off the loop. No owner has more than half of a gate's lanes.
func (s *Server) newLanes(count int) *admit.Gate {
	// The node's memory bounds how many wait.
	return admit.NewGate(admit.Config{Now: s.host.ElapsedUnderLock, Limit: int64(max(count, 1)), OwnerShare: 0.5, MaxWaiting: math.MaxInt32})
}

func (s *Server) openLanes(cores int, cacheBytes int64) {
	// A small node on a large machine has memory for the replies of fewer lanes.
	replies := max(int(s.replyRoom/usualReplyBytes), 4)
	cores, s.batches = min(cores, replies), s.newLanes(min(replies, diskLanes))
	s.lanes = [...]*admit.Gate{short: s.newLanes(diskLanes), long: s.newLanes(cores - 1 - cores/4), huge: s.newLanes(cores / 4)}
	s.bulky = s.newLanes(int(cacheBytes / bulkyLaneBytes))
	s.waiting, s.renewing = s.newWaitingRoom(s.replyRoom), s.newWaitingRoom(s.replyRoom/2)
}

// Gates yields the state of each, by its name.
func (s *Server) Gates(yield func(string, admit.Stats) bool) {
	_ = yield("disk_reads", s.lanes[short].Stats()) && yield("long_reads", s.lanes[long].Stats()) &&
		yield("costly_reads", s.lanes[huge].Stats()) && yield("large_replies", s.bulky.Stats()) &&
		yield("batch_reads", s.batches.Stats()) && yield("waiting_replies", s.waiting.Stats()) && yield("renewing_replies", s.renewing.Stats())
}

// Tick refuses the reads that have waited until their deadline, and drops the indexes that have not been used lately.
func (s *Server) Tick(now time.Duration) {
	for _, gate := range s.lanes {
		gate.Expire()
	}
	s.bulky.Expire()
	s.shelf.tidy(now)
}

// ErrLate refuses work for which nobody waits any more.
var ErrLate = memory.Errorf(memory.Unavailable, "the call's time ran out while it waited or ran at the node")

// Overloaded returns a gate's refusal for its caller.
func Overloaded(r *admit.Refusal) *memory.Error { return r.Err("a node") }

// IsLate reports whether the caller has given up.
func (req *Request) IsLate(now time.Duration) bool { return req.Deadline != 0 && now >= req.Deadline }

// forWrite is work that a write needs. It is never refused, since the write has been admitted or logged.
func forWrite(owner string) admit.Work {
	name := sha256.Sum256([]byte(owner))
	return admit.Work{Class: admit.Control, Owner: memory.Hash(name[:])}
}

// work returns what the request's reads ask of a gate.
func (s *Server) work(req *Request, gate *admit.Gate) admit.Work {
	if !req.Writes() {
		return s.readWork(req, gate)
	}
	w := forWrite(req.Owner)
	w.Tenant = req.Permit.KeyID()
	return w
}

// readWork may be refused.
func (s *Server) readWork(req *Request, gate *admit.Gate) admit.Work {
	w := forWrite(req.Owner)
	w.Tenant, w.Class = req.Permit.KeyID(), admit.Read
	if gate == s.lanes[huge] || gate == s.bulky {
		w.Class = admit.Bulk
	}
	w.Deadline = min(req.Arrived+longestRead, cmp.Or(req.Deadline, math.MaxInt64))
	return w
}

// inLane calls either run, off the loop and in its turn, or refuse, which work forWrite does without. Run may change its ticket for another.
func (s *Server) inLane(gate *admit.Gate, w admit.Work, run func(*admit.Ticket), refuse func(*memory.Error)) {
	begin := func(ticket admit.Ticket, refusal *admit.Refusal) {
		if refusal != nil {
			refuse(Overloaded(refusal))
			return
		}
		s.host.Go(func() {
			run(&ticket)
			ticket.Leave()
		})
	}
	if ticket, ok := gate.TryEnter(w); ok {
		begin(ticket, nil)
	} else {
		gate.Wait(w, begin)
	}
}

// runIn runs a request's reads in a lane, and with a pace.
func (s *Server) runIn(gate *admit.Gate, req *Request, f func(*pace)) {
	s.inLane(gate, s.work(req, gate), func(lane *admit.Ticket) { f(s.newPace(req, gate, lane)) }, func(err *memory.Error) { req.Node.Refuse(err) })
}

// The reads of a logged write cannot be shed, so the write is refused while such reads wait for
// longer than this: its owner's, or those of a crowd of its tenant's owners.
const (
	batchPatience = 250 * time.Millisecond
	batchCrowd    = 16
)

// ErrNoLane refuses a write whose reads would wait too long for their turn.
var ErrNoLane = memory.Errorf(memory.Overloaded, "the node has too many searches and other long reads waiting; send fewer")

// HasRoomFor reports whether the reads of a request with writes would soon get a lane.
func (s *Server) HasRoomFor(req *Request) bool {
	if req.length = req.likelyLength(); req.length == short {
		return true
	}
	line := s.lanes[long].Line(s.work(req, s.lanes[long]))
	return line.Waited <= batchPatience && (line.TenantWaited <= batchPatience || line.Owners < batchCrowd)
}
