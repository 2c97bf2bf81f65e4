package node

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// Fewer shards make for a smaller map, and for more writes to each Raft message. But a copy of a shard must fit
// twice into what a disk can spare, and a lost node is rebuilt on no more peers than it had shards. So the size goes by the disk.
const (
	shardsPerDisk                   = 64
	leastShardBytes, mostShardBytes = 512 << 20, 4 << 30
)

// defaultShardBytes counts the node's rows and what is free, so it changes little as the disk fills.
func defaultShardBytes(keys kv.Store, store *packed.Store) uint64 {
	part := keys.Free()/shardsPerDisk + store.Size(wire.Everywhere)/shardsPerDisk
	return min(max(part, leastShardBytes), mostShardBytes)
}
