package write

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A caller in doubt reads back once its write's not-after time has passed, and that read
// settles the matter. So it waits for such a write if that is in the log, and no leader
// logs one whose time may have passed by the clock of any read so far.

// ErrMayBeLate refuses a request whose not-after time a read may have seen pass.
var ErrMayBeLate = memory.Errorf(memory.Unavailable, "the not-after time is so near that it may have passed by an earlier leader's clock")

// logged is the writes of this tenure that have yet to apply.
type logged struct {
	writes   []*Write // in log order
	ids      map[requestID]struct{}
	firstDue atomic.Int64 // no not-after time of theirs is earlier
}

// inTime tells reads of the write before it looks at the clock, so a read that has not
// heard of it arrived before that look.
func (w *Write) inTime(time.Duration) Verdict {
	if due := &w.shard.logged.firstDue; int64(w.NotAfter) < due.Load() {
		due.Store(int64(w.NotAfter))
	}
	if w.shard.log.MayHavePassed(w.NotAfter) {
		return Refuse(ErrMayBeLate)
	}
	return Next
}

func (l *logged) add(w *Write) {
	l.writes, l.ids[w.id()] = append(l.writes, w), struct{}{}
	w.shard.Uncarried += w.Uncarried
}

// Applied implements Proposer.
func (w *Write) Applied(outcome *shard.Outcome) {
	l := &w.shard.logged
	delete(l.ids, w.id())
	w.shard.Uncarried -= w.Uncarried
	if l.writes[0], l.writes = nil, l.writes[1:]; len(l.writes) == 0 {
		w.shard.Review()
	}
	w.shard.gate.Leave(w, outcome != nil)
	w.conclude(outcome)
	for _, then := range w.followers {
		then()
	}
}

// awaitLast calls then once the last of some logged writes is over, or reports that there is none.
func (l *logged) awaitLast(among func(*Write) bool, then func()) (found bool) {
	for _, w := range slices.Backward(l.writes) {
		if among(w) {
			w.followers = append(w.followers, then)
			return true
		}
	}
	return false
}

// Logged returns the writes that wait in the log, in its order.
func (s *Shard) Logged() []*Write { return s.logged.writes }

// Review lets reads forget the not-after times of the writes that are over.
func (s *Shard) Review() {
	first := memory.LastTime
	for _, w := range s.logged.writes {
		first = min(first, w.NotAfter)
	}
	s.logged.firstDue.Store(int64(first))
}

// MayMissDue reports whether a read needs AwaitDue. It must come before the read's proof
// of leadership, since a leader forgets its logged writes when it loses touch.
func (s *Shard) MayMissDue(req *read.Request) bool {
	return int64(req.Present) > s.logged.firstDue.Load()
}

// AwaitDue calls then once the log holds no write that a read could see, and whose time had passed at its arrival.
func (s *Shard) AwaitDue(req *read.Request, then func()) {
	place, all := s.log.State().Place(req.Owner), req.Ops[0].Kind == wire.ListOwners
	isDue := func(w *Write) bool { return w.NotAfter < req.Present && (all || w.Place == place) }
	if !s.MayMissDue(req) || !s.logged.awaitLast(isDue, then) {
		then()
	}
}
