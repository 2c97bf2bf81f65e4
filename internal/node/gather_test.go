package node_test

import (
	"fmt"
	"slices"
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

func TestUnhurriedPutsShareSyncsAndWaitForOneRoundAtMost(t *testing.T) {
	t.Run("ending on a tick", func(t *testing.T) { testRounds(t, 500*time.Millisecond) })
	t.Run("ending between two", func(t *testing.T) { testRounds(t, 430*time.Millisecond) })
}

func testRounds(t *testing.T, length time.Duration) {
	c := newRoomyCluster(t)
	leader, calls := c.awaitLead(), 0
	for _, m := range c.members {
		m.syncTakes = 800 * time.Microsecond
	}
	c.unhurried = true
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

func TestAPutLeavesAtOnceUnlessItsCallerAllowsAWait(t *testing.T) {
	c := newRoomyCluster(t)
	leader := c.awaitLead()
	for _, unhurried := range []bool{false, true} {
		c.do(wire.Op{Kind: wire.List, Limit: 20})
		c.unhurried = unhurried
		resp := leader.submit(c.request(put("k", time.Hour)))
		if c.tickThoseDue(); resp.Settled == unhurried {
			t.Errorf("unhurried: %v, answered at once: %v", unhurried, resp.Settled)
		}
	}
	c.wait(time.Second)
	erased := leader.submit(c.request(wire.Op{Kind: wire.EraseKey, Key: "k"}))
	if c.tickThoseDue(); !erased.Settled {
		t.Error("an erase waits")
	}
}

func TestAWriteThatEndsARoundDoesNotWaitForTheNext(t *testing.T) {
	c := newRoomyCluster(t)
	leader := c.awaitLead()
	hurried := c.request(put("k", time.Hour))
	c.unhurried = true
	first, next := c.request(put("k", time.Hour)), c.request(put("k", time.Hour))
	waits := leader.submit(first)
	if c.tickThoseDue(); waits.Settled {
		t.Fatal("no round has begun")
	}
	leader.turnAt = c.now + time.Hour // so that one turn of the loop takes both
	urgent := leader.submit(hurried)
	leader.submit(next)
	leader.Post(func() { leader.turnAt = 0 })
	if c.tickThoseDue(); !urgent.Settled || !waits.Settled {
		t.Fatalf("answered: the write %v, the round that it ended %v", urgent.Settled, waits.Settled)
	}
}

func TestAnEraseTellsHowLongItWasHeldBack(t *testing.T) {
	c := newRoomyCluster(t)
	leader := c.awaitLead()
	c.wait(time.Second)
	c.validity, c.unhurried = 300*time.Millisecond, true // which gives it a timeout
	c.do(get("k"))
	sentAt, erased := c.now, leader.submit(c.request(wire.Op{Kind: wire.EraseOwner}))
	c.until("it is answered", func() bool { return erased.Settled })
	if erased.HeldBack < 100*time.Millisecond || erased.HeldBack > c.now-sentAt {
		t.Errorf("it took %v, and tells of %v", c.now-sentAt, erased.HeldBack)
	}
}

func TestTheControlLeaderOfALargeClusterInvitesNoLeaders(t *testing.T) {
	t.Parallel()
	c := newCurrentCluster(t, 18, func(cfg *node.Config) {
		cfg.Shards, cfg.LogEntries, cfg.DigestEvery, cfg.CPU = 18, 0, time.Hour, func() time.Duration { return 0 }
	})
	c.wait(5 * time.Second)
	first := c.members[0]
	serves := func() (groups []wire.GroupID) {
		for _, g := range ask[wire.NodeReply](first, wire.NodeFrame, wire.NodeCall{}).Groups {
			if g.Serving {
				groups = append(groups, g.Group)
			}
		}
		slices.Sort(groups)
		return groups
	}
	before := serves()
	if len(before) < 2 || before[0] != wire.ControlGroup {
		t.Fatalf("the first node serves %v", before)
	}
	c.aimAt(before[1])
	for end := c.now + 5*time.Second; c.now < end; c.wait(node.TickEvery) {
		for range 24 {
			first.submit(c.request(get("k")))
		}
	}
	if after := serves(); !slices.Equal(after, before) {
		t.Errorf("it served %v, and under light load serves %v", before, after)
	}
}
