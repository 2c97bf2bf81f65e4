package write

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/wire"
)

// A write passes these stages on its way into the log. A stage only gives a Verdict, and Run acts on it.
//
//   - After any wait the write starts again at route, since the state may have changed.
//   - Screen comes before admit, or a write that has applied could be refused.
//   - The last pass, from route to the proposal, is one turn of the loop.
func (w *Write) pass(now time.Duration) Verdict {
	for _, stage := range [...]func(*Write, time.Duration) Verdict{
		(*Write).route,   // Do we lead this owner, and know the time?
		(*Write).pace,    // Should bulk work wait?
		(*Write).look,    // What do its puts replace?
		(*Write).ready,   // Is the evidence indexed, and is there a lane for the reads?
		(*Write).screen,  // Is it a repeat, late or shut out?
		(*Write).epochs,  // Must it be answered without an erase that the target lacks?
		(*Write).follow,  // Is the import that it names in the log?
		(*Write).preview, // Might it read an expired record?
		(*Write).order,   // Is it this owner's turn, and is the erase proved?
		(*Write).borrow,  // Do the disks have room for what it does not carry?
		(*Write).admit,   // Is there room?
		(*Write).inTime,  // Is it still in time?
	} {
		if v := stage(w, now); v != Next {
			return v
		}
	}
	return Next
}

// A Verdict is what a stage makes of a write.
type Verdict struct {
	action  action
	refusal *wire.Response
}

type action uint8

const (
	goOn action = iota
	park
	refuseNow
	refuseOnceConfirmed
	logStandIn // in the write's place
	logRefusal // which the stage has put in its entry
)

var (
	// Next passes a write on.
	Next = Verdict{action: goOn}
	// Wait says that the stage will have Run called again.
	Wait = Verdict{action: park}
)

// Refuse answers a write at once.
func Refuse(err *memory.Error) Verdict { return Verdict{refuseNow, wire.Refusal(err)} }

// RefuseIfLeading is for a refusal that rests on the state. As with a read, a former leader's may be old.
func RefuseIfLeading(err *memory.Error) Verdict {
	return Verdict{refuseOnceConfirmed, wire.Refusal(err)}
}

// Run takes a write through the stages, from the first.
func (w *Write) Run(now time.Duration) {
	switch v := w.pass(now); v.action {
	case goOn, logRefusal:
		if w.propose(&w.entry, w, now) {
			w.shard.logged.add(w)
			w.callFollowers(now)
		}
	case logStandIn:
		w.propose(&wire.Entry{Kind: wire.TimeEntry, Time: w.entry.Time}, standIn{w}, now)
	case refuseNow:
		w.Caller.Answer(v.refusal)
	case refuseOnceConfirmed:
		w.refuseOnceConfirmed(v.refusal)
	case park:
	}
}

func (w *Write) refuseOnceConfirmed(refusal *wire.Response) {
	w.shard.log.Confirm(w.Arrived, func(leads bool) {
		if leads {
			w.Caller.Answer(refusal)
		} else {
			w.Caller.Answer(w.shard.log.Redirection())
		}
	})
}

// propose logs an entry for the write, or else answers it.
func (w *Write) propose(e *wire.Entry, p Proposer, now time.Duration) (proposed bool) {
	switch s := w.shard; {
	case w.Reads() && w.Erases() && !w.beginReadErase(now):
		w.Caller.Answer(wire.Refusal(errRepliesOut))
		return false
	case !s.log.Propose(e, now, p):
		w.endReadErase()
		w.Caller.Answer(s.log.Redirection())
		return false
	case w.Reads():
		w.term, _ = s.log.Tenure()
		s.answering[w.id()] = true
	}
	return true
}

// route also begins the entry anew.
func (w *Write) route(now time.Duration) Verdict {
	s, state := w.shard, w.shard.log.State()
	w.Place = state.Place(w.Owner)
	if refusal := s.log.Route(w.Place, now); refusal != nil {
		return Verdict{refuseNow, refusal}
	}
	if err := cmp.Or(state.CheckReach(w.wire(), w.Permit), state.CheckReuse(w.wire(), w.Permit, w.Present)); err != nil {
		return RefuseIfLeading(err)
	}
	present := s.Clock.Present(now)
	if present == 0 {
		return Refuse(s.Clock.Refusal())
	}
	w.entry, w.refusal = wire.Entry{Kind: wire.WriteEntry, Time: max(present, w.Present), Keys: w.Permit.Keys(), Body: w.Body}, nil
	return Next
}

func (w *Write) pace(now time.Duration) Verdict { return w.shard.gate.Pace(w, now) }

// LookAhead spares the loop the write's look. It runs where the request arrives, before Run.
func (w *Write) LookAhead() {
	if found, cached, looked := w.shard.rows.TryLookCached(w.wire()); looked {
		w.found, w.looked, w.cold = found, true, !cached
	}
}

// look happens once, and waits if it takes the disk.
func (w *Write) look(time.Duration) Verdict {
	if !w.looked {
		found, cached := w.shard.rows.LookCached(w.wire())
		w.found, w.looked, w.cold = found, true, !cached
	}
	if s := w.shard; w.cold {
		if next, busy := s.looking[w.Owner]; busy {
			s.looking[w.Owner] = append(next, w)
		} else {
			s.lookOnDisk(w.Owner, []*Write{w})
		}
		return Wait
	}
	if w.entry.Look = w.found; w.wire().Imports() {
		w.entry.Look.Confined = w.Permit.Confined()
	}
	if w.Erases() {
		w.entry.Look.Key = w.Permit.KeyID()
	}
	return Next
}

func (w *Write) ready(time.Duration) Verdict {
	switch s := w.shard; {
	case !w.Erases() && s.evidence.IndexOwed():
		s.Loop.Post(w.Run)
		return Wait
	case !w.Reads():
	case !s.Reads.HasRoomFor(w.Request):
		return Refuse(read.ErrNoLane)
	case s.answering[w.id()]:
		return Refuse(errAnswering)
	case s.Leaving:
		return Refuse(errStopping)
	default:
		w.Validity = max(w.Validity, leastValidity(w.wire()))
	}
	return Next
}

// epochs has a write that may be repeated wait for a failing target before it is logged, and not after. Its outcome can then say what it shows.
func (w *Write) epochs(now time.Duration) Verdict {
	s := w.shard
	if w.Fingerprint == 0 || w.Erases() || s.log.State().StoreFence() < memory.ShownEpochs {
		return Next
	}
	switch epoch, late := s.evidence.Unshipped(w.Place, now); {
	case late:
		w.entry.Look.Unshipped = epoch
	case epoch != 0 && !w.awaitedTarget:
		w.awaitedTarget = true
		s.evidence.AwaitEpochs(&wire.Response{Place: w.Place, Epoch: epoch}, func(bool) { s.Loop.Post(w.Run) })
		return Wait
	}
	return Next
}

func (w *Write) borrow(now time.Duration) Verdict { return w.shard.gate.Borrow(w, now) }

func (w *Write) admit(now time.Duration) Verdict { return w.shard.gate.Admit(w, now) }

// lookOnDisk serves all of an owner's writes that came during its last look. They go on together, and so share a sync.
func (s *Shard) lookOnDisk(owner string, writes []*Write) {
	const most = 64 // so that the lane's job stays short
	if len(writes) == 0 {
		delete(s.looking, owner)
		return
	}
	requests := make([]*wire.Request, min(len(writes), most))
	for i := range requests {
		requests[i] = writes[i].wire()
	}
	s.looking[owner] = writes[len(requests):]
	s.rows.Look(owner, requests, func(looks []wire.Look) {
		s.Loop.Post(func(now time.Duration) {
			s.lookOnDisk(owner, s.looking[owner])
			for i, found := range looks {
				writes[i].found, writes[i].cold = found, false
				writes[i].Run(now)
			}
		})
	})
}
