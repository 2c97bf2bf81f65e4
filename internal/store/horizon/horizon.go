// Package horizon knows until when a reply that a node has given may still be
// handed on.
//
// Storage cannot take a reply back from a paused reader, so replies lapse, and
// an erase is confirmed only once those that could hold its records have.
package horizon

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Horizon holds the latest lapse time for each owner on a node. It is safe for
// concurrent use.
//
// Owners share slots, so that noting a read takes no lock and nothing needs
// pruning. Sharing can only make an erase wait longer, by one validity.
type Horizon struct {
	lapses [1 << 16]atomic.Int64
	all    atomic.Int64
}

func (h *Horizon) slot(place memory.Hash) *atomic.Int64 {
	return &h.lapses[binary.BigEndian.Uint16(place[len(place)-2:])]
}

// A Grant shows that a validity has been noted for a place.
type Grant struct {
	place    memory.Hash
	validity time.Duration
}

// Place is zero if the reply may name any owner.
func (g Grant) Place() memory.Hash { return g.place }

// Validity is how long the reply may be handed on.
func (g Grant) Validity() time.Duration { return g.validity }

// WithoutRecords is the Grant for a reply that no erase need wait for.
func WithoutRecords(place memory.Hash) Grant { return Grant{place, wire.MaxValidity} }

// Grant notes a validity for a request that arrived at the given time.
// The reader counts it from its own send, which was earlier.
//
// Grant must come before the read's snapshot: then an erase is either in that
// snapshot or sees the note.
func (h *Horizon) Grant(place memory.Hash, arrived, asked time.Duration) Grant {
	return Grant{place, note(h.slot(place), arrived, asked)}
}

// GrantAll is Grant for a reply that may name any owner.
func (h *Horizon) GrantAll(arrived, asked time.Duration) Grant {
	return Grant{validity: note(&h.all, arrived, asked)}
}

func note(slot *atomic.Int64, arrived, asked time.Duration) time.Duration {
	granted := min(asked, wire.MaxValidity)
	lapse := int64(arrived + granted + drift)
	for {
		if noted := slot.Load(); noted >= lapse || slot.CompareAndSwap(noted, lapse) {
			return granted
		}
	}
}

// ClearAt returns when an erase that has just been applied may be confirmed.
// tookOver is when this node became the shard's leader.
func (h *Horizon) ClearAt(place memory.Hash, tookOver time.Duration) time.Duration {
	return max(time.Duration(h.slot(place).Load()), time.Duration(h.all.Load()), Beyond(tookOver))
}

// Beyond returns when every reply granted before t has lapsed, whoever granted it.
func Beyond(t time.Duration) time.Duration { return t + wire.MaxValidity + drift }

// drift allows for elapsed clocks that run at different rates.
const drift = time.Millisecond
