package write

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	// ErrUnknown answers a request whose entry may or may not apply.
	ErrUnknown = memory.Errorf(memory.OutcomeUnknown, "the leader changed before the entry was committed")
	// errRetiredMeanwhile replaces an outcome that could tell a confined key about another tenant.
	errRetiredMeanwhile = memory.Errorf(memory.OutcomeUnknown, "a migration retired the owner's name while the write waited in the log")
)

// conclude goes on with a write whose entry, or stand-in, is over.
func (w *Write) conclude(outcome *shard.Outcome) {
	defer w.endReadErase()
	if outcome == nil {
		w.answer(wire.Refusal(ErrUnknown))
		return
	}
	s := w.shard
	if s.log.State().CheckReach(w.wire(), w.Permit) != nil {
		outcome.Response = &wire.Response{Err: errRetiredMeanwhile, Place: outcome.Response.Place}
	}
	resp := outcome.Response
	if meant := shard.StandsFor(resp.Err); meant != nil && w.refusal != nil && wire.FailAlike(meant, w.refusal) {
		resp.Err = w.refusal
	} else if meant != nil {
		resp.Err = shard.WithoutEpoch(meant)
	}
	w.note = s.evidence.NoteFor(w.wire(), outcome)

	// An erase has hidden its records by now, but is confirmed only once every
	// reply that could hold them has lapsed.
	var confirmAt time.Duration
	if outcome.Hid {
		confirmAt, w.hidAt = s.rows.Horizon.ClearAt(resp.Place), s.Loop.Now()
	}
	if w.snapshot == nil {
		w.release(confirmAt, resp)
	} else {
		w.complete(confirmAt, *outcome)
	}
}

// release answers no sooner than the given time, and only once the backup target
// has the write's evidence.
func (w *Write) release(at time.Duration, resp *wire.Response) {
	switch s, note := w.shard, w.note; {
	case !note.IsZero():
		w.note = evidence.Note{}
		s.evidence.Await(note, func(unconfirmed *memory.Error) {
			switch {
			case unconfirmed == nil:
				w.release(at, resp)
			case resp.Err != nil && resp.Err.Code != memory.OutcomeUnknown:
				w.release(at, wire.Refusal(evidence.ErrRefusalOverdue))
			default:
				w.release(at, wire.Refusal(unconfirmed))
			}
		})
	case at != 0:
		s.Loop.At(at, func(time.Duration) { w.release(0, resp) })
	case w.snapshot != nil && resp.Err == nil:
		w.answerBatch(resp)
	default:
		w.answer(resp)
	}
}

// answerBatch does the waiting for its epochs first, while its validity can still be extended.
func (w *Write) answerBatch(resp *wire.Response) {
	if shipper := w.shard.evidence; resp.Unshipped != 0 || shipper.HasShippedEpochs(resp) {
		w.answerFresh(resp)
	} else {
		shipper.AwaitEpochs(resp, func(bool) { w.answerFresh(resp) })
	}
}

// answer ends a write that has been proposed.
func (w *Write) answer(resp *wire.Response) {
	if w.term != 0 {
		delete(w.shard.answering, w.id())
	}
	if w.hidAt != 0 {
		resp.HeldBack = w.shard.Loop.Now() - w.hidAt
	}
	w.Caller.Answer(resp)
}

// fail stops the node, from any goroutine, because its disk has failed a read of an applied batch.
func (w *Write) fail(err error) {
	w.shard.Loop.Post(func(time.Duration) { w.shard.log.Stop(err) })
	w.Caller.Answer(wire.Refusal(ErrUnknown))
}
