package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

func TestChunksWhoseReceiverHasRestartedBeginAnewSoon(t *testing.T) {
	const old = memory.PlainVersion - 1
	c := newClusterWith(t, func(cfg *node.Config) { cfg.CacheBytes = 128 << 10 }, old, old, old)
	c.wait(5 * time.Second)
	source := c.awaitLead()
	other, receiver := c.members[source.id%3], c.members[(source.id+1)%3]
	receiver.kill()
	for i := range fetchedRows {
		c.do(putOfSize(fmt.Sprint(i), 16<<10))
		c.wait(200 * time.Millisecond)
	}
	midway := false
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		var chunk wire.Chunk
		second := letter.Topic == wire.ChunkTopic && letter.Group == c.target && codec.Decode(letter.Body, &chunk) == nil && chunk.Seq == 2
		midway = midway || second
		return second
	}
	receiver.start()
	c.until("the first chunk is taken", func() bool { return midway })
	receiver.kill()
	receiver.start()
	c.loses = nil
	if c.wait(2 * time.Second); receiver.shard().Snapshots != 1 {
		t.Error("it waits for its leader to give the first snapshot up")
	}
	other.kill()
	c.do(put("later", time.Hour))
}
