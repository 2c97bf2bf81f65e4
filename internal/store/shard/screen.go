package shard

import (
	"cmp"
	"fmt"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// Screen returns the outcome of a request that would not run if it were applied now: it is
// a repeat, late, shut out, or not to be logged. For any other the Response is nil. It only reads the batch.
func (s *State) Screen(b packed.Batch, req *wire.Request, e *wire.Entry) (Outcome, error) {
	r := s.Begin(b)
	defer r.release()
	st := &r.step
	st.time, st.batch, st.look = s.timeAt(e.Time), b, e.Look
	if refusal := st.rules.AdmitKeys(e.Keys); refusal != nil {
		return Outcome{Response: wire.Refusal(refusal)}, nil
	}
	place, outcome, err := st.screen(req)
	if err == nil && outcome.Response == nil {
		if mayRepeat, err := st.mayRepeatKeptWrite(place, req); mayRepeat || err != nil {
			return inDoubt(mayRepeatKeptWords), err
		}
		otherModel, err := st.checkModels(place, req)
		if err != nil {
			return Outcome{}, err
		}
		inTheWay, err := st.checkTouches(place, req)
		if err != nil {
			return Outcome{}, err
		}
		if refusal := cmp.Or(st.checkGuardSteps(req), st.checkThreads(req), st.checkFindable(req), otherModel, inTheWay); refusal != nil {
			outcome.Response = wire.Refusal(refusal)
		}
		outcome.Forgotten = outcome.Response != nil
	}
	return outcome, err
}

func (st *step) screen(req *wire.Request) (place memory.Hash, _ Outcome, _ error) {
	needs := req.Needs()
	if needs > st.binary {
		return place, Outcome{}, fmt.Errorf("its request is of version %d, and was logged before that fence", needs)
	}
	st.takeEffect()
	place, refusal := st.admitAt(req, st.effect.place)
	if refusal != nil {
		return place, Outcome{Response: st.refusal(place, refusal)}, nil
	}
	switch m, err := st.recall(place, req); {
	case err != nil:
		return place, Outcome{}, err
	case m != nil:
		return place, st.repeat(req, m), nil
	}
	if outcome, err := st.checkFormerPlaces(req); err != nil || outcome.Response != nil {
		return place, outcome, err
	}
	if outcome, doubted := st.doubtLostOutcome(req); doubted {
		return place, outcome, nil
	}
	if refusal := cmp.Or(checkNotAfter(req, st.time), st.checkOpen(req), st.rules.CheckNeeds(needs)); refusal != nil {
		return place, Outcome{Response: wire.Refusal(refusal)}, nil
	}
	return place, Outcome{}, nil
}

// repeat answers a request whose id is remembered.
func (st *step) repeat(req *wire.Request, m *memo) Outcome {
	applied := m.response.Err == nil
	isSame := m.fingerprint == req.Fingerprint || st.StoreFence() >= memory.FingerprintedModels && wire.SameButForModels(m.fingerprint, req.Fingerprint)
	if !isSame || applied && len(m.response.Results) != len(req.Ops) || closesOtherwise(req, &m.response) {
		conflict := memory.Errorf(memory.Conflict, "this idempotency key was used for a different request; use a new one")
		return Outcome{Response: wire.Refusal(conflict)}
	}
	outcome := Outcome{Response: &m.response, Hid: applied && req.Erases(), repeat: true}
	if applied {
		outcome.Note = st.work.Journal.NoteBehind(req)
	}
	return outcome
}
