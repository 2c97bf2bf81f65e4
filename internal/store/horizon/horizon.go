// Package horizon knows until when a reply that a node has given may still be
// handed on.
//
// Storage cannot take a reply back from a paused reader, so replies lapse, and
// an erase is confirmed only once those that could hold its records have.
package horizon

import (
	"encoding/binary"
	"math"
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
}

// A Shard is one replica's part in its node's Horizon. Its grants are safe for concurrent
// use, and the rest belongs to the node's loop.
type Shard struct {
	node    *Horizon
	all     atomic.Int64 // the lapse of replies that may name any owner
	endedAt atomic.Int64 // its last term as the leader

	tookOver    time.Duration
	follows     uint64 // the last term in which anyone may have served before that
	inheritance inheritance
}

// NewShard returns that of a replica which has never led.
func (h *Horizon) NewShard() *Shard {
	s := &Shard{node: h}
	s.endedAt.Store(math.MinInt64)
	return s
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
func (s *Shard) Grant(place memory.Hash, arrived, asked time.Duration) Grant {
	return Grant{place, s.note(s.node.slot(place), arrived, asked)}
}

// GrantAll is Grant for a reply that may name any owner.
func (s *Shard) GrantAll(arrived, asked time.Duration) Grant {
	return Grant{validity: s.note(&s.all, arrived, asked)}
}

func (s *Shard) note(slot *atomic.Int64, arrived, asked time.Duration) time.Duration {
	granted := min(asked, wire.MaxValidity)
	raise(slot, arrived+granted+drift)
	// Bequeath does the same two things in the other order, so it sees the note or is seen.
	if arrived <= time.Duration(s.endedAt.Load()) {
		granted = min(granted, assumed)
	}
	return granted
}

func raise(slot *atomic.Int64, lapse time.Duration) {
	for {
		if noted := slot.Load(); noted >= int64(lapse) || slot.CompareAndSwap(noted, int64(lapse)) {
			return
		}
	}
}

// TakeOver notes when the replica became the leader, and the term of its log's last entry then.
// A leader serves only once an entry of its own is committed, so none of a later term has.
func (s *Shard) TakeOver(at time.Duration, follows uint64) { s.tookOver, s.follows = at, follows }

// ClearAt returns when an erase that has just been applied may be confirmed.
func (s *Shard) ClearAt(place memory.Hash) time.Duration {
	return max(time.Duration(s.node.slot(place).Load()), s.clearForAllAt())
}

// clearForAllAt covers the replies that are in no slot of this node.
func (s *Shard) clearForAllAt() time.Duration {
	earlier := Beyond(s.tookOver)
	if s.follows != 0 && s.inheritance.term == s.follows {
		earlier = min(earlier, s.inheritance.clearAt)
	}
	return max(earlier, time.Duration(s.all.Load()))
}

// Beyond returns when every reply granted before t has lapsed, whoever granted it.
func Beyond(t time.Duration) time.Duration { return t + wire.MaxValidity + drift }

// drift allows for elapsed clocks that run at different rates.
const drift = time.Millisecond
