package session

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnOldRenameTiesNoWriteToAnotherShard(t *testing.T) {
	expectBesideDeadFormerPlace(t, genesis, "") // an hour ago
}

func TestARecentOrUndatedRenameHasTheFormerPlaceAsked(t *testing.T) {
	expectBesideDeadFormerPlace(t, genesis.Add(time.Hour-2*wire.MaxNotAfter), memory.Unavailable)
	expectBesideDeadFormerPlace(t, 0, memory.Unavailable)
}

func expectBesideDeadFormerPlace(t *testing.T, renamedBy memory.Time, want memory.Code) {
	w := newWorld(t)
	w.shardMap.RenamedBy = renamedBy
	point := w.shardMap.Hasher.Owner("ada").Point()
	w.shardMap.Shards = []wire.Shard{
		{ID: 1, Range: wire.Range{Last: point - 1}, Replicas: []wire.NodeID{3}, Changed: 1},
		{ID: 2, Range: wire.Range{First: point, Last: point}, Replicas: []wire.NodeID{1}, Changed: 1},
		{ID: 3, Range: wire.Range{First: point + 1, Last: wire.Everywhere.Last}, Replicas: []wire.NodeID{3}, Changed: 1},
	}
	w.shardMap.OwnerRenames, w.down["n3"] = tenants, refusedDial
	r := request(wire.Put)
	r.Owner = "acme:ada"
	if err := w.finish(w.start(r)).Err(); err != nil {
		t.Fatalf("a put without a key gets %s", err.Code)
	}
	r.IdempotencyKey = "once"
	w.expect(r, want)
}

func TestAPutBringsThePastOfItsNameOnceItIsAskedFor(t *testing.T) {
	for _, closed := range []bool{false, true} {
		w := newWorld(t)
		w.shardMap.OwnerRenames = tenants
		w.data = func(a attempt) outcome {
			switch op := &a.Ops[0]; {
			case op.Kind == wire.Recall:
				equal(w, "the place that is asked", op.Row.Place, w.shardMap.Placer().Owner("acme:ada"))
				results := make([]wire.Result, 1)
				if closed {
					results[0].SetEraseFacts(wire.LeftClosed)
				}
				return outcome{reply: &wire.Response{Results: results}}
			case a.Past == wire.Past{}:
				return refusal(wire.PastNeeded)
			}
			return serve(a, "fresh")
		}
		r := request(wire.Put)
		r.Owner = "acme:ada"
		w.expect(r, "")
		equal(w, "the past", w.last().Past, wire.Past{GivenBy: 1, Closed: closed})
		equal(w, "the id", w.last().ID, w.attempts[0].ID)
	}
}
