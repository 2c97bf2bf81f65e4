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

// mayNotRun is true of every repeat, also of one whose first attempt has yet to apply. So the
// checks that follow it can count on the tenure's proposals being all that waits in the log.
func (w *write) mayNotRun(e *wire.Entry) bool {
	s, sameID := w.shard, func(other *write) bool { return other.ID == w.ID }
	if !s.replica.Ready() || slices.ContainsFunc(s.logged.byOwner[w.place], sameID) {
		return true
	}
	outcome, err := w.screen(e)
	return err != nil || outcome.Response != nil
}

func (w *write) screen(e *wire.Entry) (shard.Outcome, error) {
	n := w.shard.node
	b := n.store.Batch()
	outcome, err := w.shard.state.Screen(b, w.wire(), e)
	err = discard(b, err)
	n.stop(err)
	return outcome, err
}

// proposeStandIn is propose for a write that may not run. If it will after all, it begins again.
func (w *write) proposeStandIn(e *wire.Entry, now time.Duration) bool {
	s := w.shard
	return s.propose(&wire.Entry{Kind: wire.TimeEntry, Time: e.Time}, now, proposal{done: func(result *applied) {
		if result == nil {
			w.applied(nil)
			return
		}
		switch outcome, err := w.screen(e); {
		case err != nil:
			w.applied(nil)
		case outcome.Response != nil:
			w.keepState(e)
			w.applied(&applied{Outcome: outcome})
		default:
			w.endReadErase()
			s.node.loop.At(now, func(now time.Duration) {
				delete(s.answering, w.batch)
				s.write(w.request, now)
			})
		}
	}})
}
