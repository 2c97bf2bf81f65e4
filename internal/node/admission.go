package node

import (
	"cmp"
	"time"
	"unsafe"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/gates"
	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/wire"
)

// A request is sifted where it arrives. If it is not answered there, it takes room in the node's
// memory. It then waits for a lane, in package read, or for its log.

// admission is safe for concurrent use, but for its logs.
type admission struct {
	sieve     admit.Sieve
	memory    *admit.Quota
	leastCost int64 // of anything in memory
	statuses  *admit.Gate
	logs      *gates.Logs
}

const (
	// decodedOpBytes is what each operation of a request takes in memory, besides its part of the body.
	decodedOpBytes = int(unsafe.Sizeof(wire.Op{}))
	// The loop copies even a shared answer for each call for the status.
	maxStatusCalls, keysStatusCalls = 16 << 10, 64.0
)

var errTooManyStatuses = memory.Errorf(memory.Overloaded, "this key has %v calls for the status under way; ask less often", keysStatusCalls)

// openGates sizes them for the node's caches. A request takes over 2 KiB however small it is,
// and a write in the log several times its own size.
func (n *Node) openGates() {
	a, bytes := &n.admission, max(n.cfg.CacheBytes*3/8, 6<<20)
	a.memory, a.leastCost = admit.NewQuota(bytes, 8), bytes/min(max(n.cfg.CacheBytes/(4<<10), 2<<10), 16<<10)
	a.statuses = admit.NewGate(admit.Config{Now: n.host.ElapsedUnderLock, Limit: maxStatusCalls, TenantShare: keysStatusCalls / maxStatusCalls})
	a.logs = gates.NewLogs(n.host.ElapsedUnderLock)
}

func (n *Node) tickGates(now time.Duration) {
	var trip time.Duration
	for _, id := range n.peers.neighbours {
		trip = max(trip, n.health.Peer(id).QuickestTrip())
	}
	n.admission.logs.Tick(2*max(n.syncWait(now), 0)+trip, n.pacer.Spare())
	n.reads.Tick(now)
	for _, g := range n.sleep.awake {
		var oldest time.Duration
		if len(g.proposals) > 0 {
			oldest = now - g.proposals[0].at
		}
		if s, ok := g.machine.(*shardGroup); ok && s.gate.Tick(oldest) {
			for _, w := range s.writes.Logged() {
				w.Caller.(*request).ticket.Leave()
			}
		}
	}
}

// Gates yields the state of each, by its name. It is safe for concurrent use.
func (n *Node) Gates(yield func(string, admit.Stats) bool) {
	if a := &n.admission; yield("memory", a.memory.Stats()) && yield("log", a.logs.Small.Stats()) && yield("bulk_log", a.logs.Bulk.Stats()) {
		n.reads.Gates(yield)
	}
}

// A passage is a request's way through the gates.
type passage struct {
	queued time.Duration // in its socket, and for the loop
	claim  admit.Claim   // of memory, once it is held
	paced  bool

	weighed       bool // the ancestors of the rows that it touches
	ancestorBytes int

	gate     *admit.Gate // of the log
	ticket   admit.Ticket
	shed     *admit.Refusal
	loggedAt time.Duration
}

// sift refuses a request that has waited too long in its socket.
func (n *Node) sift(req *request) *memory.Error {
	if req.queued > admit.NoticedWait {
		n.delays.noticed.Add(1)
	}
	if req.queued <= admit.ToleratedWait {
		return nil
	}
	class := gates.Classify(req.Ops, len(req.body))
	if class != admit.Bulk {
		n.delays.count.Add(1)
	}
	if class == admit.Read || class == admit.Write {
		return refusalOf(n.admission.sieve.Sift(req.Permit.KeyID(), req.Owner, req.queued, req.Timeout, req.Arrived))
	}
	return nil
}

func refusalOf(r *admit.Refusal) *memory.Error {
	if r == nil {
		return nil
	}
	return read.Overloaded(r)
}

// hold takes room for a request that will be answered later, or refuses it.
func (n *Node) hold(req *request) bool {
	if req.held || n.holdIfIdle(req) {
		return true
	}
	if refusal := refusalOf(n.admission.memory.Take(&req.claim)); refusal != nil {
		req.refuse(refusal)
		return false
	}
	req.answerLater()
	return true
}

// holdIfIdle takes only room that nobody needs, and refuses nothing.
func (n *Node) holdIfIdle(req *request) bool {
	a, size := &n.admission, int64(len(req.body)+len(req.Ops)*decodedOpBytes+wire.CountItems(req.Ops, req.Guard)*wire.ItemBytes)
	req.claim = admit.Claim{Class: gates.Classify(req.Ops, len(req.body)), Shard: req.Shard, Tenant: req.Permit.KeyID(), Owner: req.Owner, Cost: max(size, a.leastCost)}
	if !a.memory.TakeIdle(&req.claim) {
		return false
	}
	req.answerLater()
	return true
}

func (req *request) answerLater() {
	req.reply, req.exchange, req.held = req.exchange.Later(), nil, true
}

func (a *admission) take(c *admit.Claim) *memory.Error {
	if a.memory.TakeIdle(c) {
		return nil
	}
	return refusalOf(a.memory.Take(c))
}

// holdCall is hold for a call that is JSON. It returns what to call after the reply.
func (n *Node) holdCall(from sender, call any, size int) (release func(), _ *memory.Error) {
	a, claim := &n.admission, &admit.Claim{Class: admit.Control, Tenant: from.Actor().Key, Cost: 1}
	if c, ok := call.(*wire.Call); ok && c.Verb == wire.GetStatus && int64(size) <= a.leastCost {
		if ticket, ok := a.statuses.TryEnter(admit.Work{Class: admit.Bulk, Tenant: claim.Tenant}); ok {
			return ticket.Leave, nil
		}
		return nil, errTooManyStatuses
	}
	claim.Cost = max(int64(size), a.leastCost)
	if claim.Cost > a.leastCost { // so that they keep no lease from being renewed
		claim.Class = admit.Bulk
	}
	return func() { a.memory.Release(claim) }, a.take(claim)
}

// Pace implements write.Gate. It has a bulk write wait for a laggard, once, unless that could get others refused.
func (s *shardGroup) Pace(w *write.Write, now time.Duration) write.Verdict {
	n, req := s.node, w.Caller.(*request)
	if req.paced {
		return write.Next
	}
	inSocket := req.queued
	req.paced, req.queued = true, inSocket+max(now-req.Arrived, 0)
	if req.claim.Class != admit.Bulk && inSocket <= admit.ToleratedWait && req.queued > admit.ToleratedWait {
		n.delays.count.Add(1)
	}
	if room := n.admission.memory.Stats(); !wire.Bulk(w.Ops) || room.Held > room.Limit/3 {
		return write.Next
	}
	if delay := min(n.pacer.Drag(now, s.replica.Voters...), (req.giveUpAt()-now)/4); delay > 0 {
		n.loop.At(now+delay, w.Run)
		return write.Wait
	}
	return write.Next
}

// giveUpAt is when a write waits no longer. It is then refused with the cause, a little before it would be too late.
func (req *request) giveUpAt() time.Duration {
	at := req.Arrived + min(req.NotAfter.Sub(req.Present), wire.DefaultNotAfter)*9/10
	return min(at, cmp.Or(req.Deadline, at))
}

// Admit implements write.Gate. Whatever its gate decides, a write that has waited passes all stages again,
// since another attempt may have been logged meanwhile.
func (s *shardGroup) Admit(w *write.Write, now time.Duration) write.Verdict {
	req := w.Caller.(*request)
	switch noRoom := s.checkSpace(w, now); {
	case req.shed != nil:
		return write.RefuseIfLeading(refusalOf(req.shed))
	case req.IsLate(now):
		return write.RefuseIfLeading(read.ErrLate)
	case noRoom != nil:
		return write.RefuseIfLeading(noRoom)
	case !s.enterLog(w, req):
		return write.Wait
	}
	req.loggedAt = now
	s.node.space.NoteLogged(len(w.Body))
	return write.Next
}

func (s *shardGroup) enterLog(w *write.Write, req *request) (entered bool) {
	class := req.claim.Class
	gate := s.gate.Gate(class)
	if req.gate == gate {
		return true
	}
	req.ticket.Leave()
	bytes := len(w.Body) + s.touchedBytes(w)
	if class == admit.Bulk { // a single put seldom inherits much, and would keep many others waiting
		bytes += w.Uncarried
	}
	work := admit.Work{Class: class, Tenant: req.claim.Tenant, Owner: w.Place, Cost: gates.Cost(class, len(w.Ops), bytes)}
	work.Reserve = work.Cost - gates.Cost(class, len(w.Ops), bytes-s.state.Rewritten(req.wire()))
	req.gate = gate
	if req.ticket, entered = gate.TryEnter(work); !entered {
		work.Deadline = max(req.giveUpAt(), 1)
		gate.Wait(work, func(ticket admit.Ticket, refusal *admit.Refusal) {
			req.ticket, req.shed = ticket, refusal
			s.node.loop.Post(w.Run)
		})
	}
	return entered
}

// Leave implements write.Gate.
func (s *shardGroup) Leave(w *write.Write, applied bool) {
	req := w.Caller.(*request)
	if n := s.node; applied && n.admission.logs.Committed(req.claim.Class, n.turnAt-req.loggedAt) {
		n.delays.count.Add(1)
	}
	req.ticket.Leave()
}
