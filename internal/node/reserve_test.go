package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

const belowFloor = 12 << 20 // under half of what a node keeps back

func TestANodeBelowItsFloorTakesNoWritesUntilItHasRoom(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		for _, together := range []bool{false, true} {
			c := newCurrentCluster(t, 3, nil)
			c.do(put("k", time.Hour))
			c.do(putOfSize("too large for a snapshot", 1_000_000))
			c.do(putOfSize("to fit", 1_000_000))
			c.awaitLead()
			full, free := c.members[i], uint64(belowFloor)
			if together { // the others then free their garbage first, and wait for the last in vain
				c.setFree(nearlyFull, c.members...)
				c.setFree(endless, c.members[(i+1)%3], c.members[(i+2)%3])
				c.wait(45 * time.Second)
				free /= 2 // a purge has lowered its floor meanwhile
			}
			c.setFree(free, full)
			before := full.shard()
			for key := range 20 {
				if err := c.leader().refusalOf(c.request(putOfSize(fmt.Sprint(key), 200_000))); err != nil {
					t.Fatalf("with only node %d full, a put gets %v", full.id, err)
				}
			}
			if c.wait(2 * time.Second); full.shard().Applied != before.Applied || c.leader() == full {
				t.Fatalf("node %d went from %+v to %+v", full.id, before, full.shard())
			}
			c.setFree(endless, full)
			c.awaitSameState()
		}
	}
}

// The free space stays as it is, as it does while what was taken has yet to reach the tables.
func TestALoweredFloorLetsInOnlyAPartOfTheBacklog(t *testing.T) {
	t.Parallel()
	const each = 100_000
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.LogEntries = 1000 })
	c.do(put("k", time.Hour))
	full := c.members[2]
	c.setFree(belowFloor, full)
	before := full.shard().Applied
	for key := range 30 {
		c.do(putOfSize(fmt.Sprint(key), each))
	}
	for range 2 {
		c.wait(50 * time.Second)
	}
	if taken := (full.shard().Applied - before) * each; taken == 0 || taken > belowFloor/8 {
		t.Errorf("with %d bytes free, two purges let in %d", belowFloor, taken)
	}
}

func TestANodeBelowItsFloorTakesPartOnceItIsNeeded(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.setFree(belowFloor, c.members[2])
	c.do(put("k", time.Hour))
	c.members[0].kill()
	c.do(eraseKey("k"))
	c.expect("k", 0)
}

// It has no garbage of its own, and the erase that would free it comes after it has begun to sit out.
func TestANodeBelowItsFloorLearnsOfErasesAfterAPurge(t *testing.T) {
	t.Parallel()
	c := newCurrentCluster(t, 3, nil)
	for i := range 1000 {
		c.do(putOfSize(fmt.Sprint(i), 4000))
	}
	full := c.members[2]
	c.setFree(belowFloor, full)
	c.do(wire.Op{Kind: wire.EraseOwner})
	for range 3 {
		c.wait(50 * time.Second)
	}
	if left := full.storedBytes(); left > 400_000 {
		t.Errorf("%d bytes are left", left)
	}
}

func TestDisksAtTheirEndTakeOnlyErasesThatFindRecords(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	notes := memory.NewNamespace("notes")
	for _, op := range []wire.Op{put("k", time.Hour), put("other", time.Hour), in("notes", put("k", time.Hour))} {
		c.do(op)
	}
	leader, earlier := c.awaitLead(), c.request(eraseKey("missing"))
	leader.exchange(earlier)
	c.setFree(belowFloor, c.members...)
	for _, batch := range [][]wire.Op{
		{eraseKey("missing")},
		{eraseKey("k"), eraseKey("missing")},
		{{Kind: wire.EraseNamespace, Namespace: memory.NewNamespace("missing")}},
		{{Kind: wire.CheckKey, Key: "missing", IfRevision: new(uint64(0))}},
	} {
		if err := leader.refusalOf(c.request(batch...)); err == nil || !strings.Contains(err.Message, "disks") {
			t.Errorf("%+v gets %v", batch, err)
		}
	}
	if err := leader.refusalOf(earlier); err != nil {
		t.Errorf("a repeat gets %v", err)
	}
	for _, op := range []wire.Op{eraseKey("k"), {Kind: wire.EraseNamespace, Namespace: notes}, {Kind: wire.EraseOwner}} {
		if err := leader.refusalOf(c.request(op)); err != nil {
			t.Errorf("%+v gets %v", op, err)
		}
	}
	c.setFree(endless, c.members...)
	c.do(eraseKey("missing"))
}

func TestRenewalsOfNothingOnlyTrickleOnDisksAtTheirEnd(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("k", time.Hour))
	c.setFree(nearlyFull, c.members...)
	if served := c.servedIn(500*time.Millisecond, 500, []wire.Op{renewing("none")}); served == 0 || served > 200 {
		t.Errorf("%d of 500 are served at once", served)
	}
	if err := c.awaitLead().refusalOf(c.request(renewing("k"))); err != nil {
		t.Errorf("a renewal of a record gets %v", err)
	}
}

const ancestors, nameBytes = 30, 2000

func (c *cluster) putSummaryOfLongNames() {
	summary := put("summary", time.Hour)
	for i := range ancestors {
		key := fmt.Sprintf("%*d", nameBytes, i)
		c.do(put(key, time.Hour))
		summary.Sources = append(summary.Sources, memory.Source{Key: key})
	}
	c.do(summary)
}

func TestTouchesAndRenewalsCountTheirRowsAncestors(t *testing.T) {
	t.Parallel()
	for _, op := range []wire.Op{touch("summary"), renewing("summary"), {Kind: wire.List, Limit: 1, Renew: true}} {
		c := newCurrentCluster(t, 3, nil)
		c.putSummaryOfLongNames()
		c.setFree(nearlyFull, c.members...)
		if taken := c.servedIn(200*time.Millisecond, 200, []wire.Op{op}) * ancestors * nameBytes; taken == 0 || taken > nearlyFull/8 {
			t.Errorf("with %d bytes free, %+v copied %d at once", nearlyFull, op, taken)
		}
	}
}

func TestDerivedPutsCountByWhatTheyStore(t *testing.T) {
	const free, puts = 100 << 20, 20
	c := newCurrentCluster(t, 3, nil)
	c.putSummaryOfLongNames()
	batchOf := func(count int) (batch []wire.Op) {
		for i := range count {
			op := put(fmt.Sprint(c.requests, "-", i), time.Hour)
			op.Sources = []memory.Source{{Key: "summary"}}
			batch = append(batch, op)
		}
		return batch
	}
	leader := c.awaitLead()
	c.setFree(free, c.members...)
	if err := leader.refusalOf(c.request(batchOf(250)...)); err == nil || !strings.Contains(err.Message, "ancestors") {
		t.Errorf("a batch that may not fit gets %v", err)
	}
	var answers []*wire.Response
	for range 100 {
		answers = append(answers, leader.submit(c.request(batchOf(puts)...)))
	}
	c.wait(50 * time.Millisecond)
	taken := len(slices.DeleteFunc(answers, func(resp *wire.Response) bool { return len(resp.Results) == 0 })) * puts * ancestors * nameBytes
	if taken == 0 || taken > free/4 {
		t.Errorf("with %d bytes free, %d were stored at once", free, taken)
	}
}

func TestDisksAtTheirEndTakeTheEraseOfAnExpiredSource(t *testing.T) {
	for _, erase := range []wire.Op{in("turns", eraseKey("1")), {Kind: wire.EraseNamespace, Namespace: memory.NewNamespace("turns")}} {
		c := newCurrentCluster(t, 3, nil)
		fact := put("fact", time.Hour)
		fact.Sources = []memory.Source{{Namespace: erase.Namespace, Key: "1"}}
		c.do(in("turns", put("1", 5*time.Second)))
		c.do(fact)
		c.wait(20 * time.Second)
		c.setFree(belowFloor, c.members...)
		if err := c.awaitLead().refusalOf(c.request(erase)); err != nil {
			t.Fatalf("%+v gets %v", erase, err)
		}
		c.expect("fact", 0)
		if err := c.awaitLead().refusalOf(c.request(erase)); err == nil {
			t.Errorf("%+v is taken again, with nothing left", erase)
		}
	}
}

func TestALeaderWithoutRoomForADerivedPutHandsOver(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	var batch []wire.Op
	for i := range 100 {
		op := put(fmt.Sprint(i), time.Hour)
		op.KeepSources = true
		batch = append(batch, op)
	}
	c.wait(time.Minute)
	full := c.awaitLead()
	c.setFree(50<<20, full)
	if err := full.refusalOf(c.request(batch...)); err == nil || err.Code != memory.Unavailable {
		t.Fatalf("the batch gets %v, want a code that is retried", err)
	}
	for _, pause := range []time.Duration{2 * time.Second, time.Minute} {
		c.wait(pause)
		if err := c.leader().refusalOf(c.request(batch...)); err != nil {
			t.Fatalf("%v later it gets %v", pause, err)
		}
	}
}

func TestNoNodeSitsOutForAPeerThatCannotCatchUp(t *testing.T) {
	t.Parallel()
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.PurgeWithin = time.Minute })
	c.do(put("k", time.Hour))
	c.setFree(belowFloor, c.members[2])
	for i := range 14 { // too much for a snapshot
		c.do(putOfSize(fmt.Sprint(i), 1_000_000))
	}
	c.wait(20 * time.Second)
	c.setFree(belowFloor/4, c.members[1])
	c.do(eraseKey("k"))
	c.expect("k", 0)
}

// sitOutSplit has the third node miss one, by more than the parent's log keeps.
func (c *cluster) sitOutSplit() (full *member) {
	c.do(put("k", time.Hour))
	c.setFree(belowFloor, c.members[2])
	c.split()
	c.outrunParent()
	return c.members[2]
}

func TestAFullNodeTakesAChildThatNeedsIt(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.setFree(nearlyFull, c.sitOutSplit())
	c.members[0].kill()
	c.do(eraseKey("k"))
	c.expect("k", 0)
}

func TestNoNodeSitsOutOfAParentWhoseChildNeedsIt(t *testing.T) {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { cfg.LogEntries, cfg.PurgeWithin = 1000, 24*time.Hour })
	c.do(put("k", time.Hour))
	full := c.members[2]
	c.setFree(belowFloor/3, full)
	c.split()
	c.join()
	c.join()
	c.members[1].drain()
	c.wait(10 * time.Second)
	shards := c.knownMap()
	own := slices.DeleteFunc(slices.Clone(shards.Group(child).Replicas), shards.Group(parent).Holds)
	if len(own) == 0 || !shards.Group(child).Holds(full.id) || full.shard().Applied > 0 {
		t.Fatalf("the shards are %+v, and the full node has %+v", shards.Shards, full.shard())
	}
	c.members[own[0]-1].kill()
	c.setFree(belowFloor/2, full) // still under any floor that a purge gives it
	c.expect("k", 1)
	c.do(eraseKey("k"))
	c.expect("k", 0)
}
