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
