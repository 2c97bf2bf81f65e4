package session

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var errQueueStands = memory.Errorf(memory.Overloaded, "a node gets more calls than it keeps up with; slow down and try again")

// A class is calls that take about as long as each other, unless they queue.
type class uint8

const (
	ungauged class = iota // long reads and erases, which the node bounds
	smallRead
	smallWrite
	largeWrite
)

// gauges holds a *gates for each address.
type gauges struct {
	sync.Map
	refusingTo atomic.Int64 // until when another refusal is likely
}

// gates are one node's.
type gates [largeWrite]gate

func (gs *gates) of(c class) *gate { return &gs[c-smallRead] }

// A gate holds calls to its gauge's limit. One owner gets a quarter of that at most,
// so a noisy one is refused alone.
type gate struct {
	gauge
	// byOwner counts the calls that were admitted under a limit. Owners share slots.
	byOwner    [256]atomic.Int32
	noisiest   atomic.Pointer[atomic.Int32] // the slot that was last found full
	reprieveTo atomic.Int64
}

// A ticket is a call's admission.
type ticket struct {
	*gauge
	address string
	ahead   int64         // the calls under way then, with this one
	owner   *atomic.Int32 // nil unless it was admitted under a limit
}

// admit returns the zero ticket if the call is refused.
func (gs *gauges) admit(address string, place memory.Hash, c class, now time.Duration) ticket {
	node := gs.of(address)
	if node.full(place, c, now) {
		gs.refusingTo.Store(int64(now + limitLife))
		return ticket{}
	}
	return node.of(c).enter(address, place, now)
}

func (g *gate) enter(address string, place memory.Hash, now time.Duration) ticket {
	t := ticket{gauge: &g.gauge, address: address, ahead: g.under.Add(1)}
	if g.limited(now) {
		t.owner = g.slotOf(place)
		t.owner.Add(1)
	}
	return t
}

// release ends a call, if it was admitted.
func (t *ticket) release() {
	if t.gauge != nil {
		t.under.Add(-1)
	}
	if t.owner != nil {
		t.owner.Add(-1)
	}
	*t = ticket{}
}

func (gs *gauges) of(address string) *gates {
	found, ok := gs.Load(address)
	if !ok {
		node := new(gates)
		for c := smallRead; c <= largeWrite; c++ {
			node.of(c).tolerance, node.of(c).base = tolerances[c], never
		}
		found, _ = gs.LoadOrStore(address, node)
	}
	return found.(*gates)
}

// reprieveFor is how long a node that has taken over a shard has to work off its backlog or, if it is too slow, to give it away.
const reprieveFor = 5 * time.Second

// reprieve follows a failover to this node.
func (gs *gates) reprieve(now time.Duration) {
	for i := range gs {
		gs[i].reprieveTo.Store(int64(now + reprieveFor))
	}
}

// full refuses writes whenever it refuses reads, or they would crowd those out.
func (gs *gates) full(place memory.Hash, c class, now time.Duration) bool {
	return gs.of(smallRead).full(place, now) || c != smallRead && gs.of(c).full(place, now)
}

func (g *gate) slotOf(place memory.Hash) *atomic.Int32 { return &g.byOwner[place[len(place)-1]] }

func (g *gate) full(place memory.Hash, now time.Duration) bool {
	if !g.limited(now) || now < time.Duration(g.reprieveTo.Load()) && g.under.Load() < manyCalls {
		return false
	}
	limit := g.limit.Load()
	share := max(limit/4, g.few)
	full := int64(g.slotOf(place).Load()) >= share
	if full {
		g.noisiest.Store(g.slotOf(place))
	} else if noisiest := g.noisiest.Load(); noisiest != nil {
		limit += max(int64(noisiest.Load())-share, 0) // others do not pay for its excess
	}
	full = full || g.under.Load() >= limit
	if full && !g.refused.Load() {
		g.refused.Store(true)
	}
	return full
}

// admit gets the call its ticket, or refuses it. One that has waited for a map or a
// lease is a stall's backlog rather than new load, and is only counted.
func (c *Call) admit(g *group, address string) bool {
	c.firstAsked = address
	if gs := &c.session.gauges; c.session.hasNoRoomFor(g, c.now) {
		c.fail(errShardStopped)
	} else if c.now > c.started {
		c.ticket = gs.of(address).of(c.class).enter(address, c.place, c.now)
	} else if c.ticket = gs.admit(address, c.place, c.class, c.now); c.ticket.gauge == nil {
		c.fail(errQueueStands)
	}
	return !c.done
}

// queued reports whether the call has an attempt with a node that is slow but at
// work. More attempts would then only feed the queue, and keep it going for ever.
func (c *Call) queued() bool {
	i := slices.IndexFunc(c.flights, func(f flight) bool { return f.address == c.ticket.address })
	return i >= 0 && c.ticket.working(c.now-c.flights[i].resendAt, c.now)
}

// surplus reports whether the call is a read that its node's limit has no room for by
// now, while new calls are being refused. If those were repeated whenever they lapsed,
// a long queue would never shrink.
func (c *Call) surplus() bool {
	t, refusing := &c.ticket, c.now < time.Duration(c.session.gauges.refusingTo.Load())
	return refusing && c.class == smallRead && c.strand == nil && t.limited(c.now) && t.under.Load() > t.limit.Load()
}

// Refusal returns the error that a call with this one operation would get from a
// gauge, or nil. It costs far less than the call, which matters in a flood.
func (s *Session) Refusal(owner string, op *wire.Op) *memory.Error {
	to := s.gauges.refusingTo.Load()
	if to == 0 || owner == "" {
		return nil
	}
	now, routes := s.host.Elapsed(), s.routes.Load()
	if now > time.Duration(to) {
		s.gauges.refusingTo.CompareAndSwap(to, 0)
		return nil
	}
	place, c := routes.placeOf(owner), classify([]wire.Op{*op})
	address, ok := routes.shardOf(place).first(func(string) bool { return true })
	if ok && c != ungauged && s.gauges.of(address).full(place, c, now) {
		return errQueueStands
	}
	return nil
}

func classify(ops []wire.Op) class {
	const smallWeight = 100 // of a request that writes
	records, weight, writes := 0, 0, false
	for i := range ops {
		op := &ops[i]
		if op.Limit > wire.ShortRecords || scans(*op) || op.Kind.Erases() {
			return ungauged
		}
		records, weight = records+max(op.Limit, 1), weight+max(op.Limit, 10)
		writes = writes || op.Kind.Writes() || op.Renew
	}
	switch {
	case writes && weight <= smallWeight && !wire.Bulk(ops):
		return smallWrite
	case writes:
		return largeWrite
	case records <= wire.ShortRecords:
		return smallRead
	}
	return ungauged
}
