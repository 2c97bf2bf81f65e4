package session

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var errQueueStands = memory.Errorf(memory.Overloaded, "a node gets more calls than it keeps up with; slow down and try again")

// gauges holds a *gaugePair for each address.
type gauges struct {
	sync.Map
	refusingTo atomic.Int64 // until when another refusal is likely
}

type gaugePair struct{ reads, writes gate }

// A gate holds calls to its gauge's limit. One owner gets a quarter of that at most,
// so a noisy one is refused alone.
type gate struct {
	gauge
	// byOwner counts the calls that were admitted under a limit. Owners share slots.
	byOwner  [256]atomic.Int32
	noisiest atomic.Pointer[atomic.Int32] // the slot that was last found full
}

// A ticket is a call's admission.
type ticket struct {
	*gauge
	address string
	ahead   int64         // the calls under way then, with this one
	owner   *atomic.Int32 // nil unless it was admitted under a limit
}

// admit returns the zero ticket if the call is refused.
func (gs *gauges) admit(address string, place memory.Hash, writes bool, now time.Duration) ticket {
	pair := gs.of(address)
	if pair.full(place, writes, now) {
		gs.refusingTo.Store(int64(now + limitLife))
		return ticket{}
	}
	g := &pair.reads
	if writes {
		g = &pair.writes
	}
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

func (gs *gauges) of(address string) *gaugePair {
	found, ok := gs.Load(address)
	if !ok {
		found, _ = gs.LoadOrStore(address, &gaugePair{
			reads:  gate{gauge: gauge{tolerance: readTolerance, base: never}},
			writes: gate{gauge: gauge{tolerance: writeTolerance, base: never}},
		})
	}
	return found.(*gaugePair)
}

// full refuses writes whenever it refuses reads, or they would crowd those out.
func (p *gaugePair) full(place memory.Hash, writes bool, now time.Duration) bool {
	return p.reads.full(place, now) || writes && p.writes.full(place, now)
}

func (g *gate) slotOf(place memory.Hash) *atomic.Int32 { return &g.byOwner[place[len(place)-1]] }

func (g *gate) full(place memory.Hash, now time.Duration) bool {
	if !g.limited(now) {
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

// queued reports whether the call has an attempt with a node that is slow but at
// work. More attempts would then only feed the queue, and keep it going for ever.
func (c *Call) queued() bool {
	i := slices.IndexFunc(c.flights, func(f flight) bool { return f.address == c.ticket.address })
	return i >= 0 && c.ticket.working(c.now-c.flights[i].resendAt, c.now)
}

// surplus reports whether the call is a read that its node's limit has no room for by
// now. If those were repeated whenever they lapsed, a long queue would never shrink.
func (c *Call) surplus() bool {
	t := &c.ticket
	return t.gauge != nil && !c.writes && t.limited(c.now) && t.under.Load() > t.limit.Load()
}

// Refusal returns the error that a call with this one operation would get from a
// gauge, or nil. It costs far less than the call, which matters in a flood.
func (s *Session) Refusal(owner string, op *wire.Op) *memory.Error {
	to := s.gauges.refusingTo.Load()
	if to == 0 || owner == "" || !isLight(op) {
		return nil
	}
	now, routes := s.host.Elapsed(), s.routes.Load()
	if now > time.Duration(to) {
		s.gauges.refusingTo.CompareAndSwap(to, 0)
		return nil
	}
	place := routes.placeOf(owner)
	address, ok := routes.shardOf(place).first(func(string) bool { return true })
	if ok && s.gauges.of(address).full(place, op.Kind.Writes(), now) {
		return errQueueStands
	}
	return nil
}

// light picks the requests that are slow only when they queue. The node bounds the others.
func light(ops []wire.Op) bool {
	weight := 0
	for i := range ops {
		if weight += max(ops[i].Limit, 10); weight > lightRecords || !isLight(&ops[i]) {
			return false
		}
	}
	return true
}

const lightRecords = 100

func isLight(op *wire.Op) bool { return op.Limit <= lightRecords && !scans(*op) && !op.Kind.Erases() }
