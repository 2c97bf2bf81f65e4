package session

import (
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

type gaugePair struct{ reads, writes gauge }

// A ticket is a call's admission.
type ticket struct {
	*gauge
	owner *atomic.Int32 // nil unless it was admitted under a limit
}

// admit returns the zero ticket if the call is refused.
func (gs *gauges) admit(address string, place memory.Hash, writes bool, now time.Duration) ticket {
	pair := gs.of(address)
	if pair.full(place, writes, now) {
		gs.refusingTo.Store(int64(now + limitLife))
		return ticket{}
	}
	t := ticket{gauge: &pair.reads}
	if writes {
		t.gauge = &pair.writes
	}
	if t.under.Add(1); t.limited(now) {
		t.owner = t.slotOf(place)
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
			reads:  gauge{tolerance: readTolerance, base: never, slowSince: never},
			writes: gauge{tolerance: writeTolerance, base: never, slowSince: never},
		})
	}
	return found.(*gaugePair)
}

// full refuses writes whenever it refuses reads, or they would crowd those out.
func (p *gaugePair) full(place memory.Hash, writes bool, now time.Duration) bool {
	return p.reads.full(place, now) || writes && p.writes.full(place, now)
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
