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

func (d slowlyPurged) Purge(spread time.Duration) error {
	d.host.purged = d.host.holds
	return d.Store.Purge(spread)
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
	for _, free := range []uint64{nearlyFull, left} {
		for _, host := range hosts {
			host.disk.SetFree(free)
			host.holds = free < nearlyFull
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

func TestTouchesAndLargeRenewalsWaitWhileFullDisksFreeTheirGarbage(t *testing.T) {
	c, hosts := newSlowlyPurgingCluster(t)
	c.do(put("k", time.Hour))
	c.do(largePut("large", time.Hour))
	c.do(put("other", time.Hour))
	leader, earlier := c.awaitLead(), c.request(touch("k"))
	leader.exchange(earlier)
	release := c.cramp(hosts...)
	for _, op := range []wire.Op{touch("k"), renewing("large")} {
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
	for _, op := range []wire.Op{touch("k"), renewing("large")} {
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

// behindWithTouches leaves a shard with its leader, and a follower that has put off many touches. An erase must be served.
func behindWithTouches(t *testing.T, left uint64) (appliesSome bool) {
	c, hosts := newSlowlyPurgingCluster(t)
	c.do(put("k", time.Hour))
	leader := c.awaitLead()
	follower := hosts[int(leader.id)%3]
	release := c.crampTo(left, follower)
	for range 100 {
		c.servedIn(50*time.Millisecond, 100, []wire.Op{touch("k")})
	}
	before := follower.shard().Applied
	c.members[(int(leader.id)+1)%3].kill()
	c.wait(5 * time.Second)
	answer := leader.submit(c.request(eraseKey("k")))
	if c.wait(20 * time.Second); len(answer.Results) == 0 {
		t.Fatal("the erase is not served")
	}
	appliesSome = follower.shard().Applied > before
	c.expect("k", 0)
	erased := leader.shard().Applied
	release()
	c.until("the follower has caught up", func() bool { return follower.shard().Applied >= erased })
	return appliesSome
}

func TestANeededFollowerAppliesTheTouchesThatItHasPutOff(t *testing.T) {
	if !behindWithTouches(t, nearlyFull*3/4) {
		t.Error("it has applied none")
	}
}

func TestErasesGoOnThoughANeededFollowerHasNoRoomForItsTouches(t *testing.T) {
	if behindWithTouches(t, nearlyFull/4) {
		t.Error("it has applied touches without the room")
	}
}

func TestAFollowerWithNoRoomForItsTouchesAppliesNoneOnceItsLeaderDies(t *testing.T) {
	for full := 1; full <= 2; full++ { // either may win the election
		for _, mustWin := range []bool{false, true} {
			c, hosts := newSlowlyPurgingCluster(t)
			c.do(put("k", time.Hour))
			leader := c.awaitLead()
			c.crampTo(nearlyFull/4, hosts[full])
			c.servedIn(time.Second, 100, []wire.Op{touch("k")})
			touched := leader.shard().Applied
			if c.wait(5 * time.Second); hosts[full].shard().Applied >= touched {
				t.Fatal("it has put none off")
			}
			if mustWin { // it has the longest log
				c.severed = func(_, to wire.NodeID) bool { return to == hosts[3-full].id }
				leader.submit(c.request(eraseKey("other")))
				c.wait(200 * time.Millisecond)
			}
			leader.kill()
			c.severed = nil
			if c.wait(10 * time.Second); hosts[full].shard().Applied >= touched {
				t.Errorf("node %d has applied them all, and node %d leads", hosts[full].id, c.leader().id)
			}
			c.expect("k", 1)
		}
	}
}

func TestOneFullFollowerPutsOffItsTouchesAndHoldsNoneUp(t *testing.T) {
	c, hosts := newSlowlyPurgingCluster(t)
	c.do(put("k", time.Hour))
	leader := c.awaitLead()
	follower := hosts[int(leader.id)%3]
	release := c.cramp(follower)
	if err := leader.refusalOf(c.request(touch("k"))); err != nil {
		t.Fatal(err)
	}
	touched := leader.shard().Applied
	if c.wait(5 * time.Second); follower.shard().Applied >= touched {
		t.Error("it has applied the touch")
	}
	if release(); follower.shard().Applied < touched {
		t.Error("it has not caught up")
	}
}

func TestABurstOfTouchesCannotOutrunTheNewsOfAFullDisk(t *testing.T) {
	const free, each = nearlyFull, 500 << 10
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

func TestBatchesOfTouchesWaitBeforeTheLogAndOwnersTakeTurns(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	batch := c.touchesOf(putOfSize("", 600<<10))
	flooder := c.owner
	c.owner = "light"
	c.do(put("k", time.Hour))
	leader, light := c.awaitLead(), c.request(touch("k"))
	c.owner, c.syncTakes = flooder, 100*time.Millisecond
	var answers []*wire.Response
	for range 150 {
		answers = append(answers, leader.submit(c.request(batch...)))
	}
	c.wait(200 * time.Millisecond) // until the batches are weighed, and in line
	resp := leader.submit(light)
	if c.wait(time.Second); len(resp.Results) == 0 {
		t.Errorf("another owner's touch is not served within a second: %v", resp.Err)
	}
	c.until("all are answered", func() bool { return !slices.ContainsFunc(answers, func(r *wire.Response) bool { return !answered(r) }) })
	refused := slices.DeleteFunc(answers, func(resp *wire.Response) bool { return resp.Err == nil || resp.Err.Code != memory.Overloaded })
	if len(refused) < 50 || len(refused) == 150 {
		t.Errorf("%d of 150 were refused, though each copies 15 MiB, and a second has ten syncs", len(refused))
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

func TestBatchesOfSmallTouchesShareTheLog(t *testing.T) {
	for _, bytes := range []int{1, 10 << 10} { // in the row, and apart
		c := newCurrentCluster(t, 3, nil)
		batch := c.touchesOf(putOfSize("", bytes))
		c.syncTakes = 100 * time.Millisecond
		if served := c.servedIn(time.Second, 64, batch); served != 64 {
			t.Errorf("with values of %d bytes, ten syncs serve %d of 64", bytes, served)
		}
	}
}

func TestTouchesWeighThePutsAheadOfThem(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("k", time.Hour))
	c.syncTakes = 100 * time.Millisecond
	c.awaitLead().submit(c.request(putOfSize("k", 1000<<10)))
	if served := c.servedIn(350*time.Millisecond, 200, []wire.Op{touch("k")}); served == 0 || served > 4*32 {
		t.Errorf("%d MB were copied within four syncs", served)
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
	c.do(largePut("k", time.Hour))
	c.crampTo(nearlyFull*13/16, hosts...)
	if err := c.awaitLead().refusalOf(c.request(renewing("k"))); err != nil {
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
	c.do(largePut("large", time.Hour))
	c.cramp(hosts...)
	c.servedIn(100*time.Millisecond, 1, []wire.Op{renewing("large")})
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

// Each draft holds a copy of its values.
func TestTouchesAreNotReadAhead(t *testing.T) {
	c := newCluster(t, 1)
	for i := range 8 {
		c.do(largePut(fmt.Sprint(i), time.Hour))
	}
	w, answers := restartWatched(c, 0), 0
	w.hung = true
	c.wait(200 * time.Millisecond)
	idle := len(w.tasks)
	for i := range 8 {
		w.begin(touch(fmt.Sprint(i)), &answers)
	}
	if c.wait(200 * time.Millisecond); len(w.tasks)-idle > 2 {
		t.Errorf("%d tasks have begun", len(w.tasks)-idle)
	}
	w.resume()
	c.until("the touches are answered", func() bool { return answers == 8 })
}

func TestShardsDraftLargeTouchesOneAtATime(t *testing.T) {
	const owners = 16
	c := newCurrentCluster(t, 1, func(cfg *node.Config) { cfg.Shards = 4 })
	shards := c.status().Shards
	visit := func(i int) {
		c.owner = fmt.Sprint("owner", i)
		c.target = shards[slices.IndexFunc(shards, func(s wire.ShardStatus) bool { return s.Range.Contains(c.hasher.Owner(c.owner)) })].ID
	}
	for i := range owners {
		visit(i)
		c.do(largePut("k", time.Hour))
	}
	w, answers := restartWatched(c, 4<<20), 0
	w.hung = true
	c.wait(200 * time.Millisecond)
	idle := len(w.tasks)
	for i := range owners {
		visit(i)
		w.begin(touch("k"), &answers)
	}
	if c.wait(200 * time.Millisecond); len(w.tasks)-idle != 1 {
		t.Errorf("%d tasks have begun", len(w.tasks)-idle)
	}
	w.resume()
	c.until("the touches are answered", func() bool { return answers == owners })
}
