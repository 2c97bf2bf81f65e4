package read

import (
	"maps"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	minGapCost = 256
	maxGaps    = 1024
	// A gap is crossed again now and then, so that what is still stored in it is noticed
	// and swept. This bounds the share of time that goes into it.
	gapLifePerCrossing = 1000
	shortestGapLife    = 50 * time.Millisecond
	longestGapLife     = 5 * time.Minute
)

// gaps remembers, by owner, the long runs of dead or deleted rows that reads have
// crossed, so that the next need not. The shard's lock guards it.
type gaps map[memory.Hash]gap

type gap struct {
	barrier.Gaps
	until time.Duration
}

func (gs gaps) of(place memory.Hash, now time.Duration) barrier.Gaps {
	if g := gs[place]; now < g.until {
		return g.Gaps
	}
	return nil
}

func (gs gaps) ofAll(now time.Duration) map[memory.Hash]barrier.Gaps {
	all := make(map[memory.Hash]barrier.Gaps, len(gs))
	for place := range gs {
		all[place] = gs.of(place, now)
	}
	return all
}

// mayCrossGap reports whether a read wants hints, which it gets only with a snapshot. It needs the read lock.
func (s *Shard) mayCrossGap(t *try) bool {
	return s.gaps.of(t.grant.Place(), t.Arrived) != nil && (len(t.Ops) > 1 || t.Ops[0].Kind != wire.Get)
}

// hint returns a reader, yet without its store, that skips the owner's gaps. It needs the read lock.
func (s *Shard) hint(t *try) *barrier.HintedReader {
	if t.Ops[0].Kind == wire.ListOwners { // a page that has lapsed over one owner's dead rows is quick the next time
		return &barrier.HintedReader{OfAll: s.gaps.ofAll(t.Arrived)}
	}
	place := t.grant.Place()
	return &barrier.HintedReader{Place: place, Known: s.gaps.of(place, t.Arrived)}
}

// noteGap remembers what a read has crossed, if that is enough beyond what it knew of.
func (s *Shard) noteGap(g *barrier.HintedReader, began time.Duration) {
	if g.Gain < minGapCost {
		return
	}
	now := s.server.host.Elapsed()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.gaps.note(g.Place, s.gaps.of(g.Place, now).With(g.Found), now-began, now)
}

func (gs *gaps) note(place memory.Hash, found barrier.Gaps, took, now time.Duration) {
	if *gs == nil {
		*gs = gaps{}
	} else if len(*gs) == maxGaps {
		maps.DeleteFunc(*gs, func(_ memory.Hash, g gap) bool { return g.until <= now })
	}
	if old, ok := (*gs)[place]; ok || len(*gs) < maxGaps {
		(*gs)[place] = gap{found, max(old.until, now+min(max(gapLifePerCrossing*took, shortestGapLife), longestGapLife))}
	}
}
