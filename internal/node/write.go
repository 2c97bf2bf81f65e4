package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A write is a request on its way through the log.
type write struct {
	*request
	place memory.Hash // the owner's
	entry wire.Entry  // as far as this pass through the stages has made it

	looked     bool // whether its names are new
	fresh      *wire.Fresh
	previewed  bool          // its reads, while the present was unsure
	unshowable *memory.Error // what that found
	paced      bool          // for a replica that lags

	// The state just before its entry, if it also reads.
	state     *shard.State
	snapshot  packed.Snapshot
	term      uint64 // in which it was logged
	batch     batchID
	note      evidence.Note // that the backup target must have before it is answered
	readErase bool
	refusal   *memory.Error // if that is all that its entry holds
}

// A batch that reads and erases is answered only when the owner's earlier replies
// have lapsed, and its own reads must still be valid then. Otherwise it would be
// repeated, and its reads would miss what it had erased. So it is logged only if
// that wait, a commit and its own validity fit in the longest validity.
const commitAllowance = 150 * time.Millisecond

var errRepliesOut = memory.Errorf(memory.Unavailable,
	"other replies for this owner stay valid for too long for a batch to both read and erase; read first, and erase in a second request")

// beginReadErase reports whether the batch fits. It counts the owner's other such
// batches that are in the log already, since each will add its validity to the
// wait. Until endReadErase, the owner's readers cannot make that wait much longer.
func (w *write) beginReadErase(now time.Duration) bool {
	s, place := w.shard, w.place
	w.Validity = min(w.Validity, wire.BatchValidity)
	w.readErase = s.reads.BeginReadErase(place, func(others int) bool {
		wait := max(s.node.reads.Horizon.ClearAt(place, s.tookOver), now+commitAllowance) - w.Arrived
		return wait+time.Duration(others+1)*wire.BatchValidity <= wire.MaxValidity
	})
	return w.readErase
}

func (w *write) endReadErase() {
	if w.readErase {
		w.readErase = false
		w.shard.reads.EndReadErase(w.place)
	}
}

// write begins a request's way through the stages.
func (s *shardGroup) write(req *request, now time.Duration) { (&write{request: req}).run(now) }

func (w *write) propose(now time.Duration) (proposed bool) {
	s := w.shard
	proposed = s.propose(&w.entry, now, proposal{request: w.request, before: w.keepState, done: func(result *applied) {
		s.logged.remove(w)
		w.applied(result)
	}})
	if proposed {
		s.logged.add(w)
	}
	return proposed
}

// keepState runs just before the write applies.
func (w *write) keepState(e *wire.Entry) {
	if s := w.shard; w.Reads() {
		w.state, w.snapshot = s.state.At(e.Time), s.node.store.SnapshotOf(s.state.Place(w.Owner))
	}
}

// answer ends a write that has been proposed.
func (w *write) answer(resp *wire.Response) {
	delete(w.shard.answering, w.batch)
	w.request.answer(resp)
}

// applied answers a write whose entry a majority has synced.
func (w *write) applied(result *applied) {
	defer w.endReadErase()
	if result == nil {
		w.answer(wire.Refusal(errUnknown))
		return
	}
	if w.shard.state.CheckReach(w.wire(), w.Permit) != nil {
		result.Response = &wire.Response{Err: errRetiredMeanwhile, Place: result.Response.Place}
	}
	n, resp := w.shard.node, result.Response
	if meant := shard.StandsFor(resp.Err); meant != resp.Err {
		resp.Err = cmp.Or(w.refusal, meant)
	}
	w.note = w.shard.evidence.NoteFor(w.wire(), &result.Outcome)

	// An erase has hidden its records by now, but is confirmed only once every
	// reply that could hold them has lapsed.
	var confirmAt time.Duration
	if result.Hid {
		confirmAt = n.reads.Horizon.ClearAt(resp.Place, w.shard.tookOver)
	}
	if result.ErasedOwner {
		n.loop.Post(w.shard.announceErase)
	}
	if w.snapshot == nil {
		w.answerAt(confirmAt, resp)
		return
	}

	// The batch's own reads stay valid through that wait. Any later erase is
	// applied after this note, on this same loop.
	validity := w.Validity + max(confirmAt, n.host.Elapsed()) - w.Arrived
	if w.shard.evidence.Lacks(w.note) {
		validity = max(validity, evidenceValidity)
	}
	resp.Validity = n.reads.Horizon.Grant(w.shard.state.Place(w.Owner), w.Arrived, validity).Validity()
	w.runReads(confirmAt, &result.Outcome)
}

// answerAt answers no sooner than the given time, and only once the backup target
// has the write's evidence.
func (w *write) answerAt(at time.Duration, resp *wire.Response) {
	if note := w.note; !note.IsZero() {
		w.note = evidence.Note{}
		w.shard.evidence.Await(note, func(unconfirmed *memory.Error) {
			if unconfirmed != nil && resp.Err != nil && resp.Err.Code != memory.OutcomeUnknown {
				resp = wire.Refusal(evidence.ErrRefusalOverdue)
			} else if unconfirmed != nil {
				resp = wire.Refusal(unconfirmed)
			}
			w.answerAt(at, resp)
		})
		return
	}
	if at == 0 {
		w.answerFresh(resp)
	} else {
		w.shard.node.loop.At(at, func(time.Duration) { w.answerFresh(resp) })
	}
}
