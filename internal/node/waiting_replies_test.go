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
