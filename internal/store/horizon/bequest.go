package horizon

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A new leader must assume that the longest validity was granted just before it took over,
// unless it is told better. So a leader whose term has ended tells the other voters what remains.
// It does so only then, since a transfer may fail, and it would have to go on granting.

const (
	// assumed is what every owner is taken to have left, so that only longer validities need be
	// listed. It is also the most that the reads get which the former leader has yet to finish.
	assumed = wire.DefaultValidity
	// Beyond so many slots, the shorter validities count for every owner.
	maxListed = 256
)

// An inheritance says when the replies of a term, and of all before it, have lapsed, but for those in slots.
type inheritance struct {
	term    uint64
	clearAt time.Duration
}

// Bequeath returns what remains of a term. The clock must have been read since the replica ceased to serve.
func (s *Shard) Bequeath(term uint64, now time.Duration) *wire.Bequest {
	s.endedAt.Store(int64(now))
	b := &wire.Bequest{Term: term, ForAll: max(s.clearForAllAt()-now, assumed+drift)}
	for i := range s.node.lapses {
		if left := time.Duration(s.node.lapses[i].Load()) - now; left > b.ForAll {
			b.Longer = append(b.Longer, wire.SlotValidity{Slot: uint32(i), Left: left})
		}
	}
	if len(b.Longer) > maxListed {
		slices.SortStableFunc(b.Longer, func(x, y wire.SlotValidity) int { return cmp.Compare(y.Left, x.Left) })
		b.ForAll, b.Longer = b.Longer[maxListed].Left, b.Longer[:maxListed]
	}
	return b
}

// Inherit takes a Bequest, however late. Its times count from now.
func (s *Shard) Inherit(b *wire.Bequest, now time.Duration) {
	if b.Term <= s.inheritance.term {
		return
	}
	lapse := func(left time.Duration) time.Duration { return now + min(left, wire.MaxValidity) + drift }
	for _, longer := range b.Longer {
		raise(&s.node.lapses[uint16(longer.Slot)], lapse(longer.Left))
	}
	s.inheritance = inheritance{b.Term, lapse(b.ForAll)}
}

// Divide is for the leader that has applied its own split. It grants the child's
// owners no more, and what it has granted them is in the slots that both share.
func (s *Shard) Divide(term uint64, child *Shard) {
	child.inheritance = inheritance{term, s.clearForAllAt()}
}
