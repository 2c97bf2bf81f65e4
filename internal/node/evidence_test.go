package node_test

import (
	"errors"
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/wire"
)

// A failingTarget notes the runs of evidence that it is offered.
type failingTarget struct {
	membucket.Bucket
	down          bool
	longest, last uint64 // of the runs that it refused, and of those that it took
	meanwhile     func() // runs once, during the next put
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

func newClusterWithTarget(t *testing.T) (*cluster, *failingTarget) {
	c, target := newCluster(t, 1), &failingTarget{Bucket: membucket.Bucket{}}
	c.bucket = target
	c.until("the target is set", func() bool {
		set := &wire.BackupCall{Target: wire.Target{Location: "/backups", EverySeconds: 3600, RetentionSeconds: 86400}}
		return c.call(wire.Call{Verb: wire.SetTarget, Backup: set}).Backups.State == wire.TargetActive
	})
	c.until("the shard has begun its journal", func() bool { return target.last > 0 })
	return c, target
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
