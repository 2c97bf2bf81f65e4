package node_test

import (
	"testing"
	"time"
)

func TestIdleReplicaThatCameByASnapshotIsCompared(t *testing.T) {
	c := newCluster(t, 3)
	c.awaitLead()
	away := c.members[2]
	away.kill()
	c.outrun()
	c.wait(5 * time.Second) // the last hash is logged, and the snapshot will skip it
	away.start()
	c.until("its state has matched a peer's", func() bool { return away.shard().Snapshots > 0 && away.shard().Digests > 0 })
}

func TestIdleReplicaThatWasAwayDuringTheLastHashIsCompared(t *testing.T) {
	for away := time.Second; away < 3*time.Second; away += 250 * time.Millisecond {
		c := newCluster(t, 3)
		c.awaitLead()
		m := c.members[2]
		m.kill()
		c.wait(away) // its peers' hashes do not reach it, and it makes its own from the log
		m.start()
		c.until("its state has matched a peer's", func() bool { return m.shard().Digests > 0 })
	}
}
