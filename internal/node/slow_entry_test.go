package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// A computingHost lets the cluster go on in the middle of one of its node's jobs.
type computingHost struct {
	*member
	meanwhile func()
	looksLeft int // at the clock, until then
}

// A job's second look comes after its first entry.
func (h *computingHost) Go(f func()) {
	h.member.Go(func() {
		h.looksLeft = 2
		f()
		h.looksLeft = 0
	})
}

func (h *computingHost) Elapsed() time.Duration {
	if h.looksLeft--; h.looksLeft == 0 && h.meanwhile != nil {
		meanwhile := h.meanwhile
		h.meanwhile = nil
		meanwhile()
	}
	return h.member.Elapsed()
}

// duringASlowEntry fails if the node's loop applies the entry, which would stop its other groups for as long.
func duringASlowEntry(t *testing.T, at wire.NodeID, before, meanwhile func(*cluster)) {
	configs := map[wire.NodeID]node.Config{}
	c := newCurrentCluster(t, 3, func(cfg *node.Config) {
		cfg.DigestEvery = time.Hour
		configs[cfg.ID] = *cfg
	})
	host := &computingHost{member: c.members[at-1]}
	host.kill()
	restarted, err := node.Open(configs[at], host, host.disk, host.member)
	host.node = restarted
	host.stop(err)
	c.wait(10 * time.Second)
	before(c)

	host.meanwhile = func() {
		applied := host.shard().Applied
		meanwhile(c)
		if c.wait(3 * time.Second); host.shard().Applied != applied {
			t.Error("the loop has applied the entry")
		}
	}
	c.awaitLead().submit(c.request(putOfSize("slow", 32<<10)))
	if c.wait(time.Second); host.meanwhile != nil {
		t.Fatal("the entry has had no job")
	}
	c.until("node 3 has its snapshot", func() bool { return c.members[2].shard().Snapshots > 0 })
}

func outrunTheLog(c *cluster) {
	for i := range 4 * c.logEntries {
		c.do(put(fmt.Sprint(i), time.Hour))
		c.wait(500 * time.Millisecond)
	}
}

func TestASlowEntryStaysOffTheLoopThoughASnapshotLeaves(t *testing.T) {
	duringASlowEntry(t, 1, func(c *cluster) {
		c.members[2].kill()
		outrunTheLog(c)
	}, func(c *cluster) {
		c.wait(time.Second)
		c.members[2].start()
	})
}

func TestASlowEntryStaysOffTheLoopThoughASnapshotArrives(t *testing.T) {
	duringASlowEntry(t, 3, func(*cluster) {}, func(c *cluster) {
		c.severed = func(_, to wire.NodeID) bool { return to == 3 }
		outrunTheLog(c)
		c.severed = nil
	})
}
