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
}

func (f *failingTarget) Put(name string, data []byte) error {
	var first, last uint64
	_, _ = fmt.Sscanf(path.Base(name), "%d-%d", &first, &last) // other objects leave zeros
	if f.down {
		f.longest = max(f.longest, max(last, first)-first)
		return errors.New("the target is down")
	}
	f.last = max(f.last, last)
	return f.Bucket.Put(name, data)
}

func TestAnOutageOfTheTargetCostsNoMoreAsItsBacklogGrows(t *testing.T) {
	const erases = 100
	c, target := newCluster(t, 1), &failingTarget{Bucket: membucket.Bucket{}}
	c.bucket = target
	c.until("the target is set", func() bool {
		set := &wire.BackupCall{Target: wire.Target{Location: "/backups", EverySeconds: 3600, RetentionSeconds: 86400}}
		return c.call(wire.Call{Verb: wire.SetTarget, Backup: set}).Backups.State == wire.TargetActive
	})
	c.until("the shard has begun its journal", func() bool { return target.last > 0 })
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
