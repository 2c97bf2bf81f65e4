package node_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func renewing(key string) wire.Op { return wire.Op{Kind: wire.Get, Key: key, Renew: true} }

func TestARenewalWithANotAfterOutOfRangeIsRefused(t *testing.T) {
	c, anyone := newCluster(t, 1), new(wire.Credential)
	c.do(put("a", time.Hour))
	repeat, read := c.keyed(1, c.owner, renewing("a"), put("b", time.Hour)), c.keyed(2, c.owner, renewing("a"))
	if resp := c.sendWith(anyone, repeat); resp.Err != nil {
		t.Fatal(resp.Err)
	}
	for _, req := range []*wire.Request{repeat, read} {
		for _, req.NotAfter = range []memory.Time{memory.LastTime + 1, math.MaxInt64, math.MinInt64} {
			if resp := c.sendWith(anyone, req); resp.Err == nil || resp.Err.Code != memory.InvalidRequest {
				t.Errorf("with %d it got %v", req.NotAfter, resp.Err)
			}
		}
	}
}

func TestALateRepeatThatRenewsGetsItsFirstResult(t *testing.T) {
	c, anyone := newCluster(t, 1), new(wire.Credential)
	c.do(put("a", time.Hour))
	batch := c.keyed(1, c.owner, renewing("a"), put("b", time.Hour))
	batch.NotAfter = dawn.Add(c.now + 3*time.Second)
	first := c.sendWith(anyone, batch)
	c.wait(4 * time.Second)
	repeat := c.sendWith(anyone, batch)
	if first.Err != nil || repeat.Err != nil || repeat.Results[0].Records.Len() != 1 || repeat.Results[1].Revision != first.Results[1].Revision {
		t.Fatalf("the first attempt got %+v, and the repeat %+v", first, repeat)
	}
	if lives := c.deadlineOf(&repeat); lives != c.deadlineOf(&first) || lives != c.deadlineOf(new(c.sendWith(anyone, c.keyed(2, c.owner, get("a"))))) {
		t.Errorf("past its not-after time, the repeat has renewed the record until %s", lives)
	}
	batch.ID[1]++
	if late := c.sendWith(anyone, batch); late.Err == nil || late.Err.Code != wire.TooLate {
		t.Errorf("a late first attempt got %v", late.Err)
	}
}

// sendTwice has a second copy of a renewing request arrive a second after the first was answered.
func (c *cluster) sendTwice(ops ...wire.Op) {
	c.do(put("a", time.Hour))
	c.wait(time.Second)
	req := c.keyed(1, c.owner, ops...)
	deadline := func(req *wire.Request) memory.Time { return c.deadlineOf(new(c.sendWith(new(wire.Credential), req))) }
	saved, shown := deadline(c.keyed(2, c.owner, get("a"))), deadline(req)
	if shown < saved.Add(time.Second) {
		c.Errorf("the first copy has moved the deadline only from %s to %s", saved, shown)
	}
	c.wait(time.Second)
	if deadline(req) != shown || deadline(c.keyed(2, c.owner, get("a"))) != shown {
		c.Error("the second copy has renewed the record again")
	}
}

func TestASpareCopyOfABatchRenewsNothing(t *testing.T) {
	newCluster(t, 1).sendTwice(renewing("a"), put("b", time.Hour))
}

func TestASpareCopyOfAReadRenewsNothing(t *testing.T) {
	newCluster(t, 1).sendTwice(renewing("a"))
}

func TestASpareCopyOfABatchRenewsNothingThatHasMovedIntoItsPage(t *testing.T) {
	c, anyone := newCluster(t, 1), new(wire.Credential)
	old := c.do(in("turns", put("old", time.Hour)))
	c.do(in("turns", put("new", time.Hour)))
	batch := c.keyed(1, c.owner, in("turns", wire.Op{Kind: wire.List, Limit: 1, Renew: true}), put("log", time.Hour))
	c.sendWith(anyone, batch)
	c.do(in("turns", wire.Op{Kind: wire.EraseKey, Key: "new"}))
	if page := c.sendWith(anyone, batch).Results[0]; page.Err == nil || page.Err.Code != memory.NotRepeatable || page.Records.Len() != 0 {
		t.Errorf("the copy's read got %d records and %v", page.Records.Len(), page.Err)
	}
	if c.deadlineOf(new(c.sendWith(anyone, c.keyed(2, c.owner, in("turns", get("old")))))) != old.ExpiresAt {
		t.Error("the copy has renewed a record that no answer showed")
	}
}

func TestASpareCopyOfABatchRenewsNothingThoughItsPageWasEmpty(t *testing.T) {
	c, anyone := newCluster(t, 1), new(wire.Credential)
	old := c.do(in("turns", put("old", time.Hour)))
	batch := c.keyed(1, c.owner, in("turns", wire.Op{Kind: wire.List, Limit: 1, Offset: 1, Renew: true}), put("log", time.Hour))
	c.sendWith(anyone, batch)
	c.do(in("turns", put("new", time.Hour)))
	c.sendWith(anyone, batch)
	if c.deadlineOf(new(c.sendWith(anyone, c.keyed(2, c.owner, in("turns", get("old")))))) != old.ExpiresAt {
		t.Error("the copy has renewed a record that no answer showed")
	}
}

func TestASpareCopyOfAReadRenewsNothingThoughItsPageWasEmpty(t *testing.T) {
	c, anyone := newCurrentCluster(t, 3, nil), new(wire.Credential)
	old := c.do(in("turns", put("old", time.Hour)))
	c.wait(time.Second)
	read := c.keyed(1, c.owner, in("turns", wire.Op{Kind: wire.List, Limit: 1, Offset: 1, Renew: true}))
	c.sendWith(anyone, read)
	c.do(in("turns", put("new", time.Hour)))
	if spare := c.sendWith(anyone, read); spare.Err == nil || spare.Err.Code != memory.NotRepeatable {
		t.Errorf("the copy gets %+v", spare)
	}
	if c.deadlineOf(new(c.sendWith(anyone, c.keyed(2, c.owner, in("turns", get("old")))))) != old.ExpiresAt {
		t.Error("the copy has renewed a record that no answer showed")
	}
	if read.ID[1]++; c.deadlineOf(new(c.sendWith(anyone, read))) <= old.ExpiresAt {
		t.Error("a new read has not renewed it")
	}
}

func TestARenewalOfNothingWaitsForNoRoom(t *testing.T) {
	c, hosts := newSlowlyPurgingCluster(t)
	c.do(put("k", time.Hour))
	c.crampTo(nearlyFull/16, hosts...)
	leader := c.awaitLead()
	if found, missing := leader.refusalOf(c.request(renewing("k"))), leader.refusalOf(c.request(renewing("none"))); found == nil || missing != nil {
		t.Errorf("a renewal gets %v, and one that finds nothing %v", found, missing)
	}
}

func TestARepeatEndsTheRenewalThatItsFirstAttemptBegan(t *testing.T) {
	const records = 300 // which take two entries
	c := newCluster(t, 1)
	for i := range records {
		c.do(in("turns", put(fmt.Sprint(i), time.Hour)))
	}
	c.wait(time.Second)
	batch := c.keyed(1, c.owner, in("turns", wire.Op{Kind: wire.List, Limit: records, Renew: true}), put("log", time.Hour))
	leader, due := c.awaitLead(), dawn.Add(c.now+time.Hour)
	renewed := func(resp wire.Response) (count int) {
		_ = resp.Results[0].Records.Each(func(record memory.Record) {
			if record.ExpiresAt >= due {
				count++
			}
		})
		return count
	}
	renewedNow := func() int {
		return renewed(c.sendWith(new(wire.Credential), c.keyed(2, c.owner, in("turns", wire.Op{Kind: wire.List, Limit: records}))))
	}
	c.syncTakes = 100 * time.Millisecond
	leader.submit(batch.Frame())
	c.wait(150 * time.Millisecond)
	leader.kill()
	leader.start()
	if count := renewedNow(); count == 0 || count == records {
		t.Fatalf("the first attempt has renewed %d", count)
	}
	for range 2 {
		if count := renewed(c.sendWith(new(wire.Credential), batch)); count != records || renewedNow() != records {
			t.Errorf("a repeat shows %d as renewed", count)
		}
	}
}

func TestTwoCopiesOfALargeReadRenewEachRecordOnce(t *testing.T) {
	const records = 300 // which take two entries
	for _, c := range []*cluster{newClusterAt(t, memory.PlainVersion), newCluster(t, 1)} {
		for i := range records {
			c.do(in("turns", put(fmt.Sprint(i), time.Hour)))
		}
		list := in("turns", wire.Op{Kind: wire.List, Limit: records})
		read, leader := c.keyed(1, c.owner, list), c.awaitLead()
		read.Ops[0].Renew = true
		replies := []*wire.Response{leader.submit(read.Frame()), leader.submit(read.Frame())}
		c.wait(500 * time.Millisecond)
		stored := c.sendWith(new(wire.Credential), c.keyed(2, c.owner, list))
		for _, reply := range replies {
			if shown, is := c.deadlineOf(reply), c.deadlineOf(&stored); shown != is {
				t.Errorf("a copy shows the deadline %d, and it is %d", shown, is)
			}
		}
	}
}

func (c *cluster) deadlineOf(resp *wire.Response) memory.Time {
	c.Helper()
	var record memory.Record
	if reader := resp.Results[0].Records.Reader(); !reader.Next(&record) {
		c.Fatal("the read found nothing")
	}
	return record.ExpiresAt
}

func TestFromStoreFloor5AReadWithoutAnIDRenewsNothing(t *testing.T) {
	c, anyone := newCurrentCluster(t, 1, nil), new(wire.Credential)
	written := c.do(put("k", time.Hour))
	c.wait(time.Second)
	read := c.keyed(1, c.owner, renewing("k"))
	read.ID = memory.Hash{}
	if resp := c.sendWith(anyone, read); resp.Err == nil || resp.Err.Code != memory.NotRepeatable {
		t.Errorf("it gets %+v", resp)
	}
	if c.deadlineOf(new(c.sendWith(anyone, c.keyed(2, c.owner, get("k"))))) != written.ExpiresAt {
		t.Error("it has renewed the record")
	}
}

// Nothing slows such reads down on a full disk, so their ids must not gather as those of writes do.
func TestAReadsIDIsKeptForAMinuteAndGoneAfterTwo(t *testing.T) {
	c, anyone := newCurrentCluster(t, 1, nil), new(wire.Credential)
	ids := func() (count int) {
		snapshot := c.leader().disk.Snapshot()
		defer snapshot.Close()
		for range snapshot.Scan(kv.Under(kv.In(layout.RequestSpace))) {
			count++
		}
		return count
	}
	c.do(put("k", time.Hour))
	c.wait(50 * time.Second)
	before, read := ids(), c.keyed(1, c.owner, renewing("k"))
	shown := c.deadlineOf(new(c.sendWith(anyone, read)))
	c.wait(wire.ReadRemembered - time.Second)
	if c.deadlineOf(new(c.sendWith(anyone, c.keyed(1, c.owner, renewing("k"))))) != shown || ids() != before+1 {
		t.Errorf("a copy has renewed the record, or %d ids have become %d", before, ids())
	}
	c.wait(wire.ReadRemembered - time.Second)
	if c.wait(6 * time.Second); ids() != before {
		t.Errorf("%d ids have become %d", before, ids())
	}
}

func TestARenewingReadShowsNoRecordWhoseThreadHasEndedMeanwhile(t *testing.T) {
	inThread := func(key string, lifetime time.Duration) wire.Op {
		op := put(key, lifetime)
		op.Namespace, op.ExpiresWith = memory.NewNamespace("chat"), new(memory.NewNamespace("chat"))
		return op
	}
	read := renewing("a")
	read.Namespace = memory.NewNamespace("chat")
	for name, story := range map[string]struct {
		meanwhile wire.Op
		unrenewed bool // one that needed no renewal is shown as it was read, so that no writer can starve a reader
	}{
		"its thread ends": {inThread("b", time.Microsecond), false},
		"it is replaced":  {inThread("a", time.Hour), true},
		"it is erased":    {wire.Op{Kind: wire.EraseKey, Namespace: read.Namespace, Key: "a"}, true},
	} {
		c, unrenewed := newCluster(t, 3), false
		for lag := range 30 { // the steps by which the read follows the write
			saved, leader := c.do(inThread("a", time.Hour)), c.awaitLead()
			c.wait(time.Second)
			resp, steps := new(wire.Response), 0
			c.afterStep = func() {
				if steps++; steps == lag+1 {
					resp = leader.submit(c.keyed(byte(lag), c.owner, read).Frame())
				}
			}
			leader.submit(c.request(story.meanwhile))
			c.until("the read is answered", func() bool { return len(resp.Results) > 0 })
			c.wait(time.Second)
			_ = resp.Results[0].Records.Each(func(r memory.Record) { unrenewed = unrenewed || r.ExpiresAt == saved.ExpiresAt })
		}
		if unrenewed != story.unrenewed {
			t.Errorf("when %s, it is shown unrenewed: %v", name, unrenewed)
		}
	}
}
