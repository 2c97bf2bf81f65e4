//go:build faults

package faults_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/verify/openbug"
)

func puts(count, bytes int) (batch []client.Operation) {
	for i := range count {
		batch = append(batch, client.PutRequest{Key: fmt.Sprint("put", i), Value: noise(bytes), Lifetime: forever})
	}
	return batch
}

func TestBatchesThatReadAndWriteKeepWithinTheMemory(t *testing.T) {
	batch := slices.Repeat([]client.Operation{client.GetRequest{Key: "large"}}, 7)
	floodWithBatches(t, append(batch, client.EraseKeyRequest{Key: "other"}))
}

func TestTheLargestBatchesKeepWithinASmallNodesMemory(t *testing.T) {
	if openbug.Reproduces(t, "is past its --memory-mb") {
		return
	}
	floodWithBatches(t, puts(8, 1_000_000))
}

// floodWithBatches has many callers repeat a batch, for owners who have a value of 1 MB.
func floodWithBatches(t *testing.T, batch []client.Operation) {
	const memoryMB, owners, callers = 128, 64, 128
	c := newCluster(t)
	memories := c.start(dev.Config{Shards: 16}, fmt.Sprint("--memory-mb=", memoryMB))
	for owner := range owners {
		c.save(memories, fmt.Sprint("owner", owner), "large", noise(1_000_000))
	}
	ctx, stop := context.WithTimeout(c.Context(), time.Minute)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer stop()
	var served atomic.Int64
	for caller := range callers {
		calls.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if _, err := memories.Batch(ctx, fmt.Sprint("owner", caller%owners), batch); err == nil {
					served.Add(1)
				}
			}
		})
	}
	peak := 0
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		for _, node := range c.Nodes {
			if peak = max(peak, c.peakMB(node)); peak > memoryMB {
				t.Fatalf("%s is past its --memory-mb of %d, at %d MB", node.Name, memoryMB, peak)
			}
		}
	}
	if t.Logf("%d batches were served, within %d MB", served.Load(), peak); served.Load() == 0 {
		t.Fail()
	}
}
