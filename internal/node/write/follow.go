package write

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// An import may have several of one owner's requests under way, and each applies only after the one that it
// names. They can overtake each other on their way here. This puts them back in order, and so only spares a refusal.

const followPatience = time.Second

// An early is an import that waits for the one before it. Its write is nil once it has gone on.
type early struct{ w *Write }

func (w *Write) follow(now time.Duration) Verdict {
	s, after := w.shard, w.After()
	if after == (memory.Hash{}) || w.followed || s.hasLogged(requestID{w.Place, after}) {
		return Next
	}
	e := &early{w}
	w.followed, s.early = true, append(s.early, e)
	s.Loop.At(now+followPatience, func(now time.Duration) { s.resumeEarly(e, now) })
	return Wait
}

func (s *Shard) hasLogged(r requestID) bool {
	if _, waits := s.logged.ids[r]; waits {
		return true
	}
	b := s.Store.Batch()
	defer func() { s.log.Stop(b.Discard()) }()
	return s.log.State().RemembersKeyed(b, r.place, r.id)
}

// callFollowers comes once a write has been logged.
func (w *Write) callFollowers(now time.Duration) {
	for _, e := range w.shard.early {
		if e.w.After() == w.ID {
			w.shard.Loop.At(now, func(now time.Duration) { w.shard.resumeEarly(e, now) })
		}
	}
}

func (s *Shard) resumeEarly(e *early, now time.Duration) {
	if w := e.w; w != nil {
		e.w, s.early = nil, slices.DeleteFunc(s.early, func(other *early) bool { return other == e })
		w.Run(now)
	}
}
