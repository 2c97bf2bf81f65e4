package shard

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// A sweepBatch is the body of a SweepEntry. Each replica
// finds the same rows from its own cursors, and judges them at the entry's time.
type sweepBatch struct {
	Rows int `json:"rows"` // for each kind of sweeping, so that none starves another
	// DeadRun, if set, replaces all kinds with one owner's rows from there down.
	DeadRun *wire.RowRef `json:"pile,omitempty"`
	Convert bool         `json:"convert,omitzero"` // it also packs rows of store version 2, and moves loose bodies
}

// SweepRows is the usual size of a batch.
const SweepRows = 128

// NextSweep returns the entry for the next batch of housekeeping, or nil if
// there is none. Finding that out costs one seek.
func (s *State) NextSweep(r kv.Reader, present memory.Time, rows int) *wire.Entry {
	if s.SweepDueAt(s.NextExpiry(r)) <= max(s.time, present) {
		return Sweep(rows)
	}
	return nil
}

// NextExpiry returns when the first bucket of the expiry index comes due.
func (s *State) NextExpiry(r kv.Reader) memory.Time {
	if !s.Founded() {
		return memory.LastTime
	}
	return s.rules.Barrier().NextExpiry(r, s.work.Expiry)
}

// SweepDueAt returns the time from which a sweep has work, unless another entry is applied first.
func (s *State) SweepDueAt(nextExpiry memory.Time) memory.Time {
	if !s.Founded() || s.Closed() { // a restore may file rows that are due already
		return memory.LastTime
	}
	w := s.work
	if w.Erased || w.Reviewing || w.Regrouping != 0 || s.provesThreads() {
		return 0
	}
	return min(w.Windows.outdatedAt(), w.Reads.outdatedAt(), w.Ledger.DueAt(), nextExpiry)
}

// Sweep returns the entry for a batch of housekeeping, whether or not there is any.
func Sweep(rows int) *wire.Entry { return wire.JSONEntry(wire.SweepEntry, sweepBatch{Rows: rows}) }

// Reviewing reports whether sweeps file the rows anew, after a change of policies.
func (s *State) Reviewing() bool { return s.work.Reviewing }

// SweepDeadRun returns the entry that deletes the dead rows at the top of a run of them.
func SweepDeadRun(deadRun wire.RowRef, rows int) *wire.Entry {
	return wire.JSONEntry(wire.SweepEntry, sweepBatch{Rows: rows, DeadRun: &deadRun})
}

func (st *step) sweepDeadRun(batch *sweepBatch, outcome *Outcome) error {
	if !st.rules.Range.Contains(batch.DeadRun.Place) {
		return nil
	}
	v, found := st.editInPassing(), false
	o := v.Owner(batch.DeadRun.Place)
	v.Allow(batch.Rows)
	next := o.Visit(o.All(batch.DeadRun.Revision), func(row *barrier.Row) {
		_, alive := o.Reap(row)
		found = found || !alive
	})
	if outcome.Rows = v.Worked(); found {
		outcome.DeadRun = wire.RowRef{Place: o.Place(), Revision: next}
	}
	return st.settle(v)
}

func (st *step) sweep(batch *sweepBatch, outcome *Outcome) error {
	if batch.DeadRun != nil {
		return st.sweepDeadRun(batch, outcome)
	}
	w, v := &st.work, st.editInPassing()
	st.record(v) // for the passes that mend threads
	w.Windows.forget(st.batch, st.rules.Range, st.time)
	w.Reads.forget(st.batch, st.rules.Range, st.time)
	w.Ledger.Trim(st.batch, st.id, st.time, batch.Rows*keysPerRow)

	v.Allow(batch.Rows)
	noneExpired := v.SweepExpired(&w.Expiry)
	if w.Erased {
		v.Allow(batch.Rows)
		w.Erased = !v.SweepErased()
	}
	if w.Reviewing {
		v.Allow(batch.Rows)
		w.Reviewing = !v.Pass(&w.Review, func(o *barrier.Owner, from uint64) uint64 { return o.Visit(o.All(from), o.Review) })
	}
	if w.Regrouping != 0 {
		if v.Allow(batch.Rows); v.Pass(&w.Regroup, st.regroup) {
			w.Regrouping = 0
		}
	}
	if st.provesThreads() {
		v.Allow(batch.Rows)
		st.proveThreads(v)
	}
	if w.Converting && batch.Convert {
		v.Allow(batch.Rows)
		w.Converting = !v.Pass(&w.Convert, func(o *barrier.Owner, _ uint64) uint64 { return o.Convert() })
	}
	annexed := batch.Convert && st.annexBodies(v, batch.Rows)
	if noneExpired && !w.Erased && !w.Reviewing {
		w.Swept = st.time
	}
	outcome.Rows = v.Worked()
	st.keepRecorded(v)
	if err := st.settle(v); err != nil {
		return err
	}
	if annexed {
		if err := st.amend(func(r *rules.Rules) { r.LooseBodies = false }); err != nil {
			return err
		}
	}
	if w.Reviewing || len(st.rules.Ended) == 0 {
		return nil
	}
	return st.amend(func(r *rules.Rules) { r.Ended = nil })
}
