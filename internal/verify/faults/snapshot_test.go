//go:build faults && spiral

package faults_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	snapshotMB = flag.Int("snapshot-mb", 400, "the values and embeddings in the shard that is copied")
	percent    = flag.Int("percent", 50, "of a core, for the node that takes the snapshot")
)

const leastSnapshotMBPerSecond = 50

// A node with half a core returns to a shard whose log it cannot follow, while users go on.
func TestASnapshotIsQuickOnHalfACore(t *testing.T) {
	for name, dimensions := range map[string]int{"rows": 0, "embeddings": 768} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			memories := c.start(dev.Config{Binary: *lethe, Shards: 1}, "--shard-mb=4096", "--log-entries=200", "--memory-mb=1024")
			away := c.Nodes[2]
			c.must(away.Stop())
			c.fill(memories, *snapshotMB<<20, dimensions)
			us := startUsers(t, memories, 16, 100*time.Millisecond)

			c.must(away.Start())
			cpu := c.confine("cpu", away)
			cpu.limitCPU(*percent)
			c.awaitShard(away, func(wire.GroupState) bool { return true })
			began, used := time.Now(), c.cpuSeconds(away)
			c.awaitShard(away, func(g wire.GroupState) bool { return g.Snapshots > 0 })
			took := time.Since(began).Seconds()
			rate := float64(*snapshotMB<<20) / 1e6 / took
			t.Logf("%d MiB took %.2f s and %.2f s of CPU: %.0f MB a second.", *snapshotMB, took, c.cpuSeconds(away)-used, rate)
			if rate < leastSnapshotMBPerSecond {
				t.Errorf("that is less than %d", leastSnapshotMBPerSecond)
			}

			us.verify()
			cpu.limitCPU(400) // each hash must be done before the next begins
			for _, node := range c.Nodes[:2] {
				c.must(errors.Join(node.Stop(), node.Start("--digest-every=12s"), c.Ready(devtest.Context(t))))
			}
			c.awaitShard(away, func(g wire.GroupState) bool { return g.Digests > 0 })
		})
	}
}

// fill saves values of 400 bytes. Most owners have 100, and every fiftieth has 3,000.
func (c *cluster) fill(memories *client.Client, bytes, dimensions int) {
	const valueBytes = 400
	var saving errgroup.Group
	saving.SetLimit(8)
	for owner := 0; bytes > 0; owner++ {
		rows := []int{100, 3000}[owner%50/49]
		bytes -= rows * (valueBytes + 4*dimensions)
		saving.Go(func() (err error) {
			var puts []client.Operation
			for key := range rows {
				put := client.PutRequest{Namespace: []string{fmt.Sprint("topic", key%5)}, Key: fmt.Sprint(key), Value: noise(valueBytes), Lifetime: forever}
				for range dimensions {
					put.Embedding = append(put.Embedding, rand.Float32())
				}
				puts = append(puts, put)
			}
			for batch := range slices.Chunk(puts, 500) {
				for _, err = memories.Batch(c.Context(), fmt.Sprint("owner", owner), batch); errors.Is(err, client.ErrOverloaded); {
					_, err = memories.Batch(c.Context(), fmt.Sprint("owner", owner), batch)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	c.must(saving.Wait())
}

func (c *cluster) awaitShard(node *dev.Process, holds func(wire.GroupState) bool) {
	for ctx := devtest.Context(c.T); ; time.Sleep(20 * time.Millisecond) {
		state, err := node.State(ctx)
		if err == nil && slices.ContainsFunc(state.Groups, func(g wire.GroupState) bool { return g.Group == 1 && holds(g) }) {
			return
		}
		c.must(errors.Join(ctx.Err(), node.Err()))
	}
}

func (c *cluster) cpuSeconds(node *dev.Process) float64 {
	state, err := node.State(devtest.Context(c.T))
	c.must(err)
	return state.CPUSeconds
}
