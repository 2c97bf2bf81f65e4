package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// dueIn returns a put whose not-after time comes that soon, by the true time.
func (c *cluster) dueIn(d time.Duration) []byte {
	var req wire.Request
	if err := codec.Decode(c.request(put("k", time.Hour))[1:], &req); err != nil {
		c.Fatal(err)
	}
	req.NotAfter = dawn.Add(c.now + d)
	return req.Frame()
}

func settledCluster(t *testing.T) (*cluster, *member) {
	c := newCluster(t, 3)
	leader := c.awaitLead()
	c.wait(5 * time.Second)
	return c, leader
}

func TestAReadPastTheNotAfterTimeWaitsForItsOwnersWrite(t *testing.T) {
	c, leader := settledCluster(t)
	c.syncTakes = 600 * time.Millisecond
	written := leader.submit(c.dueIn(100 * time.Millisecond))
	c.wait(200 * time.Millisecond)
	own := leader.submit(c.request(get("k")))
	c.owner = ""
	owners := leader.submit(c.request(wire.Op{Kind: wire.ListOwners, Limit: 10}))
	c.owner = "another"
	if c.expect("k", 0); written.Settled {
		t.Error("another owner's read has waited for the write")
	}
	c.wait(2 * time.Second)
	if !written.Settled || own.Results[0].Records.Len() != 1 || owners.Results[0].Records.Len() != 1 {
		t.Errorf("the write got %+v; reads after its time got %+v and %+v", written, own, owners)
	}
}

func TestASlowerClockLogsNoWriteThatAReadHasSettled(t *testing.T) {
	for name, restarts := range map[string]bool{"the leader's own": false, "a new leader's": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			m := c.members[0]
			m.skew = 500 * time.Millisecond
			c.wait(5 * time.Second)
			frame := c.dueIn(490 * time.Millisecond)
			c.expect("k", 0)

			if m.skew = -500 * time.Millisecond; restarts {
				m.kill()
				m.start()
			}
			c.wait(400 * time.Millisecond)
			c.until("the write has a final answer", func() bool {
				var resp wire.Response
				return codec.Decode(m.exchange(frame), &resp) == nil && (resp.Err == nil || resp.Err.Code == wire.TooLate)
			})
			c.expect("k", 0)
		})
	}
}

func TestTheControlGroupAnswersNoReadWhileACallIsOverdue(t *testing.T) {
	c, _ := settledCluster(t)
	leader := c.controlLeader()
	policy := &wire.Policy{Namespace: memory.NewNamespace("chat"), MaxTTLSeconds: 60, Version: 1}
	call := wire.Call{Verb: wire.SetPolicy, Cluster: c.id, Policy: policy, ID: 1, NotAfter: dawn.Add(c.now + 700*time.Millisecond)}
	c.syncTakes = 900 * time.Millisecond
	leader.node.Handle(wire.JSONFrame(wire.ControlFrame, call), func([]byte) {})
	c.wait(750 * time.Millisecond)
	if status := c.call(wire.Call{Verb: wire.GetStatus}).Status; len(status.Policies) != 1 {
		t.Errorf("after the call's time the status shows the policies %+v", status.Policies)
	}
}
