package cache

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
)

// ownerBytes is what the bookkeeping weighs.
const ownerBytes = 224

// An owner is what is known of one place.
type owner struct {
	place memory.Hash
	// The stored erase state, which every write reads first. It is all that a follower
	// keeps. It is never changed in place, and is nil if the store has none.
	state []byte
	head  *barrier.Head // nil until the owner is read

	// Eviction passes over an owner once for each of its visits.
	visits    atomic.Int32
	visitedAt atomic.Int64
	unread    atomic.Int32 // commits since the last read
	onTrial   bool
	failedAt  int64 // the cache's failedBytes when it last did

	misses int // since it was last loaded whole
	loadAt int // misses
}

const (
	// The reads of one turn say no more about the next than one read does.
	visitLength = 20 * time.Millisecond
	maxVisits   = 7
	// A head is dropped after this many commits without a read, as on a former leader.
	maxUnread = 128
)

func (o *owner) bytes() int64 {
	size := ownerBytes + len(o.state)
	if o.head != nil {
		size += o.head.Bytes()
	}
	return int64(size)
}

// visit needs only the read lock. It seldom writes, and may lose a count to another's.
func (o *owner) visit(now time.Duration) {
	if o.unread.Load() != 0 {
		o.unread.Store(0)
	}
	if now-time.Duration(o.visitedAt.Load()) > visitLength {
		o.visitedAt.Store(int64(now))
		o.visits.Store(min(o.visits.Load()+1, maxVisits))
	}
}

// follow applies one write of a commit. A nil value is a delete.
func (o *owner) follow(key, value []byte) {
	if layout.IsEraseState(key) {
		o.state = bytes.Clone(value)
	}
	if o.head != nil {
		o.head.Follow(key, value)
	}
}

// committed ends a commit's writes to the owner.
func (o *owner) committed() {
	if o.head == nil {
		o.visits.Store(1)
	} else if o.unread.Add(1) > maxUnread {
		o.dropHead()
	}
}

func (o *owner) dropHead() { o.head, o.misses, o.loadAt = nil, 0, firstLoadAt }
