package client_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/cli/dev/devtest"
)

func TestAFollowerMissesNoEraseWhileNodesDie(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, dev.Config{Shards: 6})
	u := newUser(t, cluster, client.Options{})
	var acknowledged sync.Map // references, by receipt
	var sent atomic.Int64
	var stop, stopped atomic.Bool
	var erasers, follower sync.WaitGroup
	for range 8 {
		erasers.Go(func() {
			for !stop.Load() && u.ctx.Err() == nil {
				n := sent.Add(1)
				if erased, err := u.EraseOwner(u.ctx, fmt.Sprint("user", n%50), client.Reference(fmt.Sprint(n))); err == nil {
					acknowledged.Store(erased.Receipt, fmt.Sprint(n))
				}
			}
		})
	}
	seen := map[string]string{}
	follower.Go(func() {
		for request := (client.ErasuresRequest{Limit: 300, Wait: 50 * time.Millisecond}); ; {
			last := stopped.Load()
			page, err := u.Erasures(u.ctx, request)
			if err != nil {
				t.Error(err)
				return
			}
			for _, e := range page.Erasures {
				seen[e.Receipt] += e.Reference // so a second sighting spoils it
			}
			if request.Cursor = page.Cursor; last && len(page.Erasures) < request.Limit {
				return
			}
		}
	})
	for _, node := range cluster.Nodes {
		node.Kill()
		goal := sent.Load() + 200
		devtest.Eventually(t, func() error {
			if sent.Load() < goal {
				return errors.New("erases stand still")
			}
			return nil
		})
		must(0, node.Start())(t)
	}
	stop.Store(true)
	erasers.Wait()
	stopped.Store(true)
	follower.Wait()
	for receipt, reference := range acknowledged.Range {
		if got := seen[receipt.(string)]; got != reference {
			t.Fatalf("for erase %s the follower has %q", reference, got)
		}
	}
	if len(seen) < 500 || int64(len(seen)) > sent.Load() {
		t.Errorf("it saw %d erases of %d", len(seen), sent.Load())
	}
}

func TestStatsSumTheirPages(t *testing.T) {
	t.Parallel()
	u := newUser(t, devtest.Start(t, dev.Config{Nodes: 1, Shards: 1}), client.Options{})
	const batches, each = 20, 1000
	for i := range batches {
		puts := make([]client.Operation, each)
		for j := range puts {
			puts[j] = client.PutRequest{Key: fmt.Sprintf("%05d", i*each+j), Value: []byte("1"), Lifetime: client.Lifetime{TTL: time.Hour}}
		}
		must(u.Batch(u.ctx, "ana", puts))(t)
	}
	if got := must(u.Stats(u.ctx, "ana"))(t); got != (client.Stats{Memories: batches * each, Bytes: 6 * batches * each}) {
		t.Errorf("got %+v", got)
	}
}
