package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/wire"
)

// A parcelTarget counts the writes of increments, and may refuse them.
type parcelTarget struct {
	*failingTarget
	refuses bool
	writes  int
}

func (p *parcelTarget) Swap(name string, old, data []byte) error {
	if strings.Contains(name, "/increments-") {
		if p.writes++; p.refuses && old != nil {
			return errors.New("the target is full")
		}
	}
	return p.Bucket.Swap(name, old, data)
}

func newContinuousCluster(t *testing.T, nodes int) (*cluster, *parcelTarget) {
	c := newCluster(t, nodes)
	target := &parcelTarget{failingTarget: c.setTarget()}
	c.bucket = target
	c.awaitCoverage()
	return c, target
}

func (c *cluster) backupStatus() *wire.Backups {
	return c.call(wire.Call{Verb: wire.GetBackups}).Backups
}

func (c *cluster) awaitCoverage() {
	c.Helper()
	asked := dawn.Add(c.now)
	c.until("the target has every write", func() bool {
		status := c.backupStatus()
		return status.RestorableUntil != nil && *status.RestorableUntil > asked && !status.Gap
	})
}

func (c *cluster) restores(target membucket.Bucket, records uint64) {
	c.Helper()
	var tally wire.Tally
	plan, _, err := backup.NewPlan(target, 0)
	if err == nil {
		tally, err = backup.Verify(target, plan, dawn.Add(c.now), func(wire.Tally) {})
	}
	if err != nil || tally.Restored != records {
		c.Fatalf("a restore has %d records, want %d: %v", tally.Restored, records, err)
	}
}

func (c *cluster) hasBackups(want int) {
	if c.Helper(); len(c.backups()) != want {
		c.Fatalf("the backups are %+v, want %d", c.backups(), want)
	}
}

func TestAWriteReachesTheTargetWithinTwoSecondsAndAnIdleClusterSendsNothing(t *testing.T) {
	c, target := newContinuousCluster(t, 3)
	c.do(put("a", time.Hour))
	c.wait(2 * time.Second)
	c.restores(target.Bucket, 1)
	writes := target.writes
	c.wait(30 * time.Second)
	if status := c.backupStatus(); target.writes != writes || dawn.Add(c.now).Sub(*status.RestorableUntil) > 2*time.Second || status.Problem != nil {
		t.Errorf("at rest it has made %d writes, and at %s its status is %s", target.writes-writes, dawn.Add(c.now), wire.JSON(status))
	}

	c.upgrade() // a restart at rest leaves no gap
	c.do(put("b", time.Hour))
	c.awaitCoverage()
	c.restores(target.Bucket, 2)
	c.hasBackups(1)
}

func TestTheNextLeaderSendsWhatTheLastHadNot(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		c, target := newContinuousCluster(t, 3)
		target.refuses = true
		c.do(put("a", time.Hour))
		first := c.leader()
		if first.kill(); restarts { // then only its followers have that write
			c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
				return from != first.id && asksForVotes(letter)
			}
			first.start()
			c.until("it leads again", func() bool { return c.leader() == first })
		}
		target.refuses = false
		c.do(put("b", time.Hour))
		c.awaitCoverage()
		c.restores(target.Bucket, 2)
		c.hasBackups(1)
	}
}

func TestAGapIsShownAndMendedByABackup(t *testing.T) {
	for name, lose := range map[string]func(*cluster){
		"every node restarts": (*cluster).upgrade,
		"the backlog outgrows its memory": func(c *cluster) {
			large := put("a", time.Hour)
			large.Value = fmt.Appendf(nil, "%q", strings.Repeat("x", 1e6))
			for range 70 {
				c.do(large)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, target := newContinuousCluster(t, 1)
			target.refuses = true
			c.do(put("a", time.Hour))
			written, objects := dawn.Add(c.now), len(target.Bucket)
			c.wait(12 * time.Second)
			if status := c.backupStatus(); *status.RestorableUntil >= written || status.Gap || !strings.Contains(c.problem(), "may lack the last") || len(target.Bucket) > objects {
				t.Fatalf("in the outage the status is %s, and the target has got %d objects", wire.JSON(status), len(target.Bucket)-objects)
			}
			lose(c)
			c.until("the status shows a gap", func() bool { return c.backupStatus().Gap })
			target.refuses = false
			c.awaitCoverage()
			c.do(put("b", time.Hour))
			c.awaitCoverage()
			c.restores(target.Bucket, 2)
			c.hasBackups(2)
		})
	}
}

func TestAWriteIsNotSentAheadOfTheEvidenceBeforeIt(t *testing.T) {
	c, target := newContinuousCluster(t, 1)
	target.down = true // for evidence
	c.leader().try(wire.Op{Kind: wire.EraseOwner})
	c.leader().try(put("of the next epoch", time.Hour))
	c.wait(3 * time.Second)
	c.restores(target.Bucket, 0)
	target.down = false
	c.awaitCoverage()
	c.restores(target.Bucket, 1)
}

func TestParcelsAreBundled(t *testing.T) {
	c, target := newContinuousCluster(t, 1)
	const writes = 270
	for i := range writes {
		c.do(put(fmt.Sprint(i), time.Hour))
		c.wait(1200 * time.Millisecond)
	}
	c.awaitCoverage()
	if c.restores(target.Bucket, writes); len(target.Bucket) > writes/8 {
		t.Errorf("the target has %d objects", len(target.Bucket))
	}
}

func TestATargetIsContinuousOnlyIfItIsWanted(t *testing.T) {
	c, target := newContinuousCluster(t, 1)
	set := func(continuous *bool) {
		c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups", Continuous: continuous}}})
		c.wait(time.Second)
	}
	set(new(false))
	set(nil)
	c.do(put("a", time.Hour))
	c.wait(15 * time.Second)
	if c.restores(target.Bucket, 0); c.problem() != "" || *c.backupStatus().RestorableUntil != c.backups()[0].Time {
		t.Errorf("the status is %s", wire.JSON(c.backupStatus()))
	}
	set(new(true))
	c.do(put("b", time.Hour))
	c.awaitCoverage()
	c.restores(target.Bucket, 2)
}
