package write

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A write that will not run stays out of the log. It may be a repeat or a late copy of
// what has been erased since, and would put that back on disks whose purge is confirmed.
// An entry that holds only the time stands in for it. When that applies, so has all that
// was logged before, and the write is judged as if it stood there.

// screen catches every repeat, also one whose first attempt has yet to apply.
func (w *Write) screen(time.Duration) Verdict {
	// A touch, or a put into a thread, is judged by the re-keys, so it must know of one that is in the log.
	judgedByRekeys := w.wire().JoinsThreads() || shard.MayTouch(w.wire())
	if s := w.shard; judgedByRekeys && s.log.AwaitLast(isMigrationOrder, func() { s.Loop.Post(w.Run) }) {
		return Wait
	}
	if _, waits := w.shard.logged.ids[w.id()]; !waits {
		switch outcome, err := w.judge(); {
		case err != nil:
		case outcome.Response == nil:
			return Next
		case outcome.Forgotten && w.stoodIn:
			return w.refuseForGood(outcome.Response.Err)
		}
	}
	return Verdict{action: logStandIn}
}

// refuseForGood has the log remember a refusal that only the leader can give.
func (w *Write) refuseForGood(refusal *memory.Error) Verdict {
	if !w.shard.log.State().LogRefusal(&w.entry, w.wire(), refusal) {
		return RefuseIfLeading(refusal)
	}
	w.refusal = refusal
	return Verdict{action: logRefusal}
}

func isMigrationOrder(kind wire.EntryKind) bool { return kind == wire.MigrationEntry }

// judge returns a response only if the write would not run.
func (w *Write) judge() (shard.Outcome, error) {
	s := w.shard
	b := s.Store.Batch()
	outcome, err := s.log.State().Screen(b, w.wire(), &w.entry)
	err = cmp.Or(b.Discard(), err)
	s.log.Stop(err)
	return outcome, err
}

// A standIn is the Proposer for a write that may not run. If it will after all, it begins again.
type standIn struct{ w *Write }

// Reads is true, since the write is judged by the rows as of this entry.
func (standIn) Reads() bool { return true }

func (standIn) Before() {}

func (p standIn) Applied(applied *shard.Outcome) {
	w, s := p.w, p.w.shard
	if applied == nil {
		w.conclude(nil)
		return
	}
	switch outcome, err := w.judge(); {
	case err != nil:
		w.conclude(nil)
	case outcome.Response != nil && !outcome.Forgotten:
		w.Before()
		w.conclude(&outcome)
	default:
		w.stoodIn = true
		w.endReadErase()
		s.Loop.At(0, func(now time.Duration) {
			delete(s.answering, w.id())
			w.Run(now)
		})
	}
}
