package node_test

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// A failingTarget notes the runs of evidence that it is offered.
type failingTarget struct {
	membucket.Bucket
	down          bool
	longest, last uint64 // of the runs that it refused, and of those that it took
	meanwhile     func() // runs once, during the next put
	tidying       func() // likewise, during the next delete
}

func (f *failingTarget) Put(name string, data []byte) error {
	if meanwhile := f.meanwhile; meanwhile != nil {
		f.meanwhile = nil
		meanwhile()
	}
	var first, last uint64
	_, _ = fmt.Sscanf(path.Base(name), "%d-%d", &first, &last) // other objects leave zeros
	if f.down {
		f.longest = max(f.longest, max(last, first)-first)
		return errors.New("the target is down")
	}
	f.last = max(f.last, last)
	return f.Bucket.Put(name, data)
}

func (f *failingTarget) Swap(name string, old, data []byte) error {
	if f.down && name == "pulse" {
		return errors.New("the target is down")
	}
	return f.Bucket.Swap(name, old, data)
}

func (f *failingTarget) Delete(names ...string) error {
	if tidying := f.tidying; tidying != nil {
		f.tidying = nil
		tidying()
	}
	return f.Bucket.Delete(names...)
}

func newClusterWithTarget(t *testing.T) (*cluster, *failingTarget) {
	c := newCluster(t, 1)
	return c, c.setTarget()
}

func (c *cluster) setTarget() *failingTarget {
	target := &failingTarget{Bucket: membucket.Bucket{}}
	c.bucket = target
	c.until("the target is set", func() bool {
		set := &wire.BackupCall{Target: wire.Target{Location: "/backups", EverySeconds: 3600, RetentionSeconds: 86400}}
		return c.call(wire.Call{Verb: wire.SetTarget, Backup: set}).Backups.State == wire.TargetActive
	})
	c.until("the shard has begun its journal", func() bool { return target.last > 0 })
	return target
}

func TestAnOutageOfTheTargetCostsNoMoreAsItsBacklogGrows(t *testing.T) {
	const erases = 100
	c, target := newClusterWithTarget(t)
	target.down = true
	for range erases {
		if _, acknowledged := c.leader().try(wire.Op{Kind: wire.EraseOwner}); acknowledged {
			t.Fatal("an erase was acknowledged without its evidence")
		}
	}
	c.wait(2 * time.Second)
	if target.longest == 0 || target.longest > erases/4 {
		t.Errorf("a try in the outage carried %d notes", target.longest+1)
	}
	target.down = false
	c.until("the backlog is shipped", func() bool { return target.last > erases })
}

// No renewal can follow an erase of what the batch read, and a repeat would lose its list.
func TestABatchStaysValidWhileItWaitsForTheTarget(t *testing.T) {
	c, target := newClusterWithTarget(t)
	c.do(put("shortened", time.Hour))
	c.do(put("erased", time.Hour))
	leader := c.awaitLead()
	c.wait(2 * wire.MaxValidity)

	var erase *wire.Response
	target.meanwhile = func() {
		erase = leader.submit(c.request(wire.Op{Kind: wire.EraseKey, Key: "erased"}))
		c.wait(wire.BatchValidity + wire.DefaultValidity)
	}
	sent := c.now
	batch := leader.submit(c.request(wire.Op{Kind: wire.List, Limit: 20}, put("shortened", time.Minute)))
	c.until("the batch is answered", func() bool { return len(batch.Results) > 0 })
	if took := c.now - sent; took <= wire.BatchValidity || took >= batch.Validity || batch.Results[0].Records.Len() != 2 {
		t.Errorf("the batch took %s, is valid for %s, and lists %d records", took, batch.Validity, batch.Results[0].Records.Len())
	}
	c.until("the erase is answered", func() bool { return len(erase.Results) > 0 })
	if took := c.now - sent; took < batch.Validity {
		t.Errorf("the erase was acknowledged after %s, within the batch's %s", took, batch.Validity)
	}

	quick := leader.submit(c.request(get("shortened"), put("new", time.Hour)))
	c.until("the next batch is answered", func() bool { return len(quick.Results) > 0 })
	if quick.Validity >= wire.BatchValidity {
		t.Errorf("a batch that needs no evidence is valid for %s", quick.Validity)
	}
}

// The erase waits behind an earlier shipment, which ends only after the state has gone.
func TestAReplicaThatLosesItsStateConfirmsNoErase(t *testing.T) {
	for name, loseState := range map[string]func(*cluster, *member){
		"it moves away": func(c *cluster, m *member) {
			c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: m.id}})
			c.until("it has deleted its replica", func() bool { return m.shard().Group == 0 })
		},
		"it takes a snapshot": func(c *cluster, m *member) {
			c.loses = func(from, to wire.NodeID, _ wire.Letter) bool { return from == m.id || to == m.id }
			c.owner = "bo" // a reply to the erased owner would wait for the target as long as the erase does
			for range 10 * c.logEntries {
				c.until("another node serves", func() bool {
					return slices.ContainsFunc(c.members[1:], func(other *member) bool {
						_, served := other.try(put("other", time.Hour))
						return served
					})
				})
			}
			c.wait(100 * time.Millisecond)
			c.loses = nil
			c.until("it has taken one", func() bool { return m.shard().Snapshots > 0 })
		},
	} {
		// An owner without erases has no epoch that would hold the reply to a shortening.
		for cause, op := range map[string]wire.Op{"in an erase": {Kind: wire.EraseKey, Key: "k"}, "in a shortening": put("k", time.Minute)} {
			t.Run(name+" "+cause, func(t *testing.T) {
				c := newCluster(t, 3)
				target := c.setTarget()
				c.join()
				first := c.owner
				c.do(put("earlier", time.Hour))
				c.owner = "cy"
				c.do(put("k", time.Hour))
				c.owner = first
				leader := c.awaitLead()
				c.wait(2 * wire.MaxValidity)

				var answer *wire.Response
				target.tidying = func() {
					target.down = true
					c.owner = "cy"
					answer = leader.submit(c.request(op))
					c.wait(node.TickEvery)
					loseState(c, leader)
				}
				c.do(wire.Op{Kind: wire.EraseKey, Key: "earlier"})
				c.until("it is answered", func() bool { return answer.Err != nil || len(answer.Results) > 0 })
				if answer.Err == nil || answer.Err.Code != memory.OutcomeUnknown {
					t.Errorf("it got %v; its caller should ask the next leader", answer.Err)
				}
			})
		}
	}
}

// problem returns what `lethe backup status` would fail with.
func (c *cluster) problem() string {
	if problem := c.call(wire.Call{Verb: wire.GetBackups}).Backups.Problem; problem != nil {
		return *problem
	}
	return ""
}

// A choosyTarget refuses the objects of one folder, and so takes the pulse.
type choosyTarget struct {
	backup.Bucket
	refused string
}

func (c *choosyTarget) Put(name string, data []byte) error {
	if strings.HasPrefix(name, c.refused) {
		return errors.New("permission denied")
	}
	return c.Bucket.Put(name, data)
}

func (c *choosyTarget) Swap(name string, old, data []byte) error {
	if strings.HasPrefix(name, c.refused) {
		return errors.New("permission denied")
	}
	return c.Bucket.Swap(name, old, data)
}

func TestTheStatusShowsAShardsTroubleWithTheTarget(t *testing.T) {
	for folder, need := range map[string]func(*cluster){
		"evidence/": func(c *cluster) { c.leader().try(wire.Op{Kind: wire.EraseOwner}) },
		"backups/":  func(c *cluster) { c.call(wire.Call{Verb: wire.TakeBackup}) },
	} {
		c, target := newClusterWithTarget(t)
		if c.wait(5 * time.Second); c.problem() != "" {
			t.Errorf("with a healthy target: %s", c.problem())
		}
		c.bucket = &choosyTarget{target, folder}
		need(c)
		if c.wait(5 * time.Second); !strings.Contains(c.problem(), "permission denied") {
			t.Errorf("while the target refuses %s, the problem is %q", folder, c.problem())
		}
		c.bucket = target
		c.until("the problem has gone", func() bool { return c.problem() == "" })
	}
}

// A laggingTarget hides a shard's marks three times after its next shipment: from that shard, which tidies them, and twice from its child.
type laggingTarget struct {
	backup.Bucket
	c       *cluster
	marks   string
	shipped bool
	hidden  int
	askedAt time.Duration // by the child
}

func (l *laggingTarget) Put(name string, data []byte) error {
	l.shipped = l.shipped || strings.Contains(name, l.marks)
	return l.Bucket.Put(name, data)
}

func (l *laggingTarget) List(prefix string) ([]string, error) {
	if strings.HasSuffix(prefix, l.marks) && l.shipped && l.hidden < 3 {
		l.hidden, l.askedAt = l.hidden+1, l.c.now
		return nil, nil
	}
	return l.Bucket.List(prefix)
}

// A batch that waits for its evidence for longer would lose its reads.
func TestAChildThatOvertakesItsParentsEvidenceTriesAgainAtOnce(t *testing.T) {
	c, target := newClusterWithTarget(t)
	c.wait(time.Second)
	lagging := &laggingTarget{Bucket: target, c: c, marks: fmt.Sprintf("/%d/end/", c.target)}
	c.bucket = lagging
	c.orderSplit()
	c.until("the child has sent its first note", func() bool {
		streams, _ := target.List("evidence/")
		notes, _ := target.List(fmt.Sprintf("%s%d/notes/", streams[0], child))
		return len(notes) > 0
	})
	if took := c.now - lagging.askedAt; lagging.hidden < 3 || took > 200*time.Millisecond {
		t.Errorf("that took %s", took)
	}
}
