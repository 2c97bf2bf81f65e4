package session

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestABatchsValidityMayCoverItsSlowReads(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome {
		if len(w.attempts) > 1 {
			return refusal(memory.Unavailable)
		}
		a.Validity += 2 * time.Second
		return serve(a, "first").delayed(2 * time.Second)
	}
	equal(w, "value", valueOf(w.expect(request(wire.Get, wire.Put), "")), "first")
}

func TestALapsedBatchKeepsAListWhoseRecordsStillLive(t *testing.T) {
	w := newWorld(t)
	w.data = func(a attempt) outcome {
		switch {
		case len(w.attempts) == 1:
			a.Validity = time.Nanosecond
		case a.Ops[0].Only == nil:
			return answer(a, wire.Result{Err: memory.Errorf(memory.NotRepeatable, "changed")}, wire.Result{Revision: 7})
		}
		return serve(a, "first")
	}
	equal(w, "value", valueOf(w.expect(request(wire.List, wire.Put), "")), "first")
}

func TestAKeyedWriteAsksItsOwnersFormerPlace(t *testing.T) {
	for name, test := range map[string]struct {
		meets  func(attempt) outcome
		want   memory.Code
		writes int
	}{
		"it remembers the id": {func(a attempt) outcome { return answer(a, wire.Result{Revision: 1}) }, memory.OutcomeUnknown, 0},
		"it does not":         {func(a attempt) outcome { return answer(a, wire.Result{}) }, "", 1},
		"it is silent":        {func(attempt) outcome { return silence }, memory.Unavailable, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w, writes := newWorld(t), 0
			w.shardMap.OwnerRenames = tenants
			w.data = func(a attempt) outcome {
				if a.Writes() {
					writes++
					equal(w, "the id asked about", w.attempts[0].Ops[0].Key, string(a.ID[:]))
					return serve(a, "")
				}
				equal(w, "the place asked about", a.Ops[0].Row.Place, w.shardMap.Placer().Owner("acme:ada"))
				return test.meets(a)
			}
			r := request(wire.Put)
			r.Owner, r.IdempotencyKey = "acme:ada", "k"
			w.expect(r, test.want)
			equal(w, "writes", writes, test.writes)
		})
	}
}

func TestJoinedReadsGoAloneAfterANodesRefusal(t *testing.T) {
	for _, settled := range []bool{false, true} {
		w := newWorld(t)
		w.script(outcome{reply: &wire.Response{Err: memory.Errorf(memory.Unavailable, "no"), Settled: settled}})
		r := request(wire.Get, wire.Get)
		r.Joined = true
		equal(w, "error", w.finish(w.start(r)).Err(), ErrGoAlone)
		equal(w, "attempts", len(w.attempts), 1)
	}
}
