package shard_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
)

// A look waits in a lane, and a snapshot may have emptied the replica meanwhile.
func TestAnEmptyReplicaIsNotLookedAt(t *testing.T) {
	if must(shard.Load(memkv.New().Snapshot(), 1, memory.StoreVersion)).MayLookAt("ana") {
		t.Error("it may be looked at")
	}
}
