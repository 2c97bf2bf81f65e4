package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/node/rounds"
	"github.com/lanternway/lethe/internal/wire"
)

func TestLeadersGatherOnOneNodeAndSpreadOnceItIsBusy(t *testing.T) {
	t.Parallel()
	var used time.Duration
	c := newCurrentCluster(t, 3, func(cfg *node.Config) {
		cfg.Shards, cfg.LogEntries, cfg.DigestEvery, cfg.CPU = 3, 0, time.Hour, func() time.Duration { return used }
	})
	c.wait(5 * time.Second)
	ledByOthers := func(length, cpuPerTick time.Duration) (shards int) {
		for end := c.now + length; c.now < end; c.wait(node.TickEvery) {
			used += cpuPerTick
			for i := range wire.GroupID(24) {
				c.aimAt(1 + i/8)
				c.members[0].submit(c.request(get("k")))
			}
		}
		for _, g := range ask[wire.NodeReply](c.members[0], wire.NodeFrame, wire.NodeCall{}).Groups {
			if g.Group != wire.ControlGroup && !g.Serving {
				shards++
			}
		}
		return shards
	}
	if shards := ledByOthers(5*time.Second, time.Millisecond); shards != 0 {
		t.Fatalf("under light load the others lead %d shards", shards)
	}
	if shards := ledByOthers(3*time.Second, node.TickEvery); shards != 2 {
		t.Fatalf("under heavy load the others lead %d of 3 shards", shards)
	}
}

func TestTurnsShareSyncsAndWaitForOneRoundAtMost(t *testing.T) {
	t.Run("ending on a tick", func(t *testing.T) { testRounds(t, 500*time.Millisecond) })
	t.Run("ending between two", func(t *testing.T) { testRounds(t, 430*time.Millisecond) })
}

func testRounds(t *testing.T, length time.Duration) {
	c := newRoomyCluster(t)
	leader, calls := c.awaitLead(), 0
	for _, m := range c.members {
		m.syncTakes = 800 * time.Microsecond
	}
	puts, longest, syncs := c.offerPuts(length, func(int) int {
		if calls++; calls%5 == 1 {
			c.owner = fmt.Sprint("owner ", calls)
			leader.submit(c.request(get("k")))
		}
		return calls % 5 / 4
	})
	if puts < 3*syncs || longest > rounds.Length+3*time.Millisecond {
		t.Errorf("%d puts took %d syncs, and one took %v", puts, syncs, longest)
	}
}

func TestAWriteThatEndsARoundDoesNotWaitForTheNext(t *testing.T) {
	c := newRoomyCluster(t)
	leader := c.awaitLead()
	turn := func(owner string) []byte {
		c.owner = owner
		c.do(put("k", time.Hour))
		c.do(wire.Op{Kind: wire.List, Limit: 20})
		return c.request(put("k", time.Hour))
	}
	first, second, third, ofSeries := turn("a"), turn("b"), turn("c"), turn("d")
	c.wait(50 * time.Millisecond)
	c.do(put("k", time.Hour))
	leader.submit(first)
	waits := leader.submit(second)
	if c.tickThoseDue(); waits.Settled {
		t.Fatal("no round has begun")
	}
	leader.turnAt = c.now + time.Hour // so that one turn of the loop takes both
	urgent := leader.submit(ofSeries)
	leader.submit(third)
	leader.Post(func() { leader.turnAt = 0 })
	if c.tickThoseDue(); !urgent.Settled || !waits.Settled {
		t.Fatalf("answered: the write %v, the round that it ended %v", urgent.Settled, waits.Settled)
	}
}
