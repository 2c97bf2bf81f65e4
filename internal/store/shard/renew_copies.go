package shard

import (
	"maps"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// LargeReads is when a leader first met each recent read that takes several entries to renew. The log knows
// a read only from its last entry on, so until then each copy would renew anew. The zero value is ready.
//
// No other leader needs this: a copy is answered only if its last entry precedes all of the next leader's.
type LargeReads struct {
	arrived  map[readID]memory.Time
	prunedAt memory.Time
}

type readID struct{ place, id memory.Hash }

// Join has a Renewal leave alone each lifetime that has begun since the first of its copies arrived.
func (l *LargeReads) Join(r *Renewal) {
	if r.since == 0 {
		return
	}
	id, forgotten := readID{r.resp.Place, r.req.ID}, r.since.Add(-wire.ReadRemembered)
	if l.prunedAt < forgotten {
		maps.DeleteFunc(l.arrived, func(_ readID, at memory.Time) bool { return at <= forgotten })
		l.prunedAt = r.since
	}
	if first, met := l.arrived[id]; met && first > forgotten {
		r.since, r.once = first, first
	} else if len(r.waiting) > renewRows {
		if l.arrived == nil {
			l.arrived = map[readID]memory.Time{}
		}
		l.arrived[id], r.once = r.since, r.since
	}
}
