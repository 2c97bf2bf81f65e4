package shard

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// This file mends the threads of store version 5, whose records may lie in several lifetimes.

// moveParts follows a write to a thread that store version 5 may have split. A copy gives no deadline here and now.
func (w *writing) moveParts(op *wire.Op, origin memory.Namespace) {
	if op.Line != nil && op.Line.Copies() {
		return
	}
	o := w.owner
	w.unmended = w.unmended || w.awaitsRegrouping() &&
		slices.ContainsFunc(o.Threads().Borrowed(w.req.NameOf(op), origin), func(other memory.Namespace) bool { return o.SharedDeadline(other) > w.time })
	for _, part := range o.Threads().Parts(w.req.NameOf(op), origin) {
		if before := o.SharedDeadline(part); before > w.time {
			w.giveWord(op, &memory.Record{ExpiresWith: &part, ExpiresAt: o.SharedDeadline(origin)})
			o.MovePart(part, origin)
			w.noteLifetime(op, part, before, barrier.Live{})
		}
	}
}

var errRegrouping = memory.Errorf(memory.Unavailable, "the shard is still mending the threads that a re-key has merged, after the raise of the store floor or a restore; try again shortly")

// awaitsRegrouping reports whether the owner may still have rows of one thread in the lifetime of another.
func (w *writing) awaitsRegrouping() bool {
	return w.work.Regrouping != 0 && w.owner.Place().Compare(w.work.Regroup.Place) >= 0
}

func (st *step) beginRegrouping() { st.work.Regrouping, st.work.Regroup = st.time, barrier.Cursor{} }

// regroup leaves evidence as a put would, or a restore would have a row follow the lifetime that it has left.
func (st *step) regroup(o *barrier.Owner, from uint64) (next uint64) {
	notes := st.beginNotes(o)
	next = o.Regroup(from, st.work.Regrouping, func(before, after barrier.Live) {
		notes.Outcome(before, after.ExpiresWith(), after.OwnDeadline())
	})
	st.work.Journal.Record(st.batch, &notes)
	return next
}
