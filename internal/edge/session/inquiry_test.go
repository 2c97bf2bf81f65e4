package session

import (
	"testing"

	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// The rename is an hour older than the session. A fix must have the map say so.
func TestAnOldRenameTiesNoWriteToAnotherShard(t *testing.T) {
	if openbug.Reproduces(t, "the call ended with unavailable") {
		return
	}
	w := newWorld(t)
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
	w.expect(r, "")
}
