package session

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// newFencedWorld has a lease from before any raise, a control group that is down since, and a shard with those fences.
func newFencedWorld(t *testing.T, fences *memory.Versions) *world {
	w := newWorld(t)
	w.expect(request(wire.Get), "")
	for _, l := range w.session.leases {
		l.token.Versions.Store = memory.StoreVersion
	}
	w.session.own.Store(nil)
	w.control = func(string, *wire.Call) *outcome { return controlRefusal(memory.Unavailable) }
	w.data = func(a attempt) outcome {
		if a.NamesModels() && fences.Store < memory.NamedModels {
			return refusal(memory.InvalidRequest) // as store version 6 does
		}
		for _, fleet := range memory.Fleets {
			if version := *a.Lease.Versions.Of(fleet); version < *fences.Of(fleet) {
				return outcome{reply: wire.Refusal(memory.Errorf(memory.BelowFloor, "this process runs %s version %d", fleet, version))}
			}
		}
		return serve(a, "fresh")
	}
	return w
}

func withModel(kind wire.OpKind) Request {
	r := request(kind)
	r.Ops[0].Embedding = memory.VectorOf([]float32{1}).Of("small")
	return r
}

func TestACallKeepsItsModelFromTheMomentOfTheRaise(t *testing.T) {
	for _, kind := range []wire.OpKind{wire.Put, wire.Search} {
		fences := memory.Versions{Store: memory.NamedModels - 1}
		w := newFencedWorld(t, &fences)
		w.expect(withModel(kind), "")

		fences.Store = memory.NamedModels
		w.expect(withModel(kind), "")
		sent := w.last()
		equal(w, "the model is named", sent.NamesModels(), true)
	}
}

func TestTheAppsFenceRefusesAPutThatNamesAModel(t *testing.T) {
	for _, store := range []memory.Version{memory.NamedModels - 1, memory.NamedModels} {
		w := newFencedWorld(t, &memory.Versions{App: 9, Store: store})
		w.expect(withModel(wire.Put), memory.BelowFloor)
	}
}

func TestAPutInDoubtStaysSoWhenItMeetsTheFence(t *testing.T) {
	w := newFencedWorld(t, &memory.Versions{})
	fence := outcome{reply: wire.Refusal(memory.Errorf(memory.BelowFloor, "this process runs store version 6"))}
	w.script(fence, refusal(memory.Forbidden))
	w.expect(withModel(wire.Put), memory.Forbidden)

	w.script(brokenConn, fence, refusal(memory.Forbidden))
	w.expect(withModel(wire.Put), memory.OutcomeUnknown)
	equal(w, "the id", w.last().ID, w.attempts[len(w.attempts)-3].ID)
}

func TestAChildThatLacksItsParentsFenceServesACallWithAModel(t *testing.T) {
	w := newFencedWorld(t, &memory.Versions{})
	fence := outcome{reply: wire.Refusal(memory.Errorf(memory.BelowFloor, "this process runs store version 6"))}
	ofChild := w.data
	w.data = func(attempt) outcome {
		w.data = func(a attempt) outcome {
			if a.NamesModels() {
				return refusal(memory.NeedsFloor)
			}
			return ofChild(a)
		}
		return fence
	}
	w.expect(withModel(wire.Search), "")
	sent := w.last()
	equal(w, "the model is named", sent.NamesModels(), false)
}
