package wire_test

import (
	"bytes"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/lanternway/lethe/internal/wire"
)

func TestPackedShardsKeepEveryField(t *testing.T) {
	shards := []wire.Shard{{Replicas: []wire.NodeID{1}, Split: &wire.Split{}, Move: &wire.Relocation{Repair: &wire.Repair{}}}}
	for random := rand.New(rand.NewSource(1)); len(shards) < 200; {
		shard, _ := quick.Value(reflect.TypeFor[wire.Shard](), random)
		shards = append(shards, shard.Interface().(wire.Shard))
	}
	reply := wire.MapReply{Delta: new(wire.Map), Packed: wire.PackShards(shards)}
	if err := reply.Unpack(); err != nil {
		t.Fatal(err)
	}
	text := func(s []wire.Shard) []byte { return bytes.ReplaceAll(wire.JSON(s), []byte("[]"), []byte("null")) }
	if !bytes.Equal(text(reply.Delta.Shards), text(shards)) {
		t.Error("the shards came back changed")
	}
	for _, bad := range []wire.MapReply{{Packed: reply.Packed}, {Delta: new(wire.Map), Packed: reply.Packed[:len(reply.Packed)/2]}} {
		if bad.Unpack() == nil {
			t.Error("a damaged reply was taken")
		}
	}
}
