package node_test

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

func (d directory) cloned() directory { return directory{maps.Clone(d.Bucket), d.identity} }

// newClusterWithMounts also returns what each node sees in place of the target.
func newClusterWithMounts(t *testing.T, nodes int) (*cluster, directory, map[wire.NodeID]backup.Bucket) {
	mounts := map[wire.NodeID]backup.Bucket{}
	c := newCurrentCluster(t, nodes, func(cfg *node.Config) {
		shared := cfg.OpenTarget
		cfg.OpenTarget = func(location string) (backup.Bucket, error) {
			if other := mounts[cfg.ID]; other != nil {
				return other, nil
			}
			return shared(location)
		}
	})
	target := c.backUpToDirectory()
	c.wait(5 * time.Second)
	return c, target, mounts
}

func (c *cluster) expectGap(target backup.Bucket) {
	c.Helper()
	if _, _, err := backup.NewPlan(target, 0); !errors.Is(err, backup.ErrGap) || !strings.Contains(c.problem(), "lethe backup adopt") {
		c.Fatalf("a restore gets %v, and the status has the problem %q", err, c.problem())
	}
}

func TestNoEraseIsConfirmedAtAClone(t *testing.T) {
	c, target, mounts := newClusterWithMounts(t, 3)
	mounts[c.leader().id] = target.cloned()
	if c.confirms(wire.Op{Kind: wire.EraseOwner}) {
		t.Error("the erase is confirmed")
	}
	if c.wait(5 * time.Second); !strings.Contains(c.problem(), "clone") {
		t.Errorf("the status has the problem %q", c.problem())
	}
	clear(mounts)
	if c.wait(20 * time.Second); c.restorable(target) > 0 || c.problem() != "" {
		t.Errorf("afterwards a restore has %d erased records, and the problem is %q", c.restorable(target), c.problem())
	}
}

func TestATargetThatOneReplicaIsLeftWithCannotBeRestored(t *testing.T) {
	c, target, mounts := newClusterWithMounts(t, 3)
	former := target.cloned()
	mounts[c.leader().id%3+1] = former
	if !c.confirms(wire.Op{Kind: wire.EraseOwner}) || c.restorable(target) > 0 {
		t.Error("the other two confirm no erase, or their target lacks it")
	}
	c.wait(5 * time.Second)
	c.expectGap(former)
	clear(mounts)
	if c.wait(20 * time.Second); c.problem() != "" {
		t.Errorf("afterwards the problem is %q", c.problem())
	}
}

func TestATargetThatIsPutBackIsRefusedUntilItIsAdopted(t *testing.T) {
	c, target, _ := newClusterWithMounts(t, 3)
	earlier := target.cloned()
	for range 2 { // an adoption does not cover the next time
		c.do(wire.Op{Kind: wire.EraseOwner})
		target = earlier.cloned()
		c.bucket = partless{target}
		c.wait(8 * time.Second)
		c.expectGap(target)
		c.bucket = target
		c.wait(5 * time.Second) // a backup that the cluster takes is no adoption
		for _, m := range c.members {
			m.restart()
		}
		if c.confirms(eraseKey("other")) {
			t.Error("an erase is confirmed there after a restart")
		}
		if c.adopt(target); !c.confirms(eraseKey("other")) || c.restorable(target) > 0 || c.problem() != "" {
			t.Errorf("after the adoption erases wait or are undone, and the problem is %q", c.problem())
		}
	}
}

func TestATargetThatIsPutBackDuringAShipmentIsNoticed(t *testing.T) {
	c, target := newClusterWithTarget(t)
	c.wait(5 * time.Second)
	earlier := maps.Clone(target.Bucket)
	c.do(eraseKey("first"))
	c.wait(time.Second)
	c.bucket = &putBackAtNotes{target, func() { target.Bucket = earlier }}
	c.confirms(eraseKey("second"))
	c.wait(8 * time.Second)
	c.expectGap(target)
}

type putBackAtNotes struct {
	*failingTarget
	putBack func()
}

func (p *putBackAtNotes) Put(name string, data []byte) error {
	if strings.Contains(name, "/notes/") {
		p.putBack()
	}
	return p.failingTarget.Put(name, data)
}

func TestATargetThatHasLostOnlyABackupIsNoticed(t *testing.T) {
	c, target := newClusterWithDirectory(t)
	earlier := target.cloned()
	c.call(wire.Call{Verb: wire.TakeBackup})
	c.until("the second backup is complete", func() bool { return c.backups()[1].Complete })
	c.bucket = partless{earlier}
	if c.wait(5 * time.Second); !strings.Contains(c.problem(), "lethe backup adopt") {
		t.Errorf("the status has the problem %q", c.problem())
	}
	c.bucket = earlier
	c.mendsItself(earlier, 1)
}

func TestATargetShowsALoneNodeThatItsStoreIsStale(t *testing.T) {
	for name, story := range map[string]struct{ erases, away, outruns bool }{
		"by its pulse": {}, "by its evidence": {erases: true}, "once it is back": {erases: true, away: true},
		"after it has run for longer than the copy": {away: true, outruns: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, target := newClusterWithDirectory(t)
			m := c.members[0]
			m.kill()
			original, witness, pulse := m.disk.Copy(), m.witness, target.Bucket["pulse"]
			m.start()
			c.do(put("later", time.Hour))
			if c.wait(3 * time.Second); story.erases {
				c.do(eraseKey("drink"))
				target.Bucket["pulse"] = pulse
			}
			m.kill()

			m.disk, m.witness, m.mayStop, m.nextWorkTakes = original, nil, true, 2*time.Second
			away := story.away
			if away { // the copy ran on another machine; after a reboot this one would wait for the target
				m.witness = witness
			}
			c.configure = func(cfg *node.Config) {
				cfg.OpenTarget = func(string) (backup.Bucket, error) {
					if away {
						return nil, backup.ErrNoLineage
					}
					return target, nil
				}
			}
			if m.start(); away {
				c.confirms(eraseKey("one")) // its journal is now the longer one
				c.confirms(eraseKey("two"))
				if story.outruns {
					c.wait(10 * time.Second)
					m.restart()
				}
				away = false
			}
			c.until("the node stops", func() bool {
				if m.node != nil && !story.away {
					if _, served := m.try(get("drink")); served {
						t.Fatal("it serves")
					}
				}
				return errors.Is(m.stopped, node.ErrBehindWitness)
			})
		})
	}
}

// cloneForReplicas has all replicas of a shard see one clone, and the other nodes the target.
func cloneForReplicas(t *testing.T) (c *cluster, target, clone directory, mounts map[wire.NodeID]backup.Bucket) {
	c, target, mounts = newClusterWithMounts(t, 5)
	clone = target.cloned()
	for _, id := range c.leader().shard().Roster.Voters {
		mounts[id] = clone
	}
	return c, target, clone, mounts
}

func TestNoEraseIsUndoneThoughAllOfItsReplicasSeeOneClone(t *testing.T) {
	c, target, _, mounts := cloneForReplicas(t)
	confirmed := c.confirms(wire.Op{Kind: wire.EraseOwner})
	c.wait(10 * time.Second)
	if _, _, err := backup.NewPlan(target, 0); confirmed && err == nil && c.restorable(target) > 0 {
		t.Fatal("the erase is confirmed, and the restore undoes it")
	}
	c.expectGap(target)
	clear(mounts)
	if c.adopt(target); !c.confirms(eraseKey("other")) || c.restorable(target) > 0 || c.problem() != "" {
		t.Errorf("after the adoption erases wait or are undone, and the problem is %q", c.problem())
	}
}

func TestNoEraseIsUndoneJustAfterAllRunningNodesSawOneClone(t *testing.T) {
	lost, target, clone, mounts := cloneForReplicas(t)
	cloned := lost.now
	for _, m := range lost.members {
		if mounts[m.id] == nil {
			m.kill()
		}
	}
	if !lost.confirms(wire.Op{Kind: wire.EraseOwner}) {
		t.Fatal("no node can tell the clone from the target, and yet the erase waits")
	}
	lost.wait(cloned + 6100*time.Millisecond - lost.now) // the docs leave 6 s open
	loss := dawn.Add(lost.now)

	c := newClusterAfter(lost, 0)
	for _, call := range []wire.BackupCall{{}, lostAt(loss), lostAt(loss.Add(-time.Second))} { // that clock is behind
		if refusal := c.refusalOfRestore(target, call); !strings.Contains(refusal, "restore from that copy") {
			t.Fatalf("a restore from the target with %s gets %q", wire.JSON(call.Answers), refusal)
		}
	}
	if refusal := c.refusalOfRestore(clone, lostAt(loss)); refusal != "" {
		t.Fatalf("a restore from the clone gets %q", refusal)
	}
	c.expect("drink", 0)
}

func TestALoneNodeRestartsAfterAnOutageOfItsTarget(t *testing.T) {
	c, target := newClusterWithDirectory(t)
	c.bucket = unreadable{target}
	c.members[0].restart()
	c.expect("drink", 1)
	for _, seen := range []backup.Bucket{unreadable{target}, target, target, unreadable{target}, unreadable{target}, target} {
		c.bucket = seen
		c.members[0].crash()
		c.members[0].start()
		if _, away := seen.(unreadable); !away {
			c.expect("drink", 1)
		}
		c.wait(3 * time.Second)
	}
}

type unreadable struct{ directory }

func (unreadable) Get(...string) ([][]byte, error) { return nil, backup.ErrSilent }

func TestNoEraseIsUndoneIfTheClusterIsLostRightAfterItAtAClone(t *testing.T) {
	if openbug.Reproduces(t, `"drink" finds 1 records`) {
		return
	}
	lost, target, _, mounts := cloneForReplicas(t)
	for _, m := range lost.members {
		if mounts[m.id] == nil {
			m.kill()
		}
	}
	if !lost.confirms(wire.Op{Kind: wire.EraseOwner}) {
		return
	}
	if c := newClusterAfter(lost, 0); c.refusalOfRestore(target, lostAt(dawn.Add(lost.now))) == "" {
		c.expect("drink", 0)
	}
}
