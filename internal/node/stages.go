package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/wire"
)

// A write passes these stages on its way into the log. A stage only gives a verdict, and run acts on it.
//
//   - After any wait the write starts again at route, since the state may have changed.
//   - Screen comes before admit, or a write that has applied could be refused.
//   - The last pass, from route to the proposal, is one turn of the loop.
var stages []func(w *write, now time.Duration) verdict

func init() { // a stage that waits refers to run, and so to this list
	stages = append(stages,
		(*write).route,
		(*write).pace,
		(*write).look,
		(*write).ready,
		(*write).screen,
		(*write).preview,
		(*write).order,
		(*write).borrow,
		(*write).admit,
		(*write).inTime,
	)
}

// A verdict is what a stage makes of a write.
type verdict struct {
	action  action
	refusal *wire.Response
}

type action uint8

const (
	goOn action = iota
	park
	refuseNow
	refuseOnceConfirmed
	sendToLeader
	logStandIn
	logRefusal
)

var (
	next     = verdict{action: goOn}
	wait     = verdict{action: park} // the stage has seen to it that the write runs again
	redirect = verdict{action: sendToLeader}
)

func refuse(err *memory.Error) verdict { return verdict{refuseNow, wire.Refusal(err)} }

// refuseIfLeading is for a refusal that rests on the state. As with a read, a former leader's may be old.
func refuseIfLeading(err *memory.Error) verdict {
	return verdict{refuseOnceConfirmed, wire.Refusal(err)}
}

// run takes a write through the stages, from the first.
func (w *write) run(now time.Duration) {
	v := next
	for i := 0; i < len(stages) && v == next; i++ {
		v = stages[i](w, now)
	}
	switch s := w.shard; v.action {
	case goOn, logRefusal:
		w.log((*write).propose, now)
	case logStandIn:
		w.log((*write).proposeStandIn, now)
	case refuseNow:
		w.request.answer(v.refusal)
	case refuseOnceConfirmed:
		w.refuseOnceConfirmed(v.refusal)
	case sendToLeader:
		s.redirect(w.request, now)
	case park:
	}
}

func (w *write) refuseOnceConfirmed(refusal *wire.Response) {
	s := w.shard
	s.confirm(w.Arrived, func(confirmed bool) {
		if confirmed {
			w.request.answer(refusal)
		} else {
			s.redirect(w.request, s.node.host.Elapsed())
		}
	})
}

// log proposes a write in one way or the other, or else answers it.
func (w *write) log(propose func(*write, time.Duration) bool, now time.Duration) {
	switch s := w.shard; {
	case w.Reads() && w.Erases() && !w.beginReadErase(now):
		w.refuse(errRepliesOut)
	case !propose(w, now):
		w.endReadErase()
		s.redirect(w.request, now)
	case w.Reads():
		w.term, s.answering[w.batch] = s.term, true
	}
}

// route asks whether this node leads the owner and knows the time, and begins the entry anew.
func (w *write) route(now time.Duration) verdict {
	s := w.shard
	s.noteTerm(now)
	switch {
	case !s.replica.Leading():
		return redirect
	case !s.state.Founded():
		return refuse(errUnfounded)
	}
	if moved := s.state.GaveAway(w.Owner); moved != nil {
		// Applying it would refuse it too, but leave its content in a log that its purge does not wait for.
		return verdict{refuseNow, moved}
	}
	if s.mayBeGivingAway(w.Owner) {
		return refuse(errUnsettled)
	}
	if err := cmp.Or(s.state.CheckReach(w.wire(), w.Permit), s.state.CheckReuse(w.wire(), w.Permit, w.Present)); err != nil {
		return refuseIfLeading(err)
	}
	present := s.node.clock.Present(now)
	if present == 0 {
		return refuse(s.node.clock.Refusal())
	}
	if w.place = s.state.Place(w.Owner); w.Reads() {
		w.Validity, w.batch = max(w.Validity, leastValidity(w.wire())), batchID{w.place, w.ID}
	}
	w.refusal = nil
	w.entry = wire.Entry{Kind: wire.WriteEntry, Time: max(present, w.Present), Keys: w.Permit.Keys(), Body: w.body}
	return next
}

// look finds out whether the write's names are new, once. It waits if that takes the disk.
func (w *write) look(time.Duration) verdict {
	if s := w.shard; !w.looked && s.state.WantsLook(w.wire()) {
		fresh, cached := s.reads.LookCached(w.wire())
		if w.looked, w.fresh = true, fresh; !cached {
			s.reads.Look(w.wire(), func(fresh *wire.Fresh) {
				w.fresh = fresh
				s.node.loop.Post(w.run)
			})
			return wait
		}
	}
	w.entry.Fresh = w.fresh
	return next
}

// ready asks whether the evidence is indexed, and whether the node could run the write's reads now.
func (w *write) ready(time.Duration) verdict {
	switch s := w.shard; {
	case !w.Erases() && s.evidence.IndexOwed():
		s.node.loop.Post(w.run)
		return wait
	case !w.Reads():
	case !s.node.reads.HasRoomFor(&w.Request):
		return refuse(read.ErrNoLane)
	case s.answering[w.batch]:
		return refuse(errAnswering)
	case s.node.leaveBy != 0:
		return refuse(errStopping)
	}
	return next
}
