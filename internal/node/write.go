package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/kv"
	"github.com/lanternway/lethe/internal/memory"
	"github.com/lanternway/lethe/internal/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A write is a request on its way through the log.
type write struct {
	*request
	shard *shardGroup
	// The state just before its entry, if it also reads.
	state    *shard.State
	snapshot kv.Snapshot
	// The note that the backup target must have before it is answered, or zero.
	stream wire.Stream
	note   uint64
	taking *memory.Hash // the owner's place, if it reads and erases
}

// A batch that reads and erases is answered only when the owner's earlier replies
// have lapsed, and its own reads must still be valid then. Otherwise it would be
// repeated, and its reads would miss what it had erased. So it is logged only if
// that wait, a commit and its own validity fit in the longest validity.
const (
	takingValidity  = wire.BatchValidity
	commitAllowance = 150 * time.Millisecond
)

var errRepliesOut = memory.Errorf(memory.Unavailable,
	"other replies for this owner stay valid for too long for a batch to both read and erase; read first, and erase in a second request")

// beginTaking reports whether the batch fits. It counts the owner's other such
// batches that are in the log already, since each will add its validity to the
// wait. Until endTaking, the owner's readers cannot make that wait much longer.
func (w *write) beginTaking(now time.Duration) bool {
	s, place := w.shard, w.shard.state.Place(w.Owner)
	w.Validity = min(w.Validity, takingValidity)
	s.mu.Lock()
	defer s.mu.Unlock()
	wait := max(s.node.horizon.ClearAt(place, s.tookOver), now+commitAllowance) - w.arrived
	if wait+time.Duration(s.taking[place]+1)*takingValidity > wire.MaxValidity {
		return false
	}
	w.taking = &place
	s.taking[place]++
	return true
}

func (w *write) endTaking() {
	if s, place := w.shard, w.taking; place != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.taking[*place]--; s.taking[*place] == 0 {
			delete(s.taking, *place)
		}
	}
}

func (s *shardGroup) write(req *request, now time.Duration) {
	w := &write{request: req, shard: s}
	p := proposal{done: w.applied}
	if req.Reads() {
		// A shorter one could lapse on the way, and a repeat's reads come after its writes.
		req.Validity, req.length = max(req.Validity, takingValidity), req.likelyLength()
		p.before = func(e *wire.Entry) { w.state, w.snapshot = s.state.At(e.Time), s.node.store.Snapshot() }
	}
	s.noteTerm(now)
	switch present := s.node.clock.Present(now); {
	case !s.replica.Leading():
		s.redirect(req, now)
	case !s.state.Founded():
		req.refuse(errUnfounded)
	case s.state.GaveAway(req.Owner) != nil:
		// Applying it would refuse it too, but leave its content in a log that its purge does not wait for.
		req.answer(s.state.GaveAway(req.Owner))
	case s.mayBeGivingAway(req.Owner):
		req.refuse(errUnsettled)
	case present == 0:
		req.refuse(errNoClock)
	case s.node.backedUp(req, now):
		req.refuse(errNoLane)
	case req.Reads() && req.Erases() && !w.beginTaking(now):
		req.refuse(errRepliesOut)
	case !s.propose(&wire.Entry{Kind: wire.WriteEntry, Time: max(present, req.present), Keys: req.keys, Body: req.body}, now, p):
		w.endTaking()
		s.redirect(req, now)
	}
}

// applied answers a write whose entry a majority has synced.
func (w *write) applied(result *applied) {
	defer w.endTaking()
	if result == nil {
		w.refuse(errUnknown)
		return
	}
	n, resp := w.shard.node, result.Response
	w.stream, w.note = w.shard.state.Journal().Stream, result.Note

	// An erase has hidden its records by now, but is confirmed only once every
	// reply that could hold them has lapsed.
	var confirmAt time.Duration
	if result.Hid {
		confirmAt = n.horizon.ClearAt(resp.Place, w.shard.tookOver)
	}
	if w.snapshot == nil {
		w.answerAt(confirmAt, resp)
		return
	}

	// The batch's own reads stay valid through that wait. Any later erase is
	// applied after this note, on this same loop.
	_, resp.Validity = w.shard.grant(w.request, w.Validity+max(confirmAt, n.host.Elapsed())-w.arrived)
	w.runReads(confirmAt, resp)
}

// runReads runs the reads of a batch that has been applied, and answers it.
func (w *write) runReads(confirmAt time.Duration, resp *wire.Response) {
	n := w.shard.node
	n.offLoop(w.request, func(p *pace) {
		answer := func(reads *wire.Response, corrupt error) {
			if err := cmp.Or(w.snapshot.Close(), corrupt); err != nil {
				n.failRead(w.request, err, errUnknown)
				return
			}
			n.post(func(time.Duration) { w.answerAt(confirmAt, w.withReads(resp, reads)) })
		}
		if resp.Err != nil {
			answer(nil, nil)
			return
		}
		var from kv.Reader = w.snapshot
		if p != nil {
			p.Reader, from = from, p
		}
		reads, corrupt := w.read(from, usualReplyBytes)
		if p != nil && p.overrun {
			w.length = huge
			w.runReads(confirmAt, resp)
			return
		}
		if corrupt != nil || reads.Err != shard.ErrBulky || !n.inBulkyLane(w.request, func(*pace) { answer(w.read(w.snapshot, wire.MaxRecordsBytes)) }) {
			answer(reads, corrupt)
		}
	})
}

func (w *write) read(from kv.Reader, mostBytes int) (*wire.Response, error) {
	reads, _, err := w.state.ReadUpTo(mostBytes, from, &w.Request, 0, nil)
	return reads, err
}

// answerAt answers no sooner than the given time, and only once the backup target
// has the write's evidence.
func (w *write) answerAt(at time.Duration, resp *wire.Response) {
	if note := w.note; note != 0 {
		w.note = 0
		w.shard.awaitNote(w.stream, note, func(unconfirmed *memory.Error) {
			if unconfirmed != nil {
				resp = wire.Refusal(unconfirmed)
			}
			w.answerAt(at, resp)
		})
		return
	}
	if at == 0 {
		w.answer(resp)
	} else {
		w.shard.node.timers.add(at, func(time.Duration) { w.answer(resp) })
	}
}

// withReads fills in the results of a batch's reads.
func (w *write) withReads(resp, reads *wire.Response) *wire.Response {
	if resp.Err != nil {
		return resp
	}
	if reads.Err != nil {
		return wire.Refusal(memory.Errorf(memory.OutcomeUnknown, "the batch's writes were applied, but its reads failed: %s", reads.Err.Message))
	}
	resp.Epoch = reads.Epoch
	for i := range w.Ops {
		if !w.Ops[i].Kind.Writes() {
			resp.Results[i] = reads.Results[i]
		}
	}
	return resp
}
