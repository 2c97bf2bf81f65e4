package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

func touch(key string) wire.Op {
	return wire.Op{Kind: wire.Touch, Key: key, Lifetime: memory.Lifetime{TTL: time.Hour}}
}

func answered(resp *wire.Response) bool { return resp.Err != nil || len(resp.Results) > 0 }

// A slowPurger is a member's Host. While it holds, the node does not hear that a purge has ended.
type slowPurger struct {
	*member
	holds, purged bool
	held          []func()
	snapshots     int  // that are open
	uploaded      bool // the next post is of a step that has taken uploadTakes
	uploading     []delay
}

type slowlyPurged struct {
	kv.Store
	host *slowPurger
}

func (d slowlyPurged) Purge(rest kv.Rest) error {
	d.host.purged = d.host.holds
	return d.Store.Purge(rest)
}

func (p *slowPurger) Post(f func()) {
	switch post := func() { p.member.Post(f) }; {
	case p.purged:
		p.purged, p.held = false, append(p.held, post)
	case p.uploaded:
		p.uploaded, p.uploading = false, append(p.uploading, delay{p.now + uploadTakes, post})
	default:
		post()
	}
}

func newSlowlyPurgingCluster(t *testing.T) (c *cluster, hosts []*slowPurger) {
	c = newCurrentCluster(t, 3, nil)
	for _, m := range c.members {
		m.kill()
		host := &slowPurger{member: m}
		cfg := node.Config{ID: m.id, Founders: c.founders, Shards: 1, LeasePeriod: time.Second, StoreVersion: m.binary, DigestEvery: time.Second}
		cfg.OpenTarget = func(string) (backup.Bucket, error) { return slowTarget{c.bucket, host}, nil }
		n, err := node.Open(cfg, host, slowlyPurged{m.disk, host}, m)
		m.node, hosts = n, append(hosts, host)
		m.stop(err)
	}
	return c, hosts
}

// cramp takes half of what full disks keep back, as garbage would. They cannot free it until release is called.
func (c *cluster) cramp(hosts ...*slowPurger) (release func()) {
	return c.crampTo(nearlyFull/2, hosts...)
}

func (c *cluster) crampTo(left uint64, hosts ...*slowPurger) (release func()) {
	return c.crampFrom(nearlyFull, left, hosts...)
}

func (c *cluster) crampFrom(full, left uint64, hosts ...*slowPurger) (release func()) {
	for _, free := range []uint64{full, left} {
		for _, host := range hosts {
			host.disk.SetFree(free)
			host.holds = free < full
		}
		c.wait(4 * time.Second)
	}
	return func() {
		for _, host := range hosts {
			host.holds, c.queue = false, append(c.queue, host.held...)
		}
		c.wait(time.Second)
	}
}

// largeRenewal puts 160 KB in rows, and returns a list that renews them.
func (c *cluster) largeRenewal() wire.Op {
	op := putOfSize("", 8000)
	op.Namespace = memory.NewNamespace("large")
	for i := range 20 {
		op.Key = fmt.Sprint(i)
		c.do(op)
	}
	return wire.Op{Kind: wire.List, Namespace: op.Namespace, Limit: 20, Renew: true}
}

func TestTouchesAndLargeRenewalsWaitWhileFullDisksFreeTheirGarbage(t *testing.T) {
	c, hosts := newSlowlyPurgingCluster(t)
	c.do(put("k", time.Hour))
	large := c.largeRenewal()
	c.do(put("other", time.Hour))
	leader, earlier := c.awaitLead(), c.request(touch("k"))
	leader.exchange(earlier)
	release := c.cramp(hosts...)
	for _, op := range []wire.Op{touch("k"), large} {
		if err := leader.refusalOf(c.request(op)); err == nil || !strings.Contains(err.Message, "disk") {
			t.Errorf("%+v gets %v", op, err)
		}
	}
	if err := leader.refusalOf(earlier); err != nil {
		t.Errorf("a repeat gets %v", err)
	}
	c.expect("k", 1)
	c.do(wire.Op{Kind: wire.EraseKey, Key: "other"})

	release() // which frees nothing
	for _, op := range []wire.Op{touch("k"), large} {
		if err := leader.refusalOf(c.request(op)); err != nil {
			t.Errorf("afterwards %+v gets %v", op, err)
		}
	}
}

func TestARollbackWaitsWhileFullDisksFreeTheirGarbage(t *testing.T) {
	c, hosts := newSlowlyPurgingCluster(t)
	op := put("k", time.Hour)
	op.Namespace = memory.NewNamespace("notes")
	c.do(op)
	c.reach(wire.Moved, wire.Call{Verb: wire.StartMigration, Migration: &wire.Migration{
		Name: "prefs", Version: 2, From: wire.Pattern{Namespace: &[]string{"notes"}}, To: wire.Pattern{Namespace: &[]string{"prefs"}},
	}})
	release := c.cramp(hosts...)
	rollBack := wire.Call{Verb: wire.RollBackMigration, Name: "prefs", Evict: true}
	c.call(rollBack)
	if c.wait(30 * time.Second); c.call(rollBack).Migration.State == wire.RolledBack {
		t.Fatal("the rows have been written again")
	}
	release()
	c.reach(wire.RolledBack, rollBack)
}

func TestAPolicysReviewWaitsWhileFullDisksFreeTheirGarbage(t *testing.T) {
	c, hosts := newSlowlyPurgingCluster(t)
	const rows = 1000 // which take several batches
	op := put("", time.Hour)
	op.Namespace = memory.NewNamespace("notes")
	for i := range rows {
		op.Key = fmt.Sprint(i)
		c.do(op)
	}
	filed := func() (count int) {
		snapshot := hosts[0].disk.Snapshot()
		for range snapshot.Scan(kv.Under(kv.In(layout.ExpirySpace))) {
			count++
		}
		hosts[0].stop(snapshot.Close())
		return count
	}
	release := c.cramp(hosts...)
	c.call(wire.Call{Verb: wire.SetPolicy, Policy: &wire.Policy{Namespace: op.Namespace, Version: 1, MaxTTLSeconds: 600}})
	if c.wait(20 * time.Second); filed() != 0 {
		t.Fatalf("%d rows have been written again", filed())
	}
	release()
	c.until("all rows are filed anew", func() bool { return filed() == rows })
}

// Followers that put them all off would withhold their acknowledgements in the end.
func TestNoTrickleOfRenewalsStopsErasesOnFullDisks(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c, hosts := newSlowlyPurgingCluster(t)
	c.do(put("k", time.Hour))
	c.cramp(hosts...)
	for served, rounds := 0, 0; served < 20_000; rounds++ {
		if served += c.servedIn(100*time.Millisecond, 100, []wire.Op{renewing("k")}); rounds == 2000 {
			t.Fatalf("only %d renewals were served", served)
		}
	}
	if err := c.awaitLead().refusalOf(c.request(eraseKey("k"))); err != nil {
		t.Error(err)
	}
}

func TestAFullFollowerThatHasHadManyTouchesHoldsUpNoErase(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for victim := range 2 { // the leader, or the other follower
		c, hosts := newSlowlyPurgingCluster(t)
		c.do(largePut("k", time.Hour))
		leader := c.awaitLead()
		full := hosts[int(leader.id)%3]
		c.crampTo(nearlyFull/4, full)
		for range 100 {
			if served := c.servedIn(50*time.Millisecond, 100, []wire.Op{touch("k")}); served != 100 {
				t.Fatalf("beside a well majority, %d of 100 touches are served", served)
			}
		}
		c.members[(int(leader.id)+2-victim)%3].kill()
		c.wait(5 * time.Second)
		if err := c.leader().refusalOf(c.request(eraseKey("k"))); err != nil {
			t.Fatal(err)
		}
		c.expect("k", 0)
	}
}

func TestABurstOfTouchesCannotOutrunTheNewsOfAFullDisk(t *testing.T) {
	const free, each = nearlyFull, 8000
	c := newCurrentCluster(t, 3, nil)
	c.do(putOfSize("k", each))
	leader := c.awaitLead()
	c.setFree(free, c.members...)
	var answers []*wire.Response
	for range free / each {
		answers = append(answers, leader.submit(c.request(touch("k"))))
	}
	c.wait(200 * time.Millisecond)
	taken := len(slices.DeleteFunc(answers, func(resp *wire.Response) bool { return len(resp.Results) == 0 })) * each
	if taken == 0 || taken > free/8 {
		t.Errorf("with %d bytes free, %d were copied at once", free, taken)
	}
}

// touchesOf puts 25 records like one, and returns a batch that touches them.
func (c *cluster) touchesOf(op wire.Op) (batch []wire.Op) {
	for i := range 25 {
		op.Key = fmt.Sprint(i)
		c.do(op)
		batch = append(batch, touch(op.Key))
	}
	return batch
}

// servedIn submits a batch many times at once, and returns how many are served in some time.
func (c *cluster) servedIn(wait time.Duration, times int, batch []wire.Op) int {
	var answers []*wire.Response
	leader := c.awaitLead()
	for range times {
		answers = append(answers, leader.submit(c.request(batch...)))
	}
	c.wait(wait)
	return len(slices.DeleteFunc(answers, func(resp *wire.Response) bool { return len(resp.Results) == 0 }))
}

func TestBatchesOfTouchesShareTheLog(t *testing.T) {
	for _, bytes := range []int{1, 600 << 10} { // in the row, and apart
		c := newCurrentCluster(t, 3, nil)
		batch := c.touchesOf(putOfSize("", bytes))
		c.syncTakes = 100 * time.Millisecond
		if served := c.servedIn(time.Second, 64, batch); served != 64 {
			t.Errorf("with values of %d bytes, ten syncs serve %d of 64", bytes, served)
		}
	}
}

func TestARenewalDoesNotWaitForItsOwnersTouches(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("k", time.Hour))
	batch := slices.Repeat([]wire.Op{touch("large")}, 25)
	c.do(putOfSize("large", 600<<10))
	c.syncTakes = 100 * time.Millisecond
	c.servedIn(100*time.Millisecond, 50, batch)
	if err := c.awaitLead().refusalOf(c.request(renewing("k"))); err != nil {
		t.Error(err)
	}
}

func TestRenewalsGoOnWhenTouchesHaveUsedUpTheLoan(t *testing.T) {
	c, hosts := newSlowlyPurgingCluster(t)
	large := c.largeRenewal()
	c.crampTo(nearlyFull*13/16, hosts...)
	if err := c.awaitLead().refusalOf(c.request(large)); err != nil {
		t.Error(err)
	}
	if c.awaitLead().refusalOf(c.request(touch("k"))) == nil {
		t.Error("a touch has passed")
	}
}

// An open snapshot keeps the garbage for as long as a backup takes.
func TestSmallRenewalsTrickleWhileGarbageCannotBeFreed(t *testing.T) {
	c, hosts := newSlowlyPurgingCluster(t)
	c.do(put("k", time.Hour))
	c.do(putOfSize("4 KiB", 4<<10))
	large := c.largeRenewal()
	c.cramp(hosts...)
	c.servedIn(100*time.Millisecond, 1, []wire.Op{large})
	if err := c.awaitLead().refusalOf(c.request(renewing("k"))); err != nil {
		t.Error(err)
	}
	if taken := c.servedIn(time.Second, 500, []wire.Op{renewing("4 KiB")}) * 4 << 10; taken == 0 || taken > nearlyFull/1000 {
		t.Errorf("with %d bytes free, a second took %d", nearlyFull/2, taken)
	}
	for _, host := range hosts {
		host.disk.SetFree(nearlyFull / 10)
	}
	c.wait(4 * time.Second)
	if err := c.awaitLead().refusalOf(c.request(renewing("k"))); err == nil || !strings.Contains(err.Message, "disk") {
		t.Errorf("with a tenth left it gets %v", err)
	}
}

func TestLargeRenewalsWaitAtTheLogsGate(t *testing.T) {
	t.Parallel()
	const burst = 400 // which would write 64 MB
	c := newCurrentCluster(t, 3, nil)
	large := c.largeRenewal()
	c.syncTakes = 200 * time.Millisecond
	if served := c.servedIn(500*time.Millisecond, burst, []wire.Op{large}); served == 0 || served*160_000 > 32<<20 {
		t.Errorf("one commit serves %d of %d", served, burst)
	}
	c.syncTakes = 0
	c.wait(5 * time.Second)
	if served := c.servedIn(500*time.Millisecond, 20, []wire.Op{large}); served != 20 {
		t.Errorf("afterwards %d of 20 are served", served)
	}
}
