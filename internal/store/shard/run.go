package shard

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A Run applies consecutive entries to one batch, and stores the shard's state once, at its End.
// What the store then holds does not depend on how the log was cut into runs.
type Run struct {
	first         *State
	before, state State // around the entry in hand
	batch         packed.Batch
	step          step
}

var spareRuns = sync.Pool{New: func() any { return new(Run) }}

// Begin starts a Run, which sets the batch's savepoints. The State stays as it is.
func (s *State) Begin(b packed.Batch) *Run {
	r := spareRuns.Get().(*Run)
	r.first, r.state, r.batch = s, *s, b
	r.step.State, r.step.work = &r.state, *s.work
	return r
}

// Apply applies the entry at this index of the log. After an error the replica must stop,
// and the batch must not be committed.
func (r *Run) Apply(index uint64, e *wire.Entry) (Outcome, error) {
	before, st := &r.before, &r.step
	r.batch.Keep()
	*before, st.time = r.state, r.state.timeAt(e.Time)
	st.batch, st.index, st.look, st.aim = r.batch, index, e.Look, e.Aim
	outcome, err := st.apply(e)
	if err != nil {
		return Outcome{}, fmt.Errorf("shard %d cannot apply entry %d: %w", st.id, index, err)
	}
	if !st.Founded() {
		r.state, st.work = *before, *before.work
		return outcome, nil
	}
	if err := cmp.Or(st.noteUpgrade(before), st.beginSurvey(before)); err != nil {
		return Outcome{}, err
	}
	if e.Kind != wire.WriteEntry && e.Kind != wire.RenewEntry && e.Kind != wire.TimeEntry {
		st.changes.ChangeAll(st.time)
	}
	if st.noteRules(before); st.work != *before.work {
		r.state.work = new(st.work)
	}
	return outcome, nil
}

// End stores the state after the last entry, and returns it. The Run may not be used again.
func (r *Run) End() *State {
	next := r.first
	if r.state.time != next.time {
		next = new(r.state)
		next.store(r.batch, r.first)
		next.justLoaded = false
	}
	*r = Run{}
	spareRuns.Put(r)
	return next
}

// Apply is a Run of one entry.
func (s *State) Apply(b packed.Batch, index uint64, e *wire.Entry) (*State, Outcome, error) {
	r := s.Begin(b)
	outcome, err := r.Apply(index, e)
	if err != nil {
		return nil, Outcome{}, err
	}
	return r.End(), outcome, nil
}
