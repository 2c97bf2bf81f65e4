package node_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var (
	oldestFloor = memory.StoreVersion.OldestFloor()
	olderFloors = []memory.Version{1, 2, 3, 4, 5, 6}
)

// newOldCluster has a record that is kept, and one that was erased.
func newOldCluster(t *testing.T, floor memory.Version) *cluster {
	c := newClusterAt(t, floor, floor, floor)
	c.do(put("kept", time.Hour))
	c.do(put("erased", time.Hour))
	c.do(eraseKey("erased"))
	c.wait(time.Second)
	return c
}

func (c *cluster) expectOldRecords() {
	c.Helper()
	c.expect("kept", 1)
	c.expect("erased", 0)
}

func (m *member) restartOn(binary memory.Version) {
	m.kill()
	m.binary = binary
	m.start()
}

func (c *cluster) storeFloor() wire.FloorStatus {
	return *c.call(wire.Call{Verb: wire.GetFloor, Fleet: memory.StoreFleet}).Floor
}

// expectNoService tries every node for a while.
func (c *cluster) expectNoService() {
	c.Helper()
	for range 20 {
		c.wait(500 * time.Millisecond)
		for _, m := range c.members {
			for _, op := range []wire.Op{get("kept"), put("early", time.Hour), eraseKey("kept")} {
				if _, served := m.try(op); served {
					c.Fatalf("node %d has served a %v", m.id, op.Kind)
				}
			}
		}
	}
}

func TestAnOldClusterRaisesItsFloorAndServes(t *testing.T) {
	for _, floor := range olderFloors {
		t.Run(fmt.Sprint("from ", floor), func(t *testing.T) {
			c := newOldCluster(t, floor)
			c.call(wire.Call{Verb: wire.GrantLease, Lease: &wire.LeaseRequest{Process: "old", Versions: memory.Versions{App: 1, Store: floor}}})
			c.wait(100 * time.Millisecond)
			c.upgrade()
			c.expectOldRecords()
			c.until("the raise has ended", func() bool { return c.storeFloor().State == wire.Raised })
			if got := c.storeFloor(); got.Floor != memory.StoreVersion || got.Proof.From != floor {
				t.Errorf("the floor is %s", wire.JSON(got))
			}
			c.awaitSameState()
		})
	}
}

func TestAnOldProcessThatKeepsRenewingHoldsUpNoUpgrade(t *testing.T) {
	c := newOldCluster(t, 2)
	lease := c.call(wire.Call{Verb: wire.GrantLease, Lease: &wire.LeaseRequest{Process: "old", Versions: memory.Versions{App: 1, Store: 2}}}).Lease
	for _, m := range c.members {
		m.restartOn(3)
	}
	renew := wire.Call{Cluster: c.id, Verb: wire.RenewLease, Lease: &wire.LeaseRequest{ID: lease.Token.ID}}
	c.call(renew)
	c.until("an operator's raise waits for it", func() bool {
		c.call(renew)
		return c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: 3}).Floor.State == wire.Draining
	})
	c.upgrade()
	c.until("the floor has risen", func() bool {
		for _, m := range c.members {
			ask[wire.Reply](m, wire.ControlFrame, renew)
		}
		return c.storeFloor().Floor == memory.StoreVersion
	})
	c.expectOldRecords()
}

func TestAnUpgradeEndsThoughANodeHasMissedASplit(t *testing.T) {
	c := newOldCluster(t, 5)
	c.members[0].kill()
	c.expectOldRecords()
	c.orderSplit()
	c.target = child
	c.until("the child is born, and no map shows it yet", func() bool {
		return c.members[1].shard().Group == child && c.members[2].shard().Group == child
	})
	c.upgrade()
	c.expectOldRecords()
	c.until("the floor has risen", func() bool { return c.storeFloor().Floor == memory.StoreVersion })
}

// The raise waits for a lease, or for a node whose first report on the new binary would end its drain.
func TestAnUpgradeGoesPastALowerRaiseThatDrains(t *testing.T) {
	for _, upgraded := range []int{3, 2} {
		c := newOldCluster(t, 5)
		for _, m := range c.members[:upgraded] {
			m.restartOn(6)
		}
		c.wait(5 * time.Second)
		if upgraded == len(c.members) {
			c.call(wire.Call{Verb: wire.GrantLease, Lease: &wire.LeaseRequest{Process: "old", Versions: memory.Versions{App: 1, Store: 5}}})
		}
		if raise := c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: 6}); raise.Floor.State != wire.Draining {
			t.Fatalf("the raise to 6 is %s", raise.Floor.State)
		}
		c.upgrade()
		c.expectOldRecords()
		c.until("the raise has ended", func() bool { return c.storeFloor().State == wire.Raised })
		if got := c.storeFloor(); got.Floor != memory.StoreVersion || got.Proof.From != 5 {
			t.Errorf("with %d nodes at version 6 the floor has become %s", upgraded, wire.JSON(got))
		}
	}
}

func TestAnUpgradeGoesPastALowerRaiseThatFences(t *testing.T) {
	for _, test := range []struct {
		nodes        int
		restartAgain bool
	}{{1, false}, {3, false}, {3, true}} {
		c, target := newClusterAt(t, slices.Repeat([]memory.Version{5}, test.nodes)...), &failingTarget{Bucket: membucket.Bucket{}}
		c.bucket = target
		c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups"}}})
		for _, m := range c.members {
			m.restartOn(6)
		}
		c.wait(5 * time.Second)
		target.down = true
		c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: 6})
		if c.wait(5 * time.Second); c.storeFloor().State != wire.Fencing {
			t.Fatalf("the raise to 6 is %s", c.storeFloor().State)
		}
		if test.restartAgain {
			c.upgrade()
			c.wait(5 * time.Second)
		}
		target.down = false
		c.upgrade()
		if c.wait(20 * time.Second); c.storeFloor().Floor != memory.StoreVersion {
			t.Errorf("%+v: the floor has become %s", test, wire.JSON(c.storeFloor()))
		}
	}
}

func TestBelowItsWindowAMajorityServesNothingAndCanGoBack(t *testing.T) {
	c := newOldCluster(t, 3)
	for _, m := range c.members {
		m.kill()
	}
	for _, m := range c.members[:2] {
		m.restartOn(memory.StoreVersion)
	}
	c.expectNoService()
	resp := c.members[0].submit(c.request(get("kept")))
	status := ask[wire.Reply](c.members[0], wire.ControlFrame, wire.Call{Cluster: c.id, Verb: wire.GetStatus})
	for _, err := range []*memory.Error{resp.Err, status.Err} {
		if err == nil || !strings.Contains(err.Message, "declared lost") {
			t.Errorf("a call got %v", err)
		}
	}

	for _, m := range c.members[:2] {
		m.kill()
	}
	for _, m := range c.members {
		m.restartOn(3)
	}
	c.expectOldRecords()
	if c.expect("early", 0); c.storeFloor().Target != 3 {
		t.Errorf("the floor is %+v", c.storeFloor())
	}
}

// The member that is missing holds nothing, so every group has a leader.
func TestBelowItsWindowAClusterWaitsForEveryMember(t *testing.T) {
	c := newOldCluster(t, 3)
	spare := c.joinAs(3)
	spare.drain()
	for _, m := range c.members {
		m.kill()
	}
	for _, m := range c.members[:3] {
		m.restartOn(memory.StoreVersion)
	}
	c.awaitLead()
	c.expectNoService()
	policy := wire.Call{Cluster: c.id, Verb: wire.SetPolicy, Policy: &wire.Policy{Namespace: memory.NewNamespace("chat"), MaxTTLSeconds: 1, Version: 1}}
	if reply := ask[wire.Reply](c.controlLeader(), wire.ControlFrame, policy); !failsWith(reply, memory.Unavailable) || c.storeFloor().Target != 3 {
		t.Errorf("a policy got %s, and the floor is %+v", wire.JSON(reply), c.storeFloor())
	}
	spare.restartOn(memory.StoreVersion)
	c.expectOldRecords()
}

func TestALostBackupTargetHoldsUpNoUpgrade(t *testing.T) {
	c := newOldCluster(t, 3)
	c.setTarget().down = true
	c.upgrade()
	c.expectOldRecords()
	if c.wait(10 * time.Second); c.storeFloor().State != wire.Fencing {
		t.Fatalf("without its evidence the raise is %s", c.storeFloor().State)
	}
	c.call(wire.Call{Verb: wire.StopBackups, Backup: &wire.BackupCall{TargetLost: true}})
	c.until("the floor has risen", func() bool { return c.storeFloor().Floor == memory.StoreVersion })
	c.do(eraseKey("kept"))
}

func TestALostNodeHoldsUpNoUpgrade(t *testing.T) {
	c := newOldCluster(t, 2)
	for _, m := range c.members {
		m.kill()
	}
	for _, m := range c.members[:2] {
		m.restartOn(memory.StoreVersion)
	}
	c.expectNoService()
	if err := c.declare(3, everyNode); err != nil {
		t.Fatal(err)
	}
	c.expectOldRecords()
}

func TestANodeStopsBesideAnOlderBinaryBelowItsWindow(t *testing.T) {
	for _, binary := range []memory.Version{6, 7} {
		for i := range 3 {
			c := newOldCluster(t, 6)
			for _, m := range c.members {
				m.restartOn(binary)
			}
			c.expectOldRecords()
			m := c.members[i]
			m.mayStop = true
			m.restartOn(memory.StoreVersion)
			if c.until("it stops", func() bool { return m.node == nil }); !strings.Contains(m.stopped.Error(), "raise the floor to 7 first") {
				t.Errorf("beside version %d it says: %v", binary, m.stopped)
			}
			m.mayStop = false
			m.restartOn(binary)
			c.expectOldRecords()
			c.awaitSameState()
		}
	}
}

func TestANodeThatMissedTheRaiseIntoItsWindowCatchesUp(t *testing.T) {
	c := newOldCluster(t, 6)
	away := c.members[2]
	away.kill()
	for _, m := range c.members[:2] {
		m.restartOn(oldestFloor)
	}
	c.wait(5 * time.Second)
	c.until("the floor has risen", func() bool {
		return c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: oldestFloor, Evict: true}).Floor.Floor == oldestFloor
	})
	away.restartOn(memory.StoreVersion)
	c.awaitSameState()
	c.members[0].kill()
	c.expectOldRecords()
}

// The older binary would keep to a rejoin that the newer one had begun.
func TestGoingBackFromAnUpgradeNeedsOnlyAMajority(t *testing.T) {
	c := newOldCluster(t, 3)
	c.members[2].kill()
	c.expectOldRecords()
	for _, binary := range []memory.Version{memory.StoreVersion, 3} {
		for _, m := range c.members[:2] {
			m.kill()
		}
		for _, m := range c.members[:2] {
			m.restartOn(binary)
		}
		c.wait(10 * time.Second)
	}
	if c.leader() == nil {
		t.Fatal("the two nodes that served before have no leader")
	}
	c.expectOldRecords()
}

func TestAnUpgradeEndsOrGoesBackThroughKills(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, random, goesBack := newOldCluster(t, 3), rand.New(rand.NewPCG(seed, 0)), seed%2 == 0
			present := c.members
			if goesBack {
				present = c.members[:2]
				c.members[2].kill()
			}
			switchTo := func(binary memory.Version) {
				for _, m := range present {
					m.kill()
				}
				for _, m := range present {
					m.restartOn(binary)
				}
			}
			switchTo(memory.StoreVersion)
			for range 6 {
				c.wait(time.Millisecond << random.IntN(12))
				present[random.IntN(len(present))].restartOn(memory.StoreVersion)
			}
			if goesBack {
				switchTo(3)
			}
			c.expectOldRecords()
			c.do(put("later", time.Hour))
		})
	}
}

func TestAClusterRestoresNoBackupFromAboveItsFloor(t *testing.T) {
	lost, target := newClusterWithDirectory(t)
	loss := dawn.Add(lost.now)
	c := newClusterAt(t, oldestFloor)
	c.upgrade()
	c.stopFor(lost.now + time.Minute - c.now)
	if refusal := c.refusalOfRestore(target, lostAt(loss)); !strings.Contains(refusal, "lethe floor raise") {
		t.Fatalf("at floor %d the restore gets %q", oldestFloor, refusal)
	}
	c.until("the floor has risen", func() bool {
		return c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: memory.StoreVersion}).Floor.State == wire.Raised
	})
	if refusal := c.refusalOfRestore(target, lostAt(loss)); refusal != "" {
		t.Fatalf("after the raise it gets %q", refusal)
	}
	c.expect("drink", 1)
}

func TestANodeReadsTheFloorBeforeItWritesToItsStore(t *testing.T) {
	c := newCluster(t, 1)
	c.do(put("kept", time.Hour))
	m := c.members[0]
	m.kill()
	m.disk.Fail(memkv.Commits, errors.New("it has written"))
	m.binary, m.mayStop = oldestFloor, true
	if m.start(); m.stopped == nil || !strings.Contains(m.stopped.Error(), "run a newer binary") {
		t.Errorf("the start ends with %v", m.stopped)
	}
}
