package shard

import (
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
	return new(w.owner.Names.OriginOfLifetime(w.req.NameOf(op), *op.ExpiresWith))
}

var (
	errLineOutsideThread = memory.Errorf(memory.InvalidRequest, "expires_with must be the line's namespace, or its first labels; edit it together with the namespace, or remove it")
	errNoThread          = memory.Errorf(memory.Conflict, "because of a re-key, this key cannot share the lifetime of expires_with, since that would split a thread or merge two; "+
		"leave out expires_with, or keep the thread in a namespace that no re-key leads into or out of")
)

// checkThreads is the leader's refusal of a put that the log would not store in the thread that it names.
func (s *State) checkThreads(req *wire.Request) *memory.Error {
	if !req.JoinsThreads() {
		return nil
	}
	threads := s.names().Threads()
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

func (s *State) checkThread(threads *rekey.Threads, name memory.Name, with memory.Namespace) *memory.Error {
	switch thread, in := threads.Of(name, s.names().OriginOfLifetime(name, with)); {
	case in && thread == with, s.rules.CheckName(name) != nil: // the log refuses a retired name, and says why
		return nil
	case !with.Covers(name.Namespace):
		return errLineOutsideThread
	case in:
		return memory.Errorf(memory.Conflict, "a re-key has renamed the lifetime of expires_with; use %s", thread)
	}
	return errNoThread
}

// noteLifetime leaves evidence of the shared deadline that a write has resulted in, which for an
// older line is not the one that it asked for. Former is the live record that it replaced, if any.
func (w *writing) noteLifetime(op *wire.Op, origin memory.Namespace, before memory.Time, former barrier.Live) {
	o := w.owner
	deadline := o.SharedDeadline(origin)
	if former != (barrier.Live{}) {
		w.notes.Deadline(former, deadline)
		if had := former.ExpiresWith(); had != nil && *had == origin {
			before = former.OwnDeadline() // the lifetime went with it, if it was the only row
		}
	}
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
