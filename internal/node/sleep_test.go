package node_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

func withManyShards(cfg *node.Config) { cfg.Shards, cfg.DigestEvery, cfg.LogEntries = 30, time.Hour, 0 }

func (c *cluster) awake() (groups int) {
	for _, m := range c.members {
		groups += m.node.Awake()
	}
	return groups
}

// countReports counts the shards' reports that check-ins carry.
func (c *cluster) countReports(lose func(wire.Letter) bool) *int {
	count := new(int)
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		var in wire.CheckIn
		var report wire.NodeReport
		if letter.Topic == wire.CheckInTopic && codec.Decode(letter.Body, &in) == nil && json.Unmarshal(in.Report, &report) == nil {
			*count += len(report.Leads)
		}
		return lose != nil && lose(letter)
	}
	return count
}

func TestIdleShardsSleepAndAreNotReported(t *testing.T) {
	c := newCurrentCluster(t, 3, withManyShards)
	c.wait(10 * time.Second)
	reports := c.countReports(nil)
	if c.wait(10 * time.Second); c.awake() != 3 || *reports > 3 {
		t.Fatalf("%d groups are awake, with the control group's 3, and %d reports were sent", c.awake(), *reports)
	}
}

func TestAReportIsRepeatedUntilTheControlGroupHasIt(t *testing.T) {
	c := newCurrentCluster(t, 3, withManyShards)
	c.wait(10 * time.Second)
	c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: 5})
	c.countReports(func(letter wire.Letter) bool {
		var in wire.CheckIn
		return letter.Topic == wire.CheckInTopic && codec.Decode(letter.Body, &in) == nil && in.Report != nil
	})
	raised := func() bool { return c.call(wire.Call{Verb: wire.GetFloor, Fleet: memory.AppFleet}).Floor.Floor == 5 }
	if c.wait(8 * time.Second); raised() {
		t.Fatal("the floor has risen without reports")
	}
	c.loses = nil
	if c.wait(2 * time.Second); !raised() {
		t.Fatal("the lost reports are not made up for")
	}
}

// The rows expire just after a sweep's turn, so the shard would sleep for 4 s.
func TestARunOfDeadRowsWakesItsShard(t *testing.T) {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.DigestEvery, cfg.LogEntries = time.Hour, 0 })
	const turn = memory.Time(4_000_000)
	c.do(put("kept", time.Hour))
	deadline := (dawn.Add(c.now)/turn+3)*turn + 1
	for i := range 1500 {
		op := embedded(put(fmt.Sprint(i), 0))
		op.Lifetime.Deadline = deadline
		c.do(op)
	}
	c.until("they expire", func() bool { return dawn.Add(c.now) > deadline })
	c.do(put("newest", time.Hour))
	if c.wait(1500 * time.Millisecond); c.awake() != 3 {
		t.Fatalf("%d groups are awake, with the control group's 3", c.awake())
	}

	leader := c.awaitLead()
	before := leader.shard().Applied
	c.do(wire.Op{Kind: wire.List, Limit: 20})
	if c.wait(500 * time.Millisecond); leader.shard().Applied == before {
		t.Error("the shard has not swept the run")
	}
}
