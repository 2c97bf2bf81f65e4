//go:build faults

package faults_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
	"github.com/lanternway/lethe/internal/wire"
)

func TestFullDisksRefusePutsAndLetErasesMakeRoom(t *testing.T) {
	c := newCluster(t)
	for id := range wire.NodeID(3) {
		c.mountMemory(c.nodeDir(id+1), 300)
	}
	memories := c.start(dev.Config{Shards: 1}, "--purge-within=20s")
	owner := func(i int) string { return fmt.Sprint("owner", i%10) }
	saved := 0
	for full := false; !full; {
		devtest.Eventually(t, func() error {
			_, err := memories.Put(t.Context(), client.PutRequest{Owner: owner(saved), Key: fmt.Sprint(saved), Value: noise(200_000), Lifetime: forever})
			for _, node := range c.Nodes {
				if !node.Running() {
					t.Fatalf("after %d puts: %v", saved, node.Err())
				}
			}
			if err == nil {
				saved++
			} else if full = client.CodeOf(err) == client.ErrOverloaded && strings.Contains(err.Error(), "disk"); !full {
				return err
			}
			return nil
		})
	}

	if got, err := memories.Get(devtest.Context(t), client.GetRequest{Owner: owner(0), Key: "0"}); err != nil || got.Memory == nil {
		t.Fatalf("after %d puts, a get of the first finds nothing: %v", saved, err)
	}
	for i := range 10 {
		devtest.Eventually(t, func() error {
			_, err := memories.ClearOwner(t.Context(), owner(i))
			return err
		})
	}
	c.save(memories, "ada", "k", noise(200_000))
}

func TestTouchesDoNotFillWhatFullDisksKeepBack(t *testing.T) {
	const owners, callers = 60, 16
	c := newCluster(t)
	for id := range wire.NodeID(3) {
		c.mountMemory(c.nodeDir(id+1), 450)
	}
	memories := c.start(dev.Config{Shards: 6}, "--memory-mb=256")
	saved := 0
	for refusals := 0; refusals < 10; {
		_, err := memories.Put(t.Context(), client.PutRequest{Owner: fmt.Sprint(saved % owners), Key: fmt.Sprint(saved), Value: noise(500_000), Lifetime: forever})
		if c.expectAllRunning(); err == nil {
			saved, refusals = saved+1, 0
		} else if time.Sleep(200 * time.Millisecond); refusedForDisk(err) {
			refusals++
		}
	}
	var touched atomic.Int64
	var touchers sync.WaitGroup
	touching, stop := context.WithCancel(t.Context())
	defer touchers.Wait()
	defer stop()
	for caller := range callers {
		touchers.Go(func() {
			for i := caller; touching.Err() == nil; i = (i + callers) % saved {
				if _, err := memories.Touch(touching, client.TouchRequest{Owner: fmt.Sprint(i % owners), Key: fmt.Sprint(i), Lifetime: forever}); err == nil {
					touched.Add(1)
				}
			}
		})
	}
	for end := time.Now().Add(90 * time.Second); touched.Load() < 1500; c.watchDisks(5 * time.Second) { // more than a disk holds
		if time.Now().After(end) {
			t.Fatalf("only %d touches have passed", touched.Load())
		}
	}
}

func refusedForDisk(err error) bool {
	return client.CodeOf(err) == client.ErrOverloaded && strings.Contains(err.Error(), "disk")
}

func (c *cluster) expectAllRunning() {
	c.Helper()
	for _, node := range c.Nodes {
		if !node.Running() {
			c.Fatalf("%s has stopped: %v", node.Name, node.Err())
		}
	}
}

func TestErasesFreeDisksThatSmallValuesKeepFull(t *testing.T) { floodAndErase(t, 2000) }
func TestErasesFreeDisksThatLargeValuesKeepFull(t *testing.T) { floodAndErase(t, 100_000) }

// The writers never stop, and the purges' deadline is a day away. Each owner loses half of its
// rows, so the others must be copied before any space is free.
func floodAndErase(t *testing.T, valueBytes int) {
	const owners, batchBytes = 24, 400_000
	c := newCluster(t)
	for id := range wire.NodeID(3) {
		c.mountMemory(c.nodeDir(id+1), 700)
	}
	memories := c.start(dev.Config{Shards: 6}, "--memory-mb=512")
	var saved atomic.Int64 // bytes
	var writers sync.WaitGroup
	flooding, stop := context.WithCancel(t.Context())
	defer writers.Wait()
	defer stop()
	for owner := range owners {
		writers.Go(func() {
			for i := 0; flooding.Err() == nil; i++ {
				var puts []client.Operation
				for key := range batchBytes / valueBytes {
					puts = append(puts, client.PutRequest{Namespace: []string{fmt.Sprint(key % 2)}, Key: fmt.Sprint(i, "-", key), Value: noise(valueBytes), Lifetime: forever})
				}
				if _, err := memories.Batch(flooding, fmt.Sprint(owner), puts); err == nil {
					saved.Add(batchBytes)
				} else {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}

	var full int64
	for c.watchDisks(10 * time.Second); saved.Load() > full+full/10; c.watchDisks(50 * time.Second) { // each pass frees some logs
		full = saved.Load()
	}
	if full = saved.Load(); full < 150<<20 {
		t.Fatalf("the disks took only %d MB", full>>20)
	}
	for owner := range owners {
		devtest.Eventually(t, func() error {
			_, err := memories.EraseNamespace(t.Context(), fmt.Sprint(owner), []string{"0"})
			return err
		})
	}
	for end := time.Now().Add(4 * time.Minute); saved.Load() < full+full/4; c.watchDisks(10 * time.Second) {
		if time.Now().After(end) {
			t.Fatalf("half of %d MB are erased, but only %d MB more were taken", full>>20, (saved.Load()-full)>>20)
		}
	}
	t.Logf("the disks took %d MB, and %d MB more after the erases", full>>20, (saved.Load()-full)>>20)
}

// watchDisks fails if a node stops, and logs how near one came to that.
func (c *cluster) watchDisks(length time.Duration) {
	c.Helper()
	least := uint64(math.MaxUint64)
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		c.expectAllRunning()
		for _, node := range c.Nodes {
			var fs syscall.Statfs_t
			if err := syscall.Statfs(node.Dir, &fs); err != nil {
				c.Fatal(err)
			}
			least = min(least, fs.Bavail*uint64(fs.Bsize))
		}
	}
	c.Logf("the least free space in %v was %d MB", length, least>>20)
}
