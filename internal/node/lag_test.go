package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAShorterLagHoldsAtOnce(t *testing.T) {
	c, target := newClusterWithIncrements(t, 1)
	c.setLag(60)
	c.do(put("a", time.Hour))
	c.setLag(2)
	c.do(put("b", time.Hour))
	c.wait(2 * time.Second)
	c.restores(target, 2)
}

// leaves hands over as a planned stop does, and then stops.
func (m *member) leaves() {
	m.until("it has handed over", m.node.HandOver)
	m.kill()
}

// newClusterJustAfterAParcel has a write that may wait for 10 s.
func newClusterJustAfterAParcel(t *testing.T, nodes int) (*cluster, *parcelTarget) {
	c, target := newClusterWithIncrements(t, nodes)
	c.setLag(10)
	c.do(put("sent", time.Hour))
	c.wait(time.Second)
	c.do(put("waiting", time.Hour))
	c.restores(target, 1)
	return c, target
}

func TestAPlannedStopSendsTheLastParcel(t *testing.T) {
	c, target := newClusterJustAfterAParcel(t, 1)
	c.leader().leaves()
	c.restores(target, 2)
}

func TestAPlannedStopOfAllNodesNeedsNoPatch(t *testing.T) {
	for _, corroborated := range []bool{true, false} {
		c, target := newClusterJustAfterAParcel(t, 3)
		if corroborated {
			c.setLag(1)
			c.wait(time.Second) // the note of this parcel is saved, and that of the next is not due
			c.do(put("waiting", time.Hour))
		}
		c.wait(time.Second) // until the followers have applied it, and so lose it too
		leader := c.leader()
		for _, m := range c.members {
			if m != leader {
				m.leaves()
			}
		}
		leader.leaves()
		c.upgrade()
		c.wait(30 * time.Second)
		c.restores(target, 2)
		c.neededNoPatch(target, 1)
	}
}

func TestALeaderThatStopsSendsItsLastParcelItself(t *testing.T) {
	c, target, mounts := newClusterWithMounts(t, 3)
	c.setLag(10)
	c.putEachSecond("note", 2)
	leader := c.leader()
	for _, m := range c.members {
		mounts[m.id] = readOnlyTarget{target}
	}
	delete(mounts, leader.id)
	leader.leaves()
	if has, _ := c.restoreOf(target); has != 3 {
		t.Errorf("a restore has %d of 3 records", has)
	}
}

// inParent runs f with the requests going to the other half of a split.
func (c *cluster) inParent(f func()) {
	defer func(target wire.GroupID, owner string) { c.target, c.owner = target, owner }(c.target, c.owner)
	given := c.hasher.Owner(c.owner).Point()
	for i := 0; c.hasher.Owner(c.owner).Point() >= given; i++ {
		c.owner = fmt.Sprint("kept", i)
	}
	c.target = parent
	f()
}

// The next leader has just sent a parcel for another shard.
func TestAWriteReachesTheTargetWithinTheLagThoughItsLeaderDies(t *testing.T) {
	c, target := newClusterWithIncrements(t, 3)
	c.split()
	former := c.leader()
	first, next := c.members[former.id%3], c.members[(former.id+1)%3]
	elected := map[wire.GroupID]wire.NodeID{child: first.id, parent: next.id}
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		return letter.Group != wire.ControlGroup && from != elected[letter.Group] && asksForVotes(letter)
	}
	former.kill()
	c.wait(3 * time.Second)
	c.setLag(20)
	c.putEachSecond("note", 2)
	due := c.now + 19*time.Second

	c.wait(10 * time.Second)
	c.inParent(func() { c.putEachSecond("other", 1) })
	elected[child] = next.id
	former.start()
	c.wait(time.Second)
	first.kill()
	c.wait(due - c.now)
	c.restores(target, 3)
}

func TestAPlannedStopDoesNotWaitForATargetThatFails(t *testing.T) {
	c, target := newClusterJustAfterAParcel(t, 1)
	target.refuses = true
	began := c.now
	if c.leader().leaves(); c.now-began > time.Second {
		t.Errorf("the stop took %v", c.now-began)
	}
}

func TestTheStatusKeepsItsProblemThroughAnOrder(t *testing.T) {
	c, target := newClusterWithIncrements(t, 3)
	target.refuses = true
	c.do(put("a", time.Hour))
	c.wait(12 * time.Second)
	retention := wire.Target{Location: "/backups", RetentionSeconds: 10 * 24 * 3600}
	status := c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: retention}}).Backups
	if status.Problem == nil {
		t.Errorf("the status is %s", wire.JSON(status))
	}
}

func TestAnIdleShardReportsThatItsWritesAreLate(t *testing.T) {
	c, target := newClusterWithIncrements(t, 3)
	c.digestEvery = time.Hour
	c.upgrade()
	c.do(put("first", time.Hour))
	c.split()
	c.inParent(func() { c.do(eraseKey("a")) }) // that shard wakes often, to look for its evidence
	c.wait(30 * time.Second)
	target.refuses = true
	c.do(put("a", time.Hour))
	if c.wait(12 * time.Second); !strings.Contains(c.problem(), "would lack its latest writes") {
		t.Errorf("the problem is %q", c.problem())
	}
}

// An unsealable target takes all but a backup's manifest.
type unsealable struct{ *parcelTarget }

func (u unsealable) Swap(name string, old, data []byte) error {
	if strings.HasSuffix(name, "/manifest") {
		return errors.New("injected")
	}
	return u.parcelTarget.Swap(name, old, data)
}

// The increments of the last complete backup lie in the folders of the later ones too.
func TestABackupThatIsGivenUpLeavesItsIncrementsAndPatches(t *testing.T) {
	c, target := newClusterWithIncrements(t, 1)
	c.bucket = unsealable{target}
	c.keepBackupsFor10s()
	c.putEachSecond("early", 8)
	target.refuses = true
	c.do(put("patched", time.Hour))
	c.upgrade()
	target.refuses = false
	c.putEachSecond("late", 30)
	c.wait(2 * time.Second)
	if c.restores(target, 39); target.count("/patch-") == 0 {
		t.Error("the target has no patch")
	}
}

func TestAKillOfAllNodesNeedsNoPatch(t *testing.T) {
	if openbug.Reproduces(t, "with 1 patches") {
		return
	}
	c, target := newClusterJustAfterAParcel(t, 3)
	c.wait(time.Second) // until the followers have applied the write
	c.stopAll(func() {})
	c.wait(30 * time.Second)
	c.restores(target, 2)
	c.neededNoPatch(target, 1)
}
