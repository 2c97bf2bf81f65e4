package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A write is a request on its way through the log.
type write struct {
	*request
	place memory.Hash // the owner's
	// The state just before its entry, if it also reads.
	state    *shard.State
	snapshot packed.Snapshot
	term     uint64 // in which it was logged
	batch    batchID
	// The note that the backup target must have before it is answered, or zero.
	stream    wire.Stream
	note      uint64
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
		w.shard.reads.EndReadErase(w.place)
	}
}

func (s *shardGroup) write(req *request, now time.Duration) {
	if s.putsOff(req, now) {
		return
	}
	if !req.looked && s.replica.Leading() && s.state.WantsLook(req.wire()) && !s.look(req) {
		return
	}
	w := &write{request: req, place: s.state.Place(req.Owner)}
	if req.Reads() {
		req.Validity = max(req.Validity, leastValidity(req.wire()))
		w.batch = batchID{w.place, req.ID}
	}
	s.noteTerm(now)
	present := s.node.clock.Present(now)
	entry := &wire.Entry{Kind: wire.WriteEntry, Time: max(present, req.Present), Keys: req.Permit.Keys(), Body: req.body, Fresh: req.fresh}
	switch {
	case !s.replica.Leading():
		s.redirect(req, now)
	case !s.state.Founded():
		req.refuse(errUnfounded)
	case s.state.GaveAway(req.Owner) != nil:
		// Applying it would refuse it too, but leave its content in a log that its purge does not wait for.
		req.answer(s.state.GaveAway(req.Owner))
	case s.mayBeGivingAway(req.Owner):
		req.refuse(errUnsettled)
	case s.refusesReach(req):
	case present == 0:
		req.refuse(s.node.clock.Refusal())
	case !req.Erases() && s.indexOwed():
		s.node.loop.Post(func(now time.Duration) { s.write(req, now) })
	case req.Reads() && w.refusesReads():
	case w.mayNotRun(entry):
		w.log(w.proposeStandIn, entry, now)
	case w.previews(entry, now):
	case w.awaitsTurn(now):
	case w.held(entry, now):
	case s.refusesForRoom(w, now):
	case !w.inTime():
		req.refuse(errMayBeLate)
	default:
		w.log(w.propose, entry, now)
	}
}

// refusesReads reports whether the node cannot run a batch's reads now, and then answers it.
func (w *write) refusesReads() bool {
	switch s := w.shard; {
	case !s.node.reads.HasRoomFor(&w.Request):
		w.refuse(read.ErrNoLane)
	case s.answering[w.batch]:
		w.refuse(errAnswering)
	case s.node.leaveBy != 0:
		w.refuse(errStopping)
	default:
		return false
	}
	return true
}

// log proposes a write in one way or the other, or else answers it.
func (w *write) log(propose func(*wire.Entry, time.Duration) bool, e *wire.Entry, now time.Duration) {
	switch s := w.shard; {
	case w.Reads() && w.Erases() && !w.beginReadErase(now):
		w.refuse(errRepliesOut)
	case !propose(e, now):
		w.endReadErase()
		s.redirect(w.request, now)
	case w.Reads():
		w.term, s.answering[w.batch] = s.term, true
	}
}

func (w *write) propose(e *wire.Entry, now time.Duration) (proposed bool) {
	s := w.shard
	proposed = s.propose(e, now, proposal{request: w.request, before: w.keepState, done: func(result *applied) {
		s.logged.remove(w)
		w.applied(result)
	}})
	if proposed {
		s.logged.add(w)
		*s.puts.of(w.place) += w.putBytes()
	}
	return proposed
}

// keepState runs just before the write applies.
func (w *write) keepState(e *wire.Entry) {
	if s := w.shard; w.Reads() {
		w.state, w.snapshot = s.state.At(e.Time), s.node.store.SnapshotOf(s.state.Place(w.Owner))
	}
}

// look finds out whether a request's names are new. If that takes the disk it reports
// false, and the write begins again afterwards.
func (s *shardGroup) look(req *request) (done bool) {
	req.looked = true
	if req.fresh, done = s.reads.LookCached(req.wire()); !done {
		s.reads.Look(req.wire(), func(fresh *wire.Fresh) {
			s.node.loop.Post(func(now time.Duration) {
				req.fresh = fresh
				s.write(req, now)
			})
		})
	}
	return done
}

// answer ends a write that has been proposed.
func (w *write) answer(resp *wire.Response) {
	delete(w.shard.answering, w.batch)
	w.request.answer(resp)
}

// applied answers a write whose entry a majority has synced.
func (w *write) applied(result *applied) {
	defer w.endReadErase()
	if w.turn.end(); result == nil {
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
	w.stream, w.note = w.shard.state.Journal().Stream, w.shard.noteFor(w.wire(), &result.Outcome)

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
	if w.note > w.shard.journal().Shipped {
		validity = max(validity, evidenceValidity)
	}
	resp.Validity = n.reads.Horizon.Grant(w.shard.state.Place(w.Owner), w.Arrived, validity).Validity()
	w.runReads(confirmAt, &result.Outcome)
}

// answerAt answers no sooner than the given time, and only once the backup target
// has the write's evidence.
func (w *write) answerAt(at time.Duration, resp *wire.Response) {
	if note := w.note; note != 0 {
		w.note = 0
		w.shard.awaitNote(w.stream, note, func(unconfirmed *memory.Error) {
			if unconfirmed != nil && resp.Err != nil && resp.Err.Code != memory.OutcomeUnknown {
				resp = wire.Refusal(errRefusalOverdue)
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
