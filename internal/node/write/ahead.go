package write

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A node has one loop and many cores. So the work of three stages is first done where the request
// arrives, and the loop only checks that nothing has happened since which could change the verdicts.

// A clearance says that route and screen had nothing against a write.
type clearance struct {
	state *shard.State // nil if there is none
	ended uint64       // how many writes were over before it was screened
}

// endings counts the writes that have left the node's logs.
type endings struct {
	count atomic.Uint64
	last  [4096]uint64 // the count at the latest one, by its id; ids share slots
}

func (e *endings) of(id memory.Hash) *uint64 { return &e.last[xxhash.Sum64(id[:])%uint64(len(e.last))] }

// RunAhead may come before Run, on any goroutine, if the replica served reads at the request's arrival.
func (w *Write) RunAhead() {
	w.lookInMemory()
	s := w.shard
	ended, state := s.endings.count.Load(), s.rows.State()
	if w.checkKey(state) != nil {
		return
	}
	w.entry = wire.Entry{Time: w.Present, Keys: w.Permit.Keys(), Look: w.found}
	draft := s.Store.DraftInMemory()
	outcome, err := state.Screen(draft, w.wire(), &w.entry)
	if sound := draft.Sound(); draft.Discard() == nil && sound && err == nil && outcome.Response == nil {
		w.Place, w.clearance = state.Place(w.Owner), clearance{state, ended}
	}
}

// reviewClearance withdraws it if an order has applied since, if another attempt may have, or if the write may be late.
func (w *Write) reviewClearance(state *shard.State, present memory.Time) {
	s, c := w.shard, &w.clearance
	if term, _ := s.log.Tenure(); term != s.term {
		s.term, s.termBegan = term, s.endings.count.Add(1)
	}
	stands := c.state != nil && c.state.ScreensLike(state) && max(present, w.Present, state.Time()) < w.NotAfter
	if !stands || c.ended < s.termBegan || c.ended < *s.endings.of(w.ID) {
		c.state = nil
	}
}

func (w *Write) cleared() bool { return w.clearance.state != nil }
