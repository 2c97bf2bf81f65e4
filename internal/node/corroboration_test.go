package node_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/wire"
)

// restoreOf returns how many records a restore would have, and what it would say it lacks.
func (c *cluster) restoreOf(target backup.Bucket) (records uint64, lacks string) {
	c.Helper()
	plan, _, err := backup.NewPlan(target, 0)
	if err != nil {
		c.Fatal(err)
	}
	tally, err := backup.Verify(target, plan, dawn.Add(c.now), func(wire.Tally) {})
	if err != nil {
		c.Fatal(err)
	}
	return tally.Restored, strings.Join(plan.Lacks, "; ")
}

func (c *cluster) putEachSecond(prefix string, count int) {
	for i := range count {
		c.do(put(fmt.Sprint(prefix, i), time.Hour))
		c.wait(time.Second)
	}
}

// mendsLapse leads all nodes back to the target.
func (c *cluster) mendsLapse(target backup.Bucket, mounts map[wire.NodeID]backup.Bucket, records uint64) {
	c.Helper()
	clear(mounts)
	c.bucket = target
	c.upgrade()
	c.mendsItself(target, records)
}

func TestFollowersSendTheWritesThatTheirLeaderHasSentToAClone(t *testing.T) {
	for _, writes := range []int{1, 10} {
		c, target, mounts := newClusterWithMounts(t, 3)
		c.putEachSecond("before", 3)
		mounts[c.leader().id] = target.cloned()
		c.putEachSecond("after", writes)
		if c.wait(3 * time.Second); !strings.Contains(c.problem(), "clone") {
			t.Errorf("the status has the problem %q", c.problem())
		}
		c.wait(3 * time.Second)
		if has, _ := c.restoreOf(target); has != uint64(4+writes) {
			t.Errorf("a restore has %d of %d records", has, 4+writes)
		}
		c.mendsLapse(target, mounts, uint64(4+writes))
	}
}

func TestACloneThatIsSeenForOneParcelLeavesNoGap(t *testing.T) {
	c, target, mounts := newClusterWithMounts(t, 3)
	c.bucket, mounts[c.leader().id] = partless{target}, partless{target.cloned()}
	c.putEachSecond("there", 1)
	clear(mounts)
	c.putEachSecond("back", 15)
	c.wait(2 * time.Second)
	if has, lacks := c.restoreOf(target); has != 17 {
		t.Errorf("a restore has %d of 17 records, and lacks %q", has, lacks)
	}
}

func TestARestoreNamesTheWritesThatAllReplicasHaveSentToOneClone(t *testing.T) {
	c, target, _, mounts := cloneForReplicas(t)
	c.putEachSecond("there", 8)
	if has, lacks := c.restoreOf(target); has != 1 || !strings.Contains(lacks, "clone") || !strings.Contains(c.problem(), "clone") {
		t.Errorf("a restore has %d records and lacks %q, and the problem is %q", has, lacks, c.problem())
	}
	c.mendsLapse(target, mounts, 9)
}

func TestARestoreNamesTheWritesOfAPatchThatWentToAClone(t *testing.T) {
	c, target, mounts := newClusterWithMounts(t, 3)
	for _, m := range c.members {
		mounts[m.id] = unreadable{target}
	}
	c.do(put("unsent", time.Hour))
	c.wait(12 * time.Second) // so that no node applies it again
	clear(mounts)
	c.upgrade()
	c.wait(4 * time.Second)
	mounts[c.leader().id] = target.cloned()
	c.wait(15 * time.Second)
	if has, lacks := c.restoreOf(target); has != 1 || !strings.Contains(lacks, "clone") || !strings.Contains(c.problem(), "clone") {
		t.Errorf("a restore has %d records and lacks %q, and the problem is %q", has, lacks, c.problem())
	}
}

func (c *cluster) keyStateAfter(verb wire.Verb, of wire.Credential, by *wire.Credential) wire.KeyState {
	c.wait(5 * time.Second)
	key := &wire.Key{ID: of.ID(), Digest: of.Digest(), KeySpec: wire.KeySpec{Name: "admin", Roles: wire.Roles}}
	frame := wire.JSONFrame(wire.ControlFrame, wire.Call{Cluster: c.id, Verb: verb, Key: key})
	if by != nil {
		frame = wire.Keyed(by, frame)
	}
	var reply wire.Reply
	c.until("the control group answers", func() bool {
		return slices.ContainsFunc(c.members, func(m *member) bool { return json.Unmarshal(m.exchange(frame), &reply) == nil && reply.Key != nil })
	})
	return reply.Key.State
}

func TestAnIdleClusterSavesItsKeysAgainAtATargetThatWasPutBack(t *testing.T) {
	c, target, _ := newClusterWithMounts(t, 3)
	admin, later := wire.Credential{1}, wire.Credential{2}
	c.keyStateAfter(wire.CreateKey, admin, nil)
	c.wait(5 * time.Second)
	earlier := target.cloned()
	c.keyStateAfter(wire.CreateKey, later, &admin)
	c.wait(5 * time.Second)
	c.bucket = earlier
	c.wait(35 * time.Second)
	c.wait(35 * time.Second)
	if saved, err := backup.APIKeys(earlier, c.restorePlan()); err != nil || len(saved.Live) != 2 {
		t.Errorf("a restore has the keys %s: %v", wire.JSON(saved), err)
	}
}

func TestNoRevocationIsConfirmedAtACloneAlone(t *testing.T) {
	c, target, mounts := newClusterWithMounts(t, 3)
	admin, leaked := wire.Credential{1}, wire.Credential{2}
	leader := c.controlLeader().id
	c.keyStateAfter(wire.CreateKey, admin, nil)
	c.keyStateAfter(wire.CreateKey, leaked, &admin)
	c.wait(5 * time.Second)
	for _, m := range c.members {
		mounts[m.id] = unreadable{target}
	}
	mounts[leader] = target.cloned()
	c.keyStateAfter(wire.RevokeKey, leaked, &admin)
	if state := c.keyStateAfter(wire.GetKey, leaked, &admin); state != wire.KeyWaiting {
		t.Fatalf("only a clone has the revocation, and the state is %s", state)
	}
	delete(mounts, leader%3+1)
	state := c.keyStateAfter(wire.GetKey, leaked, &admin)
	saved, err := backup.APIKeys(target, c.restorePlan())
	if err != nil || state != wire.KeyRevoked || len(saved.Live) != 1 || saved.Live[0].ID != admin.ID() {
		t.Errorf("the state is %s, and a restore has the keys %s: %v", state, wire.JSON(saved), err)
	}
}

// A partless target holds up the backup that would mend it.
type partless struct{ directory }

func (p partless) Swap(name string, old, data []byte) error {
	if strings.HasSuffix(name, "/index") {
		return errors.New("injected")
	}
	return p.directory.Swap(name, old, data)
}

func TestARestoreNamesTheWritesThatATargetHasLostWhenItWasPutBack(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		for _, restarts := range []bool{false, true} {
			c, target, mounts := newClusterWithMounts(t, nodes)
			c.putEachSecond("before", 2)
			earlier := target.cloned()
			c.putEachSecond("lost", 12)
			c.wait(2 * time.Second)
			if c.bucket = (partless{earlier}); restarts {
				c.upgrade()
			}
			c.wait(8 * time.Second)
			if has, lacks := c.restoreOf(earlier); has > 3 || !strings.Contains(lacks, "put back") || !strings.Contains(c.problem(), "put back") {
				t.Errorf("a restore has %d records and lacks %q, and the problem is %q", has, lacks, c.problem())
			}
			c.mendsLapse(earlier, mounts, 15)
		}
	}
}

// An unsealing target takes a backup's parts, but not its manifest.
type unsealing struct{ directory }

func (u unsealing) Swap(name string, old, data []byte) error {
	if strings.HasSuffix(name, "/manifest") {
		return errors.New("injected")
	}
	return u.directory.Swap(name, old, data)
}

func TestABackupThatWentInPartToACloneGivesWayToTheNext(t *testing.T) {
	c, target, mounts := newClusterWithMounts(t, 3)
	mounts[c.leader().id] = unsealing{target.cloned()}
	c.call(wire.Call{Verb: wire.TakeBackup})
	c.putEachSecond("there", 3)
	if kept := c.call(wire.Call{Verb: wire.GetBackups}).Backups.Kept; len(kept) != 2 || kept[1].Complete || kept[1].Rows == 0 {
		t.Fatalf("the backups are %s", wire.JSON(kept))
	}
	c.mendsLapse(target, mounts, 4)
}

// A restore cannot use the parcels after a gap, so even a short one costs all writes until the next backup.
func TestTheStatusNamesTheLossOfOneParcelBetweenTwoBookmarks(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		c, target, mounts := newClusterWithMounts(t, nodes)
		c.putEachSecond("before", 1)
		c.wait(time.Second)
		earlier := target.cloned()
		c.putEachSecond("lost", 1)
		c.wait(time.Second)
		c.bucket = partless{earlier}
		c.putEachSecond("after", 1)
		if c.wait(8 * time.Second); !strings.Contains(c.problem(), "put back") {
			t.Errorf("with %d nodes the problem is %q", nodes, c.problem())
		}
		c.mendsLapse(earlier, mounts, 4)
	}
}

func TestANodeThatRestartsStillLooksForItsLastParcel(t *testing.T) {
	for _, nodes := range []int{1, 3} {
		for _, later := range []int{0, 3} {
			c, target, _ := newClusterWithMounts(t, nodes)
			c.wait(15 * time.Second)
			c.putEachSecond("before", 1) // this moves the bookmark, and the next does not
			c.wait(time.Second)
			earlier := target.cloned()
			c.putEachSecond("lost", 1)
			c.wait(6 * time.Second)
			c.bucket = earlier
			c.upgrade()
			c.putEachSecond("later", later)
			c.mendsItself(earlier, uint64(3+later))
		}
	}
}
