// Package rounds has more writes share one sync and one mail, which cost the same whatever they carry.
// A Round gathers writes in time, and a Host gathers leaders on one node. Neither bears on safety.
package rounds

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternway/lethe/internal/node/sched"
)

const (
	// Length is the longest that a write waits for others.
	Length = 6 * time.Millisecond
	// A round ends once its writes have waited so long on average, so a thin one is short.
	meanWait = 3500 * time.Microsecond
	// So many writes leave little more to share.
	fullRound = 32
	// A write that follows its owner's last within this time is one of a series.
	seriesGap = 25 * time.Millisecond
	// For this long after two of its turns have overlapped, an owner has many callers, and no series.
	sharedFor = 10 * time.Second

	// Callers who wait for their answers have all joined a round by lateJoin. One that others
	// still join then earns credit, and any other loses one.
	lateJoin   = 2 * time.Millisecond
	earned     = 2
	mostCredit = 24
	retryAfter = time.Second

	// The low bits of an owner's mark count its reads.
	mostReads = 7
)

// A Round decides when a node's leaders log what they have been given.
//
// Only the write that ends a turn may wait: its owner has been read since its last write, and that
// was a while ago. Any other entry leaves at once, and takes those that wait along.
type Round struct {
	// By the owner's hash. One that loses its slot to another does not wait.
	read   [1 << 15]atomic.Uint32
	writes [1 << 12]lastWrite

	credit   int // there are no rounds without
	retryAt  time.Duration
	waiting  int
	beganAt  time.Duration
	joinedAt time.Duration // the last write
	lateness time.Duration // of all, since it began
}

type lastWrite struct {
	lastAt, sharedUntil time.Duration
	shared              uint32 // the mark of the owner that is
}

func (r *Round) slot(hash uint64) (slot *atomic.Uint32, mark uint32) {
	return &r.read[hash%uint64(len(r.read))], uint32(hash>>32) &^ mostReads
}

// NoteRead may be called from any goroutine.
func (r *Round) NoteRead(owner string) {
	slot, mark := r.slot(xxhash.Sum64String(owner))
	if reads := readsIn(slot, mark); reads < mostReads {
		slot.Store(mark + reads + 1)
	}
}

func readsIn(slot *atomic.Uint32, mark uint32) uint32 {
	if reads := slot.Load() - mark; reads <= mostReads {
		return reads
	}
	return 0
}

// EndsTurn notes a write, and reports whether it may Join. overlaps says that one of its owner's is unanswered.
func (r *Round) EndsTurn(owner string, overlaps bool, now time.Duration) bool {
	hash := xxhash.Sum64String(owner)
	slot, mark := r.slot(hash)
	w := &r.writes[hash%uint64(len(r.writes))]
	reads, rested := readsIn(slot, mark), now-w.lastAt >= seriesGap
	if w.lastAt = now; reads == 0 {
		return false
	}
	if overlaps {
		w.shared, w.sharedUntil = mark, now+sharedFor
	}
	if w.shared == mark && now < w.sharedUntil {
		slot.Store(mark + reads - 1) // the rest may be those of its other turns
		return true
	}
	slot.Store(mark)
	return rested
}

// Join reports whether a write waits. If not, the caller must End the round. overlaps says
// that another write is under way: rounds begin only then, so a lone caller meets none.
func (r *Round) Join(overlaps bool, now time.Duration) (waits bool) {
	if r.credit <= 0 {
		if !overlaps || now < r.retryAt {
			return false
		}
		r.credit = 1
	}
	if r.waiting == 0 {
		r.beganAt, r.lateness = now, 0
	}
	r.waiting++
	r.joinedAt, r.lateness = now, r.lateness+now-r.beganAt
	return r.waiting < fullRound
}

// EndsAt is when the caller must End the round, or sched.Never.
func (r *Round) EndsAt() time.Duration {
	if r.waiting == 0 {
		return sched.Never
	}
	return r.beganAt + min(meanWait+r.lateness/time.Duration(r.waiting), Length)
}

// End says that no write waits any longer.
func (r *Round) End(now time.Duration) {
	switch {
	case r.waiting == 0:
	case r.joinedAt >= r.beganAt+lateJoin:
		r.credit = min(r.credit+earned, mostCredit)
	case now >= r.EndsAt():
		r.credit, r.retryAt = r.credit-1, now+retryAfter
	}
	r.waiting = 0
}
