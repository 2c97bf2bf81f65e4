package shard

import (
	"cmp"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// checkKey applies a CheckKey.
func (w *writing) checkKey(op *wire.Op, result *wire.Result) *memory.Error {
	name := w.req.NameOf(op)
	if err := w.rules.CheckName(name); err != nil {
		return err
	}
	if live, alive := w.owner.Alive(name); alive {
		result.Revision, result.ExpiresAt = live.Revision(), live.Header().ExpiresAt
	} else if op.IfRevision == nil {
		return memory.Errorf(memory.NotFound, "the check found no live record; read again and redo the work")
	}
	return checkRevision(op, result.Revision)
}

// expiresWith returns the origin of the namespace whose lifetime a put shares, or nil.
func (w *writing) expiresWith(op *wire.Op) *memory.Namespace {
	if op.ExpiresWith == nil {
		return nil
	}
	return new(w.owner.Threads().Origin(w.req.NameOf(op), *op.ExpiresWith))
}

var (
	errLineOutsideThread = memory.Errorf(memory.InvalidRequest, "expires_with must be the line's namespace, or its first labels; edit it together with the namespace, or remove it")
	errThreadRenamed     = memory.Errorf(memory.Conflict, "a re-key has renamed the lifetime of expires_with; give the name that it has given that namespace")
	errThreadUnderWay    = memory.Errorf(memory.Conflict, "a re-key is under way that would take this record out of the thread of expires_with, or merge that with another; "+
		"leave out expires_with, or wait until the re-key ends")
)

// checkThreads refuses a put that would not be stored in the thread that it names.
func (s *State) checkThreads(req *wire.Request) *memory.Error {
	if !req.JoinsThreads() {
		return nil
	}
	threads := s.rules.Barrier().Threads()
	if s.work.Migration.Closed() {
		threads = threads.With(s.rules.Mapping())
	}
	for i := range req.Ops {
		if op := &req.Ops[i]; op.ExpiresWith != nil {
			if refusal := s.checkThread(threads, req.NameOf(op), *op.ExpiresWith); refusal != nil {
				return wire.InOp(refusal, i, len(req.Ops))
			}
		}
	}
	return nil
}

func (s *State) checkThread(threads rekey.Threads, name memory.Name, with memory.Namespace) *memory.Error {
	if thread, in := threads.Of(name, threads.Origin(name, with)); in && thread == with || s.rules.CheckName(name) != nil {
		return nil // the put refuses a retired name, and says why
	}
	switch _, renamed := threads.Successor(name, with); {
	case !with.Covers(name.Namespace):
		return errLineOutsideThread
	case renamed:
		return errThreadRenamed
	}
	return errThreadUnderWay
}

// checkWhole repeats the leader's refusals, which entries from below store floor 6 do not meet.
func (w *writing) checkWhole() *memory.Error {
	if !w.owner.Whole {
		return nil
	}
	return cmp.Or(w.checkThreads(w.req), w.checkFindable(w.req))
}

// noteLifetime leaves evidence of the shared deadline that a write has resulted in, which for an
// older line is not the one that it asked for. Former is the live record that it replaced, if any.
func (w *writing) noteLifetime(op *wire.Op, origin memory.Namespace, before memory.Time, former barrier.Live) {
	o := w.owner
	deadline := o.SharedDeadline(origin)
	if former != (barrier.Live{}) {
		w.notes.Deadline(former, deadline)
		w.notes.Outcome(former, &origin, deadline)
		if former.Shares(&origin) {
			before = former.OwnDeadline() // the lifetime went with it, if it was the only row
		}
	}
	w.unmended = w.unmended || before > w.time && w.awaitsRegrouping() && o.Threads().Lent(w.req.Owner, origin)
	w.notes.Extension(origin, before)
	shortens, copies := deadline < before, op.Line != nil && op.Line.Copies()
	if !shortens && !copies {
		return
	}
	scope := o.LifetimeScope(o.Place(), origin)
	if shortens {
		w.notes.Lifetime(scope, deadline)
	}
	w.evidence().MoveLifetime(w.batch, w.time, op, scope)
}
