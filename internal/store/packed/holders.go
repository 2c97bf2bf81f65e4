package packed

import (
	"fmt"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An owner's erase state stays for good, but its tail and its root go with its last
// row. So those two tell the owners that have rows from all that ever had any.

// Holders merges the tails with the roots. Where those lead to nothing but lapsed rows,
// which wait for a write-back, it passes over the owner too.
func (s *snapshot) Holders(from memory.Hash, last uint32, now memory.Time, yield func(memory.Hash) bool) {
	s.holders(from, last, now, false, yield)
}

func (s *snapshot) holders(from memory.Hash, last uint32, now memory.Time, withAnnexes bool, yield func(memory.Hash) bool) {
	if s.tails == nil {
		s.source.err = fmt.Errorf("a read of place %s has asked for other owners", s.place)
		return
	}
	holds := func(t tail) bool { return t.hasRows(now) && (withAnnexes || !isBody(t.runs[0].top())) }
	after := func(place memory.Hash) (memory.Hash, bool) {
		return s.findInTails(place, last, func(t tail) bool { return t.place != place && holds(t) })
	}
	inTail, more := s.findInTails(from, last, holds)
	for key, value := range s.Scan(layout.RootsFrom(from)) {
		place := layout.PlaceIn(key)
		if place.Point() > last {
			break
		}
		var r root
		if codec.Decode(value, &r) == nil && (r.allLapsed(now) || r.ofAnnex() && !withAnnexes) {
			continue
		}
		for ; more && inTail.Compare(place) <= 0; inTail, more = after(inTail) {
			if inTail != place && !yield(inTail) {
				return
			}
		}
		if !yield(place) {
			return
		}
	}
	for more && yield(inTail) {
		inTail, more = after(inTail)
	}
}

// allLapsed may be false though they all have.
func (r *root) allLapsed(now memory.Time) bool {
	return r.head.segment == 0 && !r.recentLasting && max(r.recentLapsing.last, r.links.lapsing().last) <= now
}

func (s *snapshot) findInTails(from memory.Hash, last uint32, fits func(tail) bool) (place memory.Hash, found bool) {
	for i := stripeOf(from); i <= stripeOf(firstPlace(last)) && !found; i++ {
		s.tails[i].AscendGreaterOrEqual(tail{place: from}, func(t tail) bool {
			place, found = t.place, t.place.Point() <= last && fits(t)
			return !found && place.Point() <= last
		})
	}
	return place, found
}

func (t tail) hasRows(now memory.Time) bool {
	for i := range t.runs {
		if !t.runs[i].allLapsed(now) {
			return true
		}
	}
	return false
}

func (r *run) allLapsed(now memory.Time) bool {
	for i := r.len() - 1; i >= 0; i-- {
		if r.slot(i).lapses() > now {
			return false
		}
	}
	return true
}

// Holders yields every owner that has keys, since what an entry finds must not depend on write-back.
func (b *batch) Holders(from memory.Hash, last uint32, _ memory.Time, yield func(memory.Hash) bool) {
	Places(b, kv.Span{Start: layout.Owner(from).Start, End: layout.Owners(wire.Range{Last: last}).End})(yield)
}

// Holders implements Reader.
func (c *Cached) Holders(memory.Hash, uint32, memory.Time, func(memory.Hash) bool) { c.missed = true }
