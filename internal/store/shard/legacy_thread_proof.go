package shard

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// threadProof is how far the shard has come with proving the threads of older rows. It needs store floor 7.
type threadProof struct {
	barrier.ThreadProof
	Running bool           `json:"running,omitzero"`
	Cursor  barrier.Cursor `json:"cursor,omitzero"`
	Waiting bool           `json:"waiting,omitzero"` // some owners need another pass once the open re-key has ended
	Doubts  bool           `json:"doubts,omitzero"`  // some row has been set apart
}

// beginThreadProof follows the fence of store version 7. Its pass takes the place of version 6's, should that still run.
func (st *step) beginThreadProof(formerFence memory.Version, order *wire.FenceOrder) {
	raised := formerFence == memory.PlainVersion || st.work.Regrouping != 0
	restored := st.rules.RevisionBase != 0
	mayHaveOldRows := order.LeftFloor5 != 0 || restored
	st.work.Regrouping, st.work.Regroup = 0, barrier.Cursor{}
	if raised || mayHaveOldRows && st.rules.Barrier().Threads().Rekeyed() {
		proof := barrier.ThreadProof{Began: st.time, Raised: raised, LeftFloor5: order.LeftFloor5}
		st.work.Threads = threadProof{ThreadProof: proof, Running: true}
	}
}

// unmended returns the terms of an unfinished pass, for a backup. Without them its restore would trust the rows that the pass had not met.
func (t *threadProof) unmended() wire.Unmended {
	return wire.Unmended{Any: t.Raised || t.Restored, LeftFloor5: t.LeftFloor5}
}

// convertRestoredThreads begins a pass, since the backup may be from before the last one ended.
func (st *step) convertRestoredThreads(plan *wire.RestorePlan) {
	switch rules := st.rules.Barrier(); {
	case rules.Proven && rules.Threads().Rekeyed():
		st.work.Regrouping, st.work.Regroup = 0, barrier.Cursor{}
		ofVersion5 := plan.Fences.Store < memory.WholeVersion || plan.Unmended.Any
		proof := barrier.ThreadProof{Began: st.time, Restored: ofVersion5, LeftFloor5: plan.Unmended.LeftFloor5}
		st.work.Threads = threadProof{ThreadProof: proof, Running: true}
	case rules.Whole && rules.Threads().WentByKeys():
		st.beginRegrouping()
	}
}

// rekeysRows reports whether a re-key has begun whose outcome may bear on threads.
func (s *State) rekeysRows() bool {
	threads := s.rules.Barrier().Threads()
	return threads.UnderWay() || threads.Rekeyed() && s.work.Migration.Closed()
}

// provesThreads reports whether a sweep has a batch of the pass to run.
func (s *State) provesThreads() bool {
	return s.work.Threads.Running || s.work.Threads.Waiting && !s.rekeysRows()
}

// proveThreads runs a batch of the pass. It leaves evidence as a put would, or a restore would have a row follow the lifetime that it has left.
func (st *step) proveThreads(v *barrier.View) {
	t, rekeying := &st.work.Threads, st.rekeysRows()
	if t.Waiting && !rekeying {
		t.Running, t.Waiting, t.Cursor = true, false, barrier.Cursor{}
	}
	var found barrier.Findings
	done := v.Pass(&t.Cursor, func(o *barrier.Owner, from uint64) (next uint64) {
		parted := st.beginNotes(o)
		next = o.ProveThreads(from, t.ThreadProof, rekeying, &found, func(before, after barrier.Live) {
			parted.Outcome(before, after.ExpiresWith(), after.OwnDeadline())
		})
		st.work.Journal.Record(st.batch, &parted)
		return next
	})
	t.Running, t.Waiting, t.Doubts = !done, t.Waiting || found.Waiting, t.Doubts || found.Doubts
	if !t.Running && !t.Waiting {
		t.ThreadProof = barrier.ThreadProof{}
	}
}

var (
	errProving = memory.Errorf(memory.Unavailable,
		"the shard is still mending the threads that a re-key may have split or merged, after the raise of the store floor or a restore; try again shortly")
	errProofAwaitsRekey = memory.Errorf(memory.Unavailable,
		"this owner has threads from store floor 5, whose mending waits for the open re-key; commit that or roll it back")
)

// errDoubt names no record, since it is remembered.
func errDoubt(revision uint64) *memory.Error {
	return memory.Errorf(memory.Conflict, "after a re-key below store floor 6, nothing shows which thread the owner's record at revision %d is in; "+
		"put each record that a list shows with thread_in_doubt again, with the expires_with that it is to have or with none, or erase it", revision)
}

// A threadGate refuses the writes of one entry that could move too many or too few of an owner's records.
type threadGate struct {
	ready bool // the pass has nothing left to do for the owner
	clear map[memory.Namespace]bool
}

// idle reports whether no write can be refused.
func (t *threadProof) idle() bool { return !t.Running && !t.Waiting && !t.Doubts }

func (g *threadGate) checkReady(st *step, o *barrier.Owner) *memory.Error {
	t := &st.work.Threads
	if g.ready || !o.Threads().Rekeyed() {
		return nil
	}
	unvisited := t.Running && o.Place().Compare(t.Cursor.Place) >= 0
	left := t.Waiting && o.AwaitsRekey()
	g.ready = !unvisited && !left || o.NeedsNoProof(t.ThreadProof)
	switch {
	case g.ready:
		return nil
	case left && st.rekeysRows():
		return errProofAwaitsRekey
	}
	return errProving
}

func (g *threadGate) checkThread(o *barrier.Owner, thread memory.Namespace) *memory.Error {
	if g.clear[thread] {
		return nil
	}
	if revision := o.DoubtIn(thread); revision != 0 {
		return errDoubt(revision)
	}
	if g.clear == nil {
		g.clear = map[memory.Namespace]bool{}
	}
	g.clear[thread.Clone()] = true
	return nil
}

// checkMove is for a touch or a renewal.
func (g *threadGate) checkMove(st *step, o *barrier.Owner, live barrier.Live) *memory.Error {
	if st.work.Threads.idle() || live.ExpiresWith() == nil {
		return nil
	}
	if live.InDoubt() {
		return errDoubt(live.Revision())
	}
	if refusal := g.checkReady(st, o); refusal != nil {
		return refusal
	}
	if thread, has := live.Thread(); has {
		return g.checkThread(o, thread)
	}
	return nil
}

// checkProven is for a put or a touch. A put that replaces a record in doubt is the mend, and passes.
func (w *writing) checkProven(op *wire.Op) *memory.Error {
	if w.work.Threads.idle() || op.Kind != wire.Touch && op.ExpiresWith == nil {
		return nil
	}
	live, alive := w.owner.Alive(w.req.NameOf(op))
	if op.Kind == wire.Touch {
		if !alive {
			return nil
		}
		return w.gate.checkMove(w.step, w.owner, live)
	}
	mends := alive && live.InDoubt()
	if refusal := w.gate.checkReady(w.step, w.owner); refusal != nil || mends {
		return refusal
	}
	return w.gate.checkThread(w.owner, *op.ExpiresWith)
}

// checkRenewable refuses an entry of renewals as a whole.
func (st *step) checkRenewable(batch *renewBatch) (*memory.Error, error) {
	if st.work.Threads.idle() {
		return nil, nil
	}
	var gate threadGate
	v := barrier.Read(st.batch, st.rules.Barrier(), st.time, 0)
	o := v.Owner(batch.Place)
	for _, revision := range batch.Revisions {
		row := o.Row(revision)
		if row == nil {
			continue
		}
		if live, fate := o.Judge(row); fate == barrier.Alive {
			if refusal := gate.checkMove(st, o, live); refusal != nil {
				return refusal, v.Err()
			}
		}
	}
	return nil, v.Err()
}

// awaitsProof reports whether a refusal ends with the pass. Such a write is not remembered, so that it can be tried again.
func awaitsProof(refusal *memory.Error) bool {
	return refusal == errProving || refusal == errProofAwaitsRekey
}
