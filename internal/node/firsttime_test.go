package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

func trustClocks(cfg *node.Config) { cfg.TrustClocks = true }

// stopAll kills all nodes, calls meanwhile, and starts them again.
func (c *cluster) stopAll(meanwhile func()) {
	for _, m := range c.members {
		m.crash()
	}
	meanwhile()
	for _, m := range c.members {
		m.start()
	}
	c.wait(15 * time.Second)
}

// acceptTime gives the operator's word for the first node's clock.
func (c *cluster) acceptTime() {
	c.Helper()
	m := c.members[0]
	c.until("the node takes the time", func() bool {
		return ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{AcceptTime: m.Wall()}).Clock
	})
}

func (c *cluster) mustAskForTheTime() {
	c.Helper()
	for _, m := range c.members {
		state := ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{})
		if state.Clock {
			c.Fatalf("node %d has taken the time", m.id)
		}
		if !strings.Contains(state.ClockFault, "lethe node accept-time") {
			c.Fatalf("node %d says %q", m.id, state.ClockFault)
		}
	}
}

func (c *cluster) mustHaveTheTime() {
	c.Helper()
	for _, m := range c.members {
		if state := ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{}); !state.Clock {
			c.Fatalf("node %d says %q", m.id, state.ClockFault)
		}
	}
}

func TestAStartWithAllClocksAheadExpiresNothing(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		c := newCurrentCluster(t, nodes, func(cfg *node.Config) { cfg.Boot = "the same" })
		c.do(put("turn", 24*time.Hour))
		c.stopAll(func() { c.setClocks(month) })
		c.mustAskForTheTime()
		c.stopAll(func() {})
		c.mustAskForTheTime()

		c.setClocks(0)
		c.wait(15 * time.Second)
		c.mustHaveTheTime()
		c.expect("turn", 1)
		c.do(put("new", time.Hour))
	}
}

func TestANodeWithAnEmptyDiskBearsOutNoTime(t *testing.T) {
	c := newCluster(t, 3)
	c.stopAll(func() {
		c.setClocks(month)
		c.members[2].disk, c.members[2].witness = memkv.New(), nil
	})
	c.mustAskForTheTime()
}

func TestTheOperatorsWordEndsALongStop(t *testing.T) {
	c := newCluster(t, 3)
	c.stopAll(func() { c.now += month })
	c.mustAskForTheTime()

	m := c.members[1]
	for _, off := range []time.Duration{-2 * clock.MaxGap, 2 * clock.MaxGap} {
		reply := ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{AcceptTime: m.Wall().Add(off)})
		if reply.Err == nil || reply.Err.Code != memory.Conflict {
			t.Fatalf("a time that is off by %v gets %v", off, reply.Err)
		}
	}
	c.wait(5 * time.Second)
	c.mustAskForTheTime()

	if reply := ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{AcceptTime: m.Wall().Add(-time.Minute)}); !reply.Clock {
		t.Fatalf("the true time gets %+v", reply)
	}
	c.wait(5 * time.Second)
	c.mustHaveTheTime()
	c.stopAll(func() {})
	c.mustHaveTheTime()
}

func TestTheBootClockBearsOutALongStop(t *testing.T) {
	boot := "first"
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.Boot = boot })
	c.wait(time.Second)
	c.stopAll(func() { c.now += month })
	c.mustHaveTheTime()
	c.stopAll(func() { c.now, boot = c.now+month, "second" })
	c.mustAskForTheTime()
}

func TestAnIdleClusterStoresTheTimeForItsNextStart(t *testing.T) {
	c := newCluster(t, 1)
	for range 30 {
		c.now += clock.BookmarkEvery
		c.wait(time.Second)
	}
	c.stopAll(func() { c.now += clock.MaxGap - 2*clock.BookmarkEvery })
	c.mustHaveTheTime()
}

// A clockedBucket is a target on another machine.
type clockedBucket struct {
	backup.Bucket
	cluster *cluster
}

func (b clockedBucket) Time() (memory.Time, error) { return dawn.Add(b.cluster.now), nil }

func TestTheTargetsClockBearsOutOnlyTheTrueTime(t *testing.T) {
	c, _ := newClusterWithDirectory(t)
	c.stopAll(func() { c.now += month })
	c.mustAskForTheTime() // a directory has no clock

	c.bucket = clockedBucket{c.bucket, c}
	c.stopAll(func() { c.setClocks(month) })
	c.mustAskForTheTime()
	c.stopAll(func() { c.setClocks(0) })
	c.mustHaveTheTime()
}

func TestAClusterComesBackByItselfAfterALongPowerCut(t *testing.T) {
	if openbug.Reproduces(t, "lethe node accept-time") {
		return
	}
	c := newCluster(t, 3)
	c.stopAll(func() { c.now += month })
	c.mustHaveTheTime()
}

func TestClocksThatAreALittleAheadEndNoMemoryEarly(t *testing.T) {
	if openbug.Reproduces(t, `"turn" finds 0 records`) {
		return
	}
	for name, mislead := range map[string]func(*cluster){
		"at a start": func(c *cluster) { c.stopAll(func() { c.setClocks(time.Minute) }) },
		"by a step":  func(c *cluster) { c.setClocks(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCurrentCluster(t, 3, func(*node.Config) {})
			c.do(put("turn", 2*time.Minute))
			mislead(c)
			c.wait(40 * time.Second)
			c.wait(40 * time.Second)
			c.expect("turn", 1)
		})
	}
}
