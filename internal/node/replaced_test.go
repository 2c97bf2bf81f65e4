package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

func (c *cluster) servesAtAll(op wire.Op) bool {
	return slices.ContainsFunc(c.members, func(m *member) bool {
		_, served := m.try(op)
		return served
	})
}

func (c *cluster) giveUpTarget() {
	c.call(wire.Call{Verb: wire.StopBackups, Backup: &wire.BackupCall{TargetLost: true}})
}

func TestNodesThatWereOnlyCutOffStopServingAfterARepair(t *testing.T) {
	w := newWreck(t, saving("drink"))
	isLost := func(id wire.NodeID) bool { return id == w.lost[0].id || id == w.lost[1].id }
	w.severed = func(from, to wire.NodeID) bool { return isLost(from) != isLost(to) }
	farSideServes := func(op wire.Op) bool {
		_, first := w.lost[0].try(op)
		_, second := w.lost[1].try(op)
		return first || second
	}
	w.wait(10 * time.Second)
	if !farSideServes(get("drink")) {
		t.Fatal("a cut alone has stopped the shard's majority")
	}

	running := []*node.Node{w.lost[0].node, w.lost[1].node}
	w.lost[0].node, w.lost[1].node = nil, nil // the operator's command does not reach them
	w.repair()
	w.lost[0].node, w.lost[1].node = running[0], running[1]
	w.wait(10 * time.Second)
	if farSideServes(get("drink")) || farSideServes(put("note", time.Hour)) {
		t.Error("the replaced nodes serve")
	}
	w.expect("drink", 1)
}

func TestAClusterThatWasOnlyPausedStopsServingAfterARestore(t *testing.T) {
	old := newCluster(t, 3)
	target := old.backUpToDirectory()
	old.wait(3 * time.Second)
	if refusal := newClusterAfter(old, 0).refusalOfRestore(target, lostAt(dawn.Add(old.now))); refusal != "" {
		t.Fatal(refusal)
	}
	for _, seen := range []backup.Bucket{target, unreadable{target}, directory{membucket.Bucket{}, wire.TargetIdentity{}}} {
		old.bucket = seen
		if old.wait(3 * time.Second); old.servesAtAll(get("drink")) || old.servesAtAll(put("note", time.Hour)) {
			t.Fatalf("the replaced cluster serves beside a %T", seen)
		}
	}
	old.giveUpTarget()
	old.expect("drink", 1)
}

func TestAReplacedNodeServesNothingBetweenItsStartAndItsFirstLook(t *testing.T) {
	old := newCluster(t, 1)
	target, m := old.backUpToDirectory(), old.members[0]
	old.wait(3 * time.Second)
	m.kill()
	if refusal := newClusterAfter(old, 0).refusalOfRestore(target, lostAt(dawn.Add(old.now))); refusal != "" {
		t.Fatal(refusal)
	}
	old.bucket = lateTarget{target, m, time.Second}
	m.start()
	for range 100 {
		if old.wait(100 * time.Millisecond); old.servesAtAll(get("drink")) {
			t.Fatal("the replaced node serves")
		}
	}
}

func TestNodesThatRestartBesideASilentTargetServeAfterAWhile(t *testing.T) {
	c := newCluster(t, 3)
	target := c.backUpToDirectory()
	c.configure = func(cfg *node.Config) {
		late := lateTarget{target, c.members[cfg.ID-1], time.Hour}
		cfg.OpenTarget = func(string) (backup.Bucket, error) { return late, nil }
	}
	c.stopAll(func() {})
	if c.wait(6 * time.Second); !c.servesAtAll(get("drink")) {
		t.Error("no node serves")
	}
}

func TestATargetThatIsAwayOrEmptiedStopsNoNode(t *testing.T) {
	c := newCluster(t, 3)
	target := c.backUpToDirectory()
	for _, seen := range []backup.Bucket{unreadable{target}, directory{membucket.Bucket{}, wire.TargetIdentity{}}} {
		c.bucket = seen
		if c.wait(10 * time.Second); !c.servesAtAll(get("drink")) {
			t.Fatalf("the cluster has stopped beside a %T", seen)
		}
	}
}

func TestALoneNodeWaitsForItsTargetAfterAReboot(t *testing.T) {
	c, target := newClusterWithDirectory(t)
	m := c.members[0]
	rebootBeside := func(seen backup.Bucket) {
		c.wait(3 * time.Second)
		c.bucket = seen
		m.crash()
		m.witness = nil
		for range 2 { // a restart does not end the wait
			m.start()
			if c.wait(10 * time.Second); c.servesAtAll(get("drink")) {
				t.Fatalf("it serves beside a %T", seen)
			}
			m.kill()
		}
		m.start()
	}
	rebootBeside(unreadable{target})
	c.bucket = target
	c.expect("drink", 1)

	rebootBeside(directory{membucket.Bucket{}, wire.TargetIdentity{}})
	c.giveUpTarget()
	c.expect("drink", 1)
}

func TestANodeTakesNoShardAndLetsNoPeerStopBeforeItsFirstLook(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	target := c.backUpToDirectory()
	c.configure = func(cfg *node.Config) {
		late := lateTarget{target, c.members[cfg.ID-1], time.Hour}
		cfg.OpenTarget = func(string) (backup.Bucket, error) { return late, nil }
	}
	for _, m := range slices.Concat(c.members, c.members) {
		c.until("the node may stop", func() bool { return len(c.stopHazards(m.id)) == 0 })
		if other := c.members[m.id%3]; other.vitals().Obstacle != "" || c.members[other.id%3].vitals().Obstacle != "" {
			t.Fatalf("node %d may stop beside one that serves nothing yet", m.id)
		}
		c.until("it has handed over", m.node.HandOver)
		m.kill()
		m.start()
		for range 45 {
			if c.wait(100 * time.Millisecond); !c.servesAtAll(get("drink")) {
				t.Fatalf("no node serves after the restart of node %d", m.id)
			}
		}
	}
}
