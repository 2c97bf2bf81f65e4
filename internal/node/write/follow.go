package write

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// An import may have several of one owner's requests under way, and each applies only after the one that it
// names. They can overtake each other on their way here. This puts them back in order, and so only spares a refusal.

const (
	followPatience = time.Second
	keptImports    = 256
)

// lineup is the imports that have lately been logged, and those that wait for one.
type lineup struct {
	logged []memory.Hash // the latest last
	early  []*early
}

type early struct{ w *Write } // nil once it has gone on

func (w *Write) follow(now time.Duration) Verdict {
	l, after := &w.shard.lineup, w.After()
	if after == (memory.Hash{}) || w.followed || slices.Contains(l.logged, after) {
		return Next
	}
	e := &early{w}
	w.followed, l.early = true, append(l.early, e)
	w.shard.Loop.At(now+followPatience, func(now time.Duration) { l.resume(e, now) })
	return Wait
}

// add takes a write that has just been logged.
func (l *lineup) add(w *Write, now time.Duration) {
	if w.Ops[0].Line == nil {
		return
	}
	l.logged = append(l.logged[max(len(l.logged)-keptImports, 0):], w.ID)
	for _, e := range l.early {
		if e.w.After() == w.ID {
			w.shard.Loop.At(now, func(now time.Duration) { l.resume(e, now) })
		}
	}
}

func (l *lineup) resume(e *early, now time.Duration) {
	if w := e.w; w != nil {
		e.w, l.early = nil, slices.DeleteFunc(l.early, func(other *early) bool { return other == e })
		w.Run(now)
	}
}
