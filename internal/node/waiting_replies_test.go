package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// Each reply waits for its renewal, which a slow sync holds up.
func TestRepliesThatWaitShareABoundedRoom(t *testing.T) {
	const callers = 100
	for _, writes := range []int{0, 1} {
		c := newCurrentCluster(t, 1, func(cfg *node.Config) { cfg.CacheBytes = 24 << 20 })
		c.do(putOfSize("large", 1000<<10))
		c.wait(time.Second)
		c.syncTakes = 2 * node.TickEvery
		before, most := liveMB(), 0
		var replies []*wire.Response
		for i := range callers {
			ops := []wire.Op{renewing("large"), put(fmt.Sprint(i), time.Hour)}
			replies = append(replies, c.members[0].submit(c.request(ops[:1+writes]...)))
		}
		c.until("all are answered", func() bool {
			replies = slices.DeleteFunc(replies, func(resp *wire.Response) bool {
				if resp.Err != nil || resp.Results != nil && resp.Results[0].Records.Len() != 1 {
					t.Fatalf("with %d writes, one got %+v", writes, resp)
				}
				return resp.Results != nil
			})
			most = max(most, liveMB()-before)
			return len(replies) == 0
		})
		if most > callers/4 {
			t.Errorf("with %d writes, the node has held %d MB", writes, most)
		}
	}
}

// besideBatchesAtADeadTarget fails unless a quiet owner's call is answered while the target still holds those up.
func besideBatchesAtADeadTarget(t *testing.T, theirRead wire.Op, quiet ...wire.Op) {
	const owners = 16
	c := newCurrentCluster(t, 1, func(cfg *node.Config) { cfg.CacheBytes = 24 << 20 })
	target := c.setTarget()
	for i := range owners + 1 {
		c.owner = fmt.Sprint("owner", i)
		c.do(putOfSize("large", 1000<<10))
	}
	c.wait(2 * time.Second)
	target.down = true
	var batches []*wire.Response
	for i := range owners {
		c.owner = fmt.Sprint("owner", i)
		batches = append(batches, c.members[0].submit(c.request(theirRead, eraseKey("large"))))
	}
	c.wait(500 * time.Millisecond)
	c.owner = fmt.Sprint("owner", owners)
	resp := c.members[0].submit(c.request(quiet...))
	if c.wait(time.Second); resp.Results == nil || resp.Results[0].Records.Len() != 1 {
		t.Errorf("after a second the quiet owner has no record, and the error %v", resp.Err)
	}
	c.until("each batch is told of the target", func() bool {
		return !slices.ContainsFunc(batches, func(r *wire.Response) bool { return r.Err == nil || r.Err.Code != wire.Unconfirmed })
	})
}

func TestBatchesAtADeadTargetHoldUpNoRenewal(t *testing.T) {
	besideBatchesAtADeadTarget(t, renewing("large"), renewing("large"))
}

func TestBatchesAtADeadTargetHoldUpNoOtherBatch(t *testing.T) {
	besideBatchesAtADeadTarget(t, get("large"), get("large"), put("large", 2*time.Hour))
}
