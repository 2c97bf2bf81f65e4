package write

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// This file is the reads of a request that also writes. A repeat cannot run again
// those that the writes have changed. So the node sees to it that the first attempt
// is the one that answers, and that its reply leaves with a validity worth having.

var (
	errAnswering      = memory.Errorf(memory.Unavailable, "an earlier attempt at this batch is still being answered")
	errStopping       = memory.Errorf(memory.Unavailable, "the node is about to stop; the next leader will take this batch")
	errMayHaveExpired = memory.Errorf(memory.Unavailable, "the batch reads a record that has expired by one of the two clocks that the node hears, and not yet by the other")
)

// validityPerByte allows for passing a large reply on, through a gateway, at 50 MB/s.
const validityPerByte = 20 * time.Nanosecond

// evidenceValidity is for a batch whose answer waits for the backup target. It is granted
// beforehand, since no renewal can follow once a record that the batch read is erased or
// expires. It is the most that leaves room for a batch that reads and erases behind it.
const evidenceValidity = wire.MaxValidity - wire.BatchValidity

// leastValidity is short, so that the owner's next erase is quick, if a caller whose
// reply lapses can still show that its records live. It cannot for one that the batch
// itself has erased or replaced.
func leastValidity(batch *wire.Request) time.Duration {
	for i := range batch.Ops {
		op := &batch.Ops[i]
		getsIt := func(other wire.Op) bool {
			return other.Kind == wire.Get && other.Key == op.Key && other.Namespace == op.Namespace
		}
		if op.Kind.Erases() || op.Kind.Writes() && slices.ContainsFunc(batch.Ops, getsIt) {
			return wire.BatchValidity
		}
	}
	return wire.DefaultValidity
}

// showsReplaced reports whether a batch's reads hold a record that it has written over.
// Of a list or search, only the results can tell.
func showsReplaced(batch *wire.Request, resp *wire.Response) (shows bool) {
	written := map[memory.Name]bool{}
	for i := range batch.Ops {
		if op := &batch.Ops[i]; op.Kind.Writes() {
			written[memory.Name{Owner: batch.Owner, Namespace: op.Namespace, Key: op.Key}] = true
		}
	}
	for i := range resp.Results {
		_ = resp.Results[i].Records.Each(func(record memory.Record) { shows = shows || written[record.Name] }) // just encoded
	}
	return shows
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
func (w *Write) beginReadErase(now time.Duration) bool {
	s, place := w.shard, w.Place
	w.Validity = min(w.Validity, wire.BatchValidity)
	w.readErase = s.rows.BeginReadErase(place, func(others int) bool {
		wait := max(s.rows.Horizon.ClearAt(place), now+commitAllowance) - w.Arrived
		return wait+time.Duration(others+1)*wire.BatchValidity <= wire.MaxValidity
	})
	return w.readErase
}

func (w *Write) endReadErase() {
	if w.readErase {
		w.readErase = false
		w.shard.rows.EndReadErase(w.Place)
	}
}

// preview has a batch wait for a first run of its reads. While the node is unsure of the present, a reply
// cannot show a record that may have expired. That must be found out before the writes apply.
func (w *Write) preview(now time.Duration) Verdict {
	s, at := w.shard, w.entry.Time
	if w.unshowable != nil {
		return Refuse(w.unshowable)
	}
	if w.previewed || !w.Reads() || s.Clock.Latest(now).Sub(at) <= commitAllowance {
		return Next
	}
	w.previewed = true
	state, snapshot := s.rows.View(w.Place)
	unwritten := &shard.Outcome{Response: &wire.Response{Place: w.Place, Results: make([]wire.Result, len(w.Ops))}}
	s.Reads.Preview(w.Request, state.At(at), snapshot, unwritten, func(resp *wire.Response, corrupt error) {
		if corrupt != nil {
			w.Node.Fail(corrupt)
			return
		}
		if first := resp.FirstDeadline; first != 0 && first < s.Clock.Latest(now) {
			w.unshowable = errMayHaveExpired
		}
		s.Loop.Post(w.Run)
	})
	return Wait
}

// Before implements Proposer. It keeps what the batch's reads will see.
func (w *Write) Before() {
	if state := w.shard.log.State(); w.Reads() {
		w.state, w.snapshot = state.At(w.entry.Time), w.shard.Store.SnapshotOf(state.Place(w.Owner))
	}
}

// complete runs the reads of a batch that has been applied. They stay valid through the wait
// for its answer, since any later erase is applied after this grant.
func (w *Write) complete(confirmAt time.Duration, outcome shard.Outcome) {
	s := w.shard
	validity := w.Validity + max(confirmAt, s.Loop.Now()) - w.Arrived
	lacksEvidence := s.evidence.Lacks(w.note)
	if lacksEvidence {
		validity = max(validity, evidenceValidity)
	}
	outcome.Response.Validity = s.rows.Horizon.Grant(s.log.State().Place(w.Owner), w.Arrived, validity).Validity()
	if !lacksEvidence || outcome.Response.Err != nil || w.Renews() { // a renewal must not wait for the target
		w.runReads(confirmAt, outcome)
		return
	}
	// A reply that waited for the target would keep others out of their room, perhaps only to be dropped.
	s.evidence.Await(w.note, func(unconfirmed *memory.Error) {
		if w.note = (evidence.Note{}); unconfirmed != nil {
			outcome.Response = wire.Refusal(unconfirmed)
		}
		w.runReads(confirmAt, outcome)
	})
}

func (w *Write) runReads(confirmAt time.Duration, outcome shard.Outcome) {
	s := w.shard
	s.Reads.Complete(w.Request, w.state, w.snapshot, &outcome, func(resp *wire.Response, corrupt error) {
		if corrupt != nil {
			w.fail(corrupt)
			return
		}
		w.EndByDeadline(resp, s.Clock)
		s.rows.BuildIndex(w.Request, resp)
		if w.Validity < wire.BatchValidity && showsReplaced(w.wire(), resp) {
			w.Validity = wire.BatchValidity // answerFresh extends the reply's to this
		}
		s.Loop.Post(func(now time.Duration) { w.renewReads(confirmAt, now, resp) })
	})
}

// renewReads renews what the reads of an applied batch have found.
// Its writes stand whatever happens here, so a failure leaves its outcome open.
func (w *Write) renewReads(confirmAt, now time.Duration, resp *wire.Response) {
	if w.Fingerprint != 0 && w.Present > w.NotAfter {
		// A late repeat gets its first result, but may be a copy that was held up, and so changes nothing.
		w.release(confirmAt, resp)
		return
	}
	renewal := shard.NewRenewal(w.wire(), resp).RememberedBy(w.shard.log.State(), w.Present)
	w.Caller.Renew(renewal, now, func(refusal *wire.Response) {
		if refusal != nil {
			w.answer(wire.Refusal(ErrUnknown))
		} else {
			w.release(confirmAt, renewal.Response())
		}
	})
}

// answerFresh answers a batch, after extending a validity that slow reads or a long wait
// have used up. That takes what a new read takes: a confirmed leader, and a grant
// before the snapshot. If it fails, the caller finds the reply lapsed, and repeats.
func (w *Write) answerFresh(resp *wire.Response) {
	s := w.shard
	now := s.Loop.Now()
	wanted := w.Validity + time.Duration(resp.RecordBytes())*validityPerByte
	if left := w.Arrived + resp.Validity - now; left >= min(wanted, wire.MaxValidity)-min(w.Validity, wire.BatchValidity)/2 {
		w.answer(resp)
		return
	}
	s.log.Confirm(now, func(confirmed bool) {
		confirmedAt := s.Loop.Now()
		present, latest := s.Clock.Present(confirmedAt), s.Clock.Latest(confirmedAt)
		// In another term, another leader may have acknowledged a repeat.
		if term, _ := s.log.Tenure(); !confirmed || term != w.term || present == 0 || s.log.State().AdmitKeys(w.Permit.Keys()) != nil {
			w.answer(resp)
			return
		}
		granted := s.rows.Horizon.Grant(resp.Place, now, wanted).Validity()
		state, snapshot := s.rows.View(resp.Place)
		s.Loop.Go(func() {
			holds, corrupt := state.StillHolds(snapshot, w.state, w.wire(), resp, latest)
			if err := cmp.Or(snapshot.Close(), corrupt); err != nil {
				w.fail(err)
				return
			}
			if taken := now - w.Arrived; holds {
				resp.Validity = taken - taken/1000 + granted // the caller's clock may run slower
			}
			s.Loop.Post(func(time.Duration) { w.answer(resp) })
		})
	})
}
