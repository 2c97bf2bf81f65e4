package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A write that will not run stays out of the log. It may be a repeat or a late copy of
// what has been erased since, and would put that back on disks whose purge is confirmed.
// An entry that holds only the time stands in for it. When that applies, so has all that
// was logged before, and the write is judged as if it stood there.

// screen catches every repeat, also one whose first attempt has yet to apply. So the
// stages that follow it can count on the tenure's proposals being all that waits in the log.
func (w *write) screen(time.Duration) verdict {
	s, sameID := w.shard, func(other *write) bool { return other.ID == w.ID }
	if !s.replica.Ready() || slices.ContainsFunc(s.logged.byOwner[w.place], sameID) {
		return verdict{action: logStandIn}
	}
	if outcome, err := w.judge(); err != nil || outcome.Response != nil {
		return verdict{action: logStandIn}
	}
	return next
}

// judge returns a response only if the write would not run.
func (w *write) judge() (shard.Outcome, error) {
	n := w.shard.node
	b := n.store.Batch()
	outcome, err := w.shard.state.Screen(b, w.wire(), &w.entry)
	err = discard(b, err)
	n.stop(err)
	return outcome, err
}

// proposeStandIn is propose for a write that may not run. If it will after all, it begins again.
func (w *write) proposeStandIn(now time.Duration) bool {
	s, e := w.shard, &w.entry
	return s.propose(&wire.Entry{Kind: wire.TimeEntry, Time: e.Time}, now, proposal{done: func(result *applied) {
		if result == nil {
			w.applied(nil)
			return
		}
		switch outcome, err := w.judge(); {
		case err != nil:
			w.applied(nil)
		case outcome.Response != nil:
			w.keepState(e)
			w.applied(&applied{Outcome: outcome})
		default:
			w.endReadErase()
			s.node.loop.At(now, func(now time.Duration) {
				delete(s.answering, w.batch)
				w.run(now)
			})
		}
	}})
}
