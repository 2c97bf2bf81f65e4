package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/store/purge"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/store/shard/shardtest"
	"github.com/lanternway/lethe/internal/wire"
)

// report asks about no owner.
func (c *cluster) report(op wire.Op, into codec.Codable) {
	c.Helper()
	owner := c.owner
	defer func() { c.owner = owner }()
	c.owner = ""
	if err := codec.Decode(c.do(op).Report, into); err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) purgeOf(receipt wire.Op) (report wire.Purge) {
	c.report(receipt, &report)
	return report
}

func TestTheFeedHasTheErasesThatARepairKeeps(t *testing.T) {
	w := newWreck(t, saving("k"))
	list := wire.Op{Kind: wire.GetPurge, Lists: true, Cursor: codec.Append(nil, new(wire.ErasureID)), Limit: 10}
	var before, after wire.Erasures
	w.do(eraseKey("seen"))
	w.loseAfter(func() {
		missed := eraseKey("k")
		missed.Reference = new("DSAR-4711")
		w.do(missed)
		w.doBatch(eraseKey("none"), eraseKey("other"))
		w.do(in("notes", wire.Op{Kind: wire.EraseNamespace}))
		w.report(list, &before)
	})
	w.repair()
	if w.report(list, &after); len(before.Entries) != 5 || !slices.Equal(before.Entries, after.Entries) {
		t.Errorf("the feed had %+v, and has %+v", before.Entries, after.Entries)
	}
}

func (c *cluster) purgeSoon(members ...*member) {
	for _, m := range members {
		m.kill()
		m.purgeWithin = 8 * time.Second
		m.start()
		c.wait(3 * time.Second)
	}
}

func TestARepairTakesBackNoPurge(t *testing.T) {
	w := newWreck(t, saving("k"))
	w.purgeSoon(w.survivor, w.lost[0])
	w.do(eraseKey("k"))
	receipt := w.leader().guessReceipt(1)
	w.until("the survivor has confirmed", func() bool {
		return slices.ContainsFunc(w.purgeOf(receipt).Replicas, func(r wire.ReplicaPurge) bool { return r.Node == w.survivor.id && r.At != 0 })
	})
	var before wire.Purge
	w.loseAfter(func() {
		if w.purgeOf(receipt).At != 0 {
			t.Fatal("the survivor has missed nothing")
		}
		w.purgeSoon(w.lost[1])
		w.until("it is purged", func() bool { before = w.purgeOf(receipt); return before.At != 0 })
	})
	w.repair()
	if after := w.purgeOf(receipt); after.At != before.At || !slices.Equal(after.Replicas, before.Replicas) {
		t.Errorf("the receipt said %+v, and says %+v", before, after)
	}
}

func TestARepairFromAnOldDiskTakesOverNoPurgeOfItsNode(t *testing.T) {
	r := shardtest.New(t)
	later := r.State().Swept().Add(time.Minute)
	note := backup.Note{Time: later, Purged: &purge.Ledger{{Node: 1, Through: later, At: later}}}
	r.Apply(shard.BeginRepair(1, 1, []wire.NodeID{1}, &backup.Missed{Notes: []backup.Note{note}}))
	if through := r.State().Rules().Holders.Through(); through == later {
		t.Error("it counts rows as purged that it has never swept")
	}
}

func TestAReceiptSaysPurgedOnlyOnceTheTargetKnows(t *testing.T) {
	w := newWreck(t, saving("k"))
	w.do(eraseKey("k"))
	receipt := w.leader().guessReceipt(1)
	w.objects.down = true
	w.purgeSoon(w.members...)
	w.until("all have confirmed", func() bool {
		return !slices.ContainsFunc(w.purgeOf(receipt).Replicas, func(r wire.ReplicaPurge) bool { return r.At == 0 })
	})
	if w.purgeOf(receipt).At != 0 {
		t.Error("it says what a repair would take back")
	}
	w.objects.down = false
	w.until("it is purged", func() bool { return w.purgeOf(receipt).At != 0 })
}
