package shard

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/store/barrier"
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
	st.before = before.time
	outcome, err := st.apply(e)
	if err != nil {
		return Outcome{}, fmt.Errorf("shard %d cannot apply entry %d: %w", st.id, index, err)
	}
	if !st.Founded() {
		r.state, st.work = *before, *before.work
		return outcome, nil
	}
	if err := cmp.Or(st.noteUpgrade(before), st.beginAnnexing(before), st.beginSurvey(before)); err != nil {
		return Outcome{}, err
	}
	if !marksItsChanges(e.Kind) || st.rules != before.rules && e.Kind != wire.CheckEntry {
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
		next.recorded, next.recordedAfter = r.step.scratch.recorder.Take(), r.first.lastChange
	}
	r.release()
	return next
}

func (r *Run) release() {
	r.step.scratch.rows.End()
	rows, recorder := r.step.scratch.rows, r.step.scratch.recorder
	*r = Run{}
	r.step.scratch.rows, r.step.scratch.recorder = rows, recorder
	spareRuns.Put(r)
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

// scratch is the memory that one write after another uses, so that a put allocates only its response.
type scratch struct {
	req      wire.Request
	coder    codec.Coder
	writing  writing
	rows     barrier.Reading
	recorder backup.Recorder // it is empty between runs
	oneOp    [1]wire.Op
	key      [64]byte
	value    [128]byte
}

// decode returns a request that is valid until the next call.
func (s *scratch) decode(body []byte) (*wire.Request, error) {
	s.req, s.coder = wire.Request{Ops: s.oneOp[:0]}, codec.Decoder(body)
	s.req.Code(&s.coder)
	return &s.req, s.coder.Finish()
}

// briefly keeps a key that has just been made off the heap. The copy is valid until the next call.
func (s *scratch) briefly(key []byte) []byte { return append(s.key[:0], key...) }

// Try evaluates a WriteEntry ahead of its turn, only to make its reads. The batch must be discarded.
func (s *State) Try(b packed.Batch, e *wire.Entry) {
	r := s.Begin(b)
	defer r.release()
	r.step.trial = true
	_, _ = r.Apply(0, e) // its turn will meet the same error
}
