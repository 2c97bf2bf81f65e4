package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// A stallingHost can put off what its node runs off the loop, as busy cores or a slow disk do.
type stallingHost struct {
	*member
	stalling bool
	stalled  []func()
}

func (h *stallingHost) Go(f func()) {
	if h.stalling {
		h.stalled = append(h.stalled, f)
	} else {
		h.member.Go(f)
	}
}

func (h *stallingHost) resume() {
	for _, f := range h.stalled {
		h.member.Go(f)
	}
	h.stalled = nil
}

// submitAndStallReads returns once a batch that puts "other" is applied. Its reads wait for resume.
func (h *stallingHost) submitAndStallReads(batch []byte) *wire.Response {
	h.stalling = true
	resp := h.submit(batch)
	for {
		h.until("the batch needs work off the loop", func() bool { return len(h.stalled) > 0 })
		h.stalling = false
		if other := h.do(get("other")); other.Records.Len() == 1 {
			return resp
		}
		h.stalling = true
		h.resume() // that work comes before the batch's entry
	}
}

// newStallingCluster returns three nodes at a store floor, and the host of their leader.
func newStallingCluster(t *testing.T, floor memory.Version) (*cluster, *stallingHost) {
	configs := map[wire.NodeID]node.Config{}
	c := newClusterWith(t, func(cfg *node.Config) { configs[cfg.ID] = *cfg }, floor, floor, floor)
	host := &stallingHost{member: c.awaitLead()}
	host.kill()
	restarted, err := node.Open(configs[host.id], host, host.disk, host.member)
	host.node = restarted
	host.stop(err)
	c.awaitLead()
	if got := c.call(wire.Call{Verb: wire.GetFloor, Fleet: memory.StoreFleet}).Floor.Floor; got != floor {
		t.Fatalf("the store floor is %d, want %d", got, floor)
	}
	return c, host
}

func TestASlowBatchShowsNoMemoryThatHasGoneMeanwhile(t *testing.T) {
	const stall = 5 * time.Second
	soon := wire.Op{Kind: wire.Touch, Key: "k", Lifetime: memory.Lifetime{TTL: time.Second}}
	list := wire.Op{Kind: wire.List, Limit: 10}
	derived := put("k", time.Hour)
	derived.Sources = []memory.Source{{Key: "source"}}
	for name, story := range map[string]struct {
		batch     []wire.Op // and then a put of another key
		meanwhile []wire.Op // each is acknowledged while the batch's reads are stalled
		lives     bool
	}{
		"a touch shortens what it got":    {batch: []wire.Op{get("k")}, meanwhile: []wire.Op{soon}},
		"a touch shortens what it listed": {batch: []wire.Op{list}, meanwhile: []wire.Op{soon}},
		"its own touch shortens it":       {batch: []wire.Op{get("k"), soon}},
		"a put shortens it":               {batch: []wire.Op{get("k")}, meanwhile: []wire.Op{put("k", time.Second)}},

		"it gets a source, which is erased": {batch: []wire.Op{get("k")}, meanwhile: []wire.Op{derived, {Kind: wire.EraseKey, Key: "source"}}},

		"it is erased":    {batch: []wire.Op{get("k")}, meanwhile: []wire.Op{{Kind: wire.EraseKey, Key: "k"}}},
		"nothing happens": {batch: []wire.Op{get("k")}, lives: true},

		"it is written over":           {batch: []wire.Op{list}, meanwhile: []wire.Op{put("k", time.Hour)}, lives: true},
		"it is erased, and saved anew": {batch: []wire.Op{get("k")}, meanwhile: []wire.Op{{Kind: wire.EraseKey, Key: "k"}, put("k", time.Second)}},
	} {
		for _, floor := range []memory.Version{memory.MendedVersion, memory.StoreVersion} {
			t.Run(fmt.Sprint(name, " at floor ", floor), func(t *testing.T) {
				c, leader := newStallingCluster(t, floor)
				c.do(put("source", time.Hour))
				c.do(put("k", time.Hour))

				sent := c.now
				resp := leader.submitAndStallReads(c.request(append(story.batch, put("other", time.Hour))...))
				for _, op := range story.meanwhile {
					c.do(op)
				}
				c.until("a get finds the memory gone", func() bool {
					found := c.do(get("k"))
					return story.lives || found.Records.Len() == 0
				})
				goneAt := c.now
				c.wait(sent + stall - c.now)

				leader.resume()
				c.until("the batch is answered", func() bool { return resp.Err != nil || len(resp.Results) > 0 })
				shown, left := false, sent+resp.Validity-c.now
				if resp.Err == nil && left > 0 {
					_ = resp.Results[0].Records.Each(func(record memory.Record) { shown = shown || record.Key == "k" })
				}
				switch {
				case story.lives && !shown:
					t.Fatalf("the reply has lapsed or lacks a live memory: %+v", resp)
				case !story.lives && shown:
					t.Fatalf("the batch shows the memory %s after it had gone, in a reply that is valid for another %s",
						(c.now - goneAt).Round(100*time.Millisecond), left.Round(time.Millisecond))
				}
			})
		}
	}
}
