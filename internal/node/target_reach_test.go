package node_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

type readOnlyTarget struct{ directory }

var errReadOnly = errors.New("read-only file system")

func (readOnlyTarget) Put(string, []byte) error          { return errReadOnly }
func (readOnlyTarget) Swap(string, []byte, []byte) error { return errReadOnly }

func TestANodeThatAloneCannotUseTheTargetStopsNothing(t *testing.T) {
	c, target, mounts := newClusterWithMounts(t, 3)
	verdict := func() string { return string(wire.JSON(c.call(wire.Call{Verb: wire.GetStatus}).Status.Release)) }
	for _, fault := range []backup.Bucket{readOnlyTarget{target}, membucket.Bucket{}} {
		for _, m := range c.members { // so that both the shard's leader and the control group's have their turn
			mounts[m.id] = fault
			c.confirms(eraseKey("first"))
			c.call(wire.Call{Verb: wire.TakeBackup})
			c.wait(15 * time.Second)
			if kept := c.backups(); !c.confirms(eraseKey("second")) || !kept[len(kept)-1].Complete {
				t.Fatalf("with a %T at node %d, erases or backups wait: %s", fault, m.id, c.problem())
			}
			if _, lost := fault.(membucket.Bucket); lost && !strings.Contains(verdict(), "cannot use the backup target") {
				t.Errorf("the status says %s", verdict())
			}
			clear(mounts)
			if c.wait(10 * time.Second); strings.Contains(verdict(), "backup target") {
				t.Errorf("afterwards it says %s", verdict())
			}
		}
	}
}

func TestNoLeaderGivesWayIfNoNodeCanUseTheTarget(t *testing.T) {
	c, target, _ := newClusterWithMounts(t, 3)
	leader := c.leader()
	for _, c.bucket = range []backup.Bucket{readOnlyTarget{target}, target} {
		c.confirms(eraseKey("drink"))
		for range 100 {
			if c.wait(200 * time.Millisecond); c.leader() != leader {
				t.Fatal("the shard has changed its leader")
			}
		}
	}
}

func TestATargetIsSetThoughOneNodeCannotUseIt(t *testing.T) {
	for id := range wire.NodeID(3) {
		c := newCurrentCluster(t, 3, func(cfg *node.Config) {
			if cfg.ID == id+1 {
				cfg.OpenTarget = func(string) (backup.Bucket, error) { return nil, errReadOnly }
			}
		})
		c.bucket = membucket.Bucket{}
		asked := map[wire.NodeID]int{}
		c.loses = func(_, to wire.NodeID, letter wire.Letter) bool { // each voter's first question
			if letter.Topic == wire.TrialAskTopic {
				asked[to]++
			}
			return letter.Topic == wire.TrialAskTopic && asked[to] == 1
		}
		c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups"}}})
		if c.wait(time.Minute); len(c.backups()) == 0 {
			t.Errorf("beside node %d: %s", id+1, c.problem())
		}
	}
}

func TestATargetThatNoNodeCanUseIsRefusedAtOnce(t *testing.T) {
	c := newCurrentCluster(t, 3, func(cfg *node.Config) {
		cfg.OpenTarget = func(string) (backup.Bucket, error) { return nil, errReadOnly }
	})
	c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups"}}})
	if c.wait(time.Second); !strings.Contains(c.problem(), errReadOnly.Error()) {
		t.Errorf("the problem is %q", c.problem())
	}
}

// A slowMountHost delays its node's work at the target, which is all that an idle node does off the loop.
type slowMountHost struct {
	*member
	delay time.Duration
}

func (h *slowMountHost) Go(f func()) { h.after(h.delay, func() { h.member.Go(f) }) }

func TestANodeTakesNoShardBackWhileItsMountIsSlow(t *testing.T) {
	configs := map[wire.NodeID]node.Config{}
	c := newCurrentCluster(t, 3, func(cfg *node.Config) { configs[cfg.ID] = *cfg })
	c.backUpToDirectory()
	c.wait(30 * time.Second)
	host := &slowMountHost{member: c.leader()}
	host.kill()
	restarted, err := node.Open(configs[host.id], host, host.disk, host.member)
	host.node = restarted
	host.stop(err)
	leads := func() bool { return c.leader() == host.member }
	c.until("it leads again", leads)

	host.delay = 20 * time.Second
	c.confirms(eraseKey("drink"))
	c.until("it gives way", func() bool { return !leads() })
	for range 300 {
		if c.wait(200 * time.Millisecond); leads() {
			t.Fatal("it has taken the shard back")
		}
	}
	host.delay = 0
	c.until("it takes the shard back", leads)
}
