package read

import (
	"maps"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
)

const (
	minGapWidth = 256
	maxGaps     = 1024
	// A gap is crossed again now and then, since the cache can hold only a scan
	// that skipped nothing. This bounds the share of time that goes into it.
	gapLifePerCrossing = 1000
	shortestGapLife    = 50 * time.Millisecond
	longestGapLife     = 5 * time.Minute
)

// gaps remembers, by owner, a long run of dead or deleted rows that one read has
// crossed, so that the next need not. The shard's lock guards it.
type gaps map[memory.Hash]gap

type gap struct {
	barrier.Gap
	until time.Duration
}

func (gs gaps) of(place memory.Hash, now time.Duration) barrier.Gap {
	if g := gs[place]; now < g.until {
		return g.Gap
	}
	return barrier.Gap{}
}

// foundGap reports whether a read has crossed enough that it did not know of.
func foundGap(g *barrier.HintedReader) bool { return g.Widest.Width() >= g.Known.Width()+minGapWidth }

func (gs *gaps) note(place memory.Hash, found barrier.Gap, took, now time.Duration) {
	if *gs == nil {
		*gs = gaps{}
	} else if len(*gs) == maxGaps {
		maps.DeleteFunc(*gs, func(_ memory.Hash, g gap) bool { return g.until <= now })
	}
	if old, ok := (*gs)[place]; ok || len(*gs) < maxGaps {
		(*gs)[place] = gap{found, max(old.until, now+min(max(gapLifePerCrossing*took, shortestGapLife), longestGapLife))}
	}
}
