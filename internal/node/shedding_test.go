package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// A backedUp exchange is one whose frame has waited in its socket.
type backedUp struct {
	wire.ReplyFunc
	waited time.Duration
}

func (b backedUp) Waited() time.Duration { return b.waited }

func (m *member) afterWaiting(waited time.Duration, frame []byte) (resp *wire.Response) {
	m.node.HandleAs(access.Plain, frame, backedUp{func(reply []byte) {
		if resp = new(wire.Response); codec.Decode(reply, resp) != nil {
			m.Error("the reply is malformed")
		}
	}, waited})
	m.until("it is answered", func() bool { return resp != nil })
	return resp
}

func TestLateWorkIsDroppedBeforeItStarts(t *testing.T) {
	c := newCluster(t, 1)
	c.do(put("other", time.Hour))
	if resp := c.members[0].afterWaiting(3*time.Second, c.timed(time.Second, put("k", time.Hour))); resp.Err == nil || resp.Err.Code != memory.Unavailable {
		t.Errorf("a late put gets %+v", resp)
	}
	c.expect("k", 0)
	c.syncTakes = 2 * time.Second
	if resp := c.members[0].afterWaiting(0, c.timed(time.Second, put("k", time.Hour))); resp.Err != nil {
		t.Errorf("a put that became late in the log gets %v", resp.Err)
	}
}

func TestAFloodedSocketShedsReadsButNoErase(t *testing.T) {
	floodASocket(t, time.Second, 400*time.Millisecond)
	floodASocket(t, time.Minute, 3*time.Second)
}

func floodASocket(t *testing.T, timeout, sparedFor time.Duration) {
	const waited = 200 * time.Millisecond
	c := newCluster(t, 1)
	c.do(put("k", time.Hour))
	m, began := c.members[0], c.now
	var resp *wire.Response
	for resp = new(wire.Response); resp.Err == nil && c.now < began+sparedFor+600*time.Millisecond; c.wait(node.TickEvery) {
		resp = m.afterWaiting(waited, c.timed(timeout, get("k")))
	}
	if err := resp.Err; err == nil || err.Scope != memory.OwnerShare || err.RetryAfter == 0 || resp.Waited != waited || c.now-began < sparedFor {
		t.Errorf("after %v a read gets %+v", c.now-began, resp)
	}
	if resp := m.afterWaiting(waited, c.request(eraseKey("k"))); resp.Err != nil {
		t.Errorf("an erase gets %v", resp.Err)
	}
	for range 20 {
		m.afterWaiting(waited/10, c.request(get("k")))
		c.wait(node.TickEvery)
	}
	if spare := m.vitals().SpareTime; spare > 0.125 {
		t.Errorf("background work still has %v of the time", spare)
	}
}

func TestAStuckShardHoldsUpNoOthersWrites(t *testing.T) {
	c := newClusterOfShards(t)
	c.aimAt(1)
	leader, healthy := c.leader(), wire.GroupID(2)
	for c.aimAt(healthy); c.leader() != leader; c.aimAt(healthy) {
		healthy++
	}
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		return letter.Topic == wire.RaftTopic && letter.Group == 1
	}
	touches := make([]wire.Op, 100)
	for i := range touches {
		touches[i] = wire.Op{Kind: wire.Touch, Key: fmt.Sprint(i), Lifetime: memory.Lifetime{TTL: time.Hour}}
	}
	c.aimAt(1)
	for range 20 { // more than the node's logs may hold
		leader.submit(c.request(touches...))
	}
	c.aimAt(healthy)
	began := c.now
	if err := leader.refusalOf(c.request(touches...)); err != nil && err.Code != memory.NotFound || c.now-began > 300*time.Millisecond {
		t.Errorf("after %v the healthy shard's write gets %v", c.now-began, err)
	}
}
