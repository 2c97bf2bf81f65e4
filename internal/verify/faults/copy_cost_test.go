//go:build faults && spiral

package faults_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// timeCalls has 64 owners put and get while some work goes on, and logs what they felt.
func (c *cluster) timeCalls(memories *client.Client, name string, work func()) {
	ctx, stop := context.WithCancel(c.Context())
	var callers sync.WaitGroup
	var mu sync.Mutex
	var took []time.Duration
	for i := range 64 {
		callers.Go(func() {
			owner := fmt.Sprint("caller", i)
			for host.Sleep(ctx, 50*time.Millisecond) == nil {
				began := time.Now()
				_, notPut := memories.Put(c.Context(), client.PutRequest{Owner: owner, Key: "k", Value: noise(400), Lifetime: forever})
				_, notGot := memories.Get(c.Context(), client.GetRequest{Owner: owner, Key: "k"})
				if err := errors.Join(notPut, notGot); err != nil {
					c.Errorf("%s: %v", name, err)
				}
				mu.Lock()
				took = append(took, time.Since(began).Round(100*time.Microsecond))
				mu.Unlock()
			}
		})
	}
	began := time.Now()
	func() {
		defer callers.Wait()
		defer stop()
		work()
	}()
	slices.Sort(took)
	c.Logf("%s, for %.1f s: %d puts with a get, p50 %v, p99 %v, longest %v.", name, time.Since(began).Seconds(), len(took), took[len(took)/2], took[len(took)*99/100], took[len(took)-1])
}

// The node first returns to all its shards. Then it leads some, and is given those of a node that is drained.
func TestSnapshotsOnHalfACoreFailNoCallAndKeepWithinMemory(t *testing.T) {
	for name, dimensions := range map[string]int{"rows": 0, "embeddings": 768} {
		t.Run(name, func(t *testing.T) {
			const memoryMB = 256
			c := newCluster(t)
			memories := c.start(dev.Config{Binary: *lethe, Nodes: 4, Shards: 12}, "--shard-mb=4096", "--log-entries=200", fmt.Sprint("--memory-mb=", memoryMB))
			slow := c.Nodes[2]
			c.must(slow.Stop())
			c.fill(memories, *snapshotMB<<20, dimensions)
			us, calm := startUsers(t, memories, 16, 100*time.Millisecond), func() { time.Sleep(8 * time.Second) }
			installing := func(name string, work func()) {
				c.timeCalls(memories, name, work)
				installs, peak := strings.Count(slow.Output(), "installed a snapshot"), c.peakMB(slow)
				if t.Logf("So far %d installs, and at most %d MB.", installs, peak); installs < 3 || peak > memoryMB*11/10 {
					t.Errorf("that is too few installs, or more than its --memory-mb of %d", memoryMB)
				}
			}

			c.timeCalls(memories, "While it is away", calm)
			c.must(slow.Start())
			c.confine("cpu", slow).limitCPU(*percent)
			installing("While it returns", func() {
				devtest.Eventually(t, func() error {
					state, err := slow.State(c.Context())
					if err == nil && slices.ContainsFunc(state.Groups, func(g wire.GroupState) bool { return g.Behind || g.Leader == 0 }) {
						return errors.New("it is behind")
					}
					return err
				})
			})
			calm()
			c.timeCalls(memories, "Once it is back", calm)
			installing("While it is given shards", func() {
				_, err := memories.DrainNode(c.Context(), 4)
				c.must(err)
				devtest.Eventually(t, func() error {
					state, err := c.Nodes[3].State(c.Context())
					if err == nil && len(state.Groups) > 0 {
						return fmt.Errorf("node 4 has %d groups", len(state.Groups))
					}
					return err
				})
			})
			us.verify()
		})
	}
}
