package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestRequestOfALaterStoreVersionNeedsTheFloor(t *testing.T) {
	c := newClusterAt(t, memory.MendedVersion, memory.MendedVersion, memory.MendedVersion)
	leader := c.awaitLead()
	for _, m := range c.members {
		var resp wire.Response
		if err := codec.Decode(m.exchange(append(c.request(put("k", time.Hour)), "a later field"...)), &resp); err != nil {
			t.Fatal(err)
		}
		want := wire.NotLeader
		if m == leader {
			want = memory.NeedsFloor
		}
		if resp.Err == nil || resp.Err.Code != want {
			t.Errorf("node %d answered %v, want %s", m.id, resp.Err, want)
		}
	}
	c.expect("k", 0)
}

func TestNodeBelowTheFloorHasNoVote(t *testing.T) {
	c := newClusterAt(t, 1, 1, 1)
	old := c.members[2]
	for _, m := range c.members[:2] {
		m.kill()
		m.binary = 2
		m.start()
	}
	c.do(put("k", time.Hour))
	c.loses = func(from, to wire.NodeID, _ wire.Letter) bool { return from == old.id || to == old.id }
	c.until("the store floor has risen", func() bool {
		return c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: 2, Evict: true}).Floor.Floor == 2
	})
	c.wait(time.Second)

	// The old node hears nothing that would stop it, and a majority needs its vote.
	c.members[1].kill()
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		return to == old.id && letter.Topic == wire.BriefingTopic
	}
	old.mayStop = true
	c.wait(3 * time.Second)
	term := c.members[0].shard().Term
	c.wait(10 * time.Second)
	if g := c.members[0].shard(); g.Serving || g.Term != term || old.node == nil {
		t.Fatalf("the old node took part: the other has gone from term %d to %+v, and it has stopped with %v", term, g, old.stopped)
	}

	c.loses = nil
	c.until("the old node stops", func() bool { return old.node == nil })
	if old.start(); old.stopped == nil || !strings.Contains(old.stopped.Error(), "below the cluster's store floor of 2") {
		t.Fatalf("started again, it says: %v", old.stopped)
	}
}
