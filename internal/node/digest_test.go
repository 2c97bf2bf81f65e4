package node_test

import (
	"testing"
	"time"
)

func TestIdleReplicaThatCameByASnapshotIsCompared(t *testing.T) {
	c := newCluster(t, 1, 1, 1)
	c.awaitLead()
	away := c.members[2]
	away.kill()
	c.outrun()
	c.wait(5 * time.Second) // the last hash is logged, and the snapshot will skip it
	away.start()
	c.until("its state has matched a peer's", func() bool { return away.shard().Snapshots > 0 && away.shard().Digests > 0 })
}
