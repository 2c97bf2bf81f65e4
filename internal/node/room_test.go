package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

const uploadTakes = 3 * time.Second

// A slowTarget makes each step of a backup take that long.
type slowTarget struct {
	backup.Bucket
	host *slowPurger
}

func (t slowTarget) Swap(name string, old, data []byte) error {
	t.host.uploaded = t.host.uploaded || backup.HoldsRows(name)
	return t.Bucket.Swap(name, old, data)
}

type countedSnapshot struct {
	kv.Snapshot
	host *slowPurger
}

func (d slowlyPurged) Snapshot() kv.Snapshot {
	d.host.snapshots++
	return countedSnapshot{d.Store.Snapshot(), d.host}
}

func (s countedSnapshot) Close() error {
	s.host.snapshots--
	return s.Snapshot.Close()
}

// passTime ends the uploads that are due, and the purges that no snapshot holds up.
func (p *slowPurger) passTime() {
	for ; len(p.uploading) > 0 && p.uploading[0].endsAt <= p.now; p.uploading = p.uploading[1:] {
		p.uploading[0].end()
	}
	if p.snapshots == 0 {
		p.queue, p.held = append(p.queue, p.held...), nil
	}
}

func TestASmallTouchPassesWhileABackupHoldsTheGarbage(t *testing.T) {
	longtest.Mark(t)
	c, hosts := newSlowlyPurgingCluster(t)
	until := func(what string, holds func() bool) {
		c.until(what, func() bool {
			for _, host := range hosts {
				host.passTime()
			}
			return holds()
		})
	}
	c.do(put("k", time.Hour))
	for i := range 50 { // their backup takes over 30 s
		c.do(putOfSize(fmt.Sprint(i), 500<<10))
	}
	c.setTarget()
	leader := hosts[c.awaitLead().id-1]
	c.until("the backup has begun", func() bool { return len(leader.uploading) > 0 })
	const full = nearlyFull + 12<<20 // a node keeps back more for the segments of those values
	if c.crampFrom(full, full/2, hosts...); leader.snapshots == 0 {
		t.Fatal("no snapshot holds the garbage")
	}

	answer := leader.submit(c.request(touch("k")))
	until("the touch is answered", func() bool { return answered(answer) })
	if problem := c.problem(); answer.Err != nil || !strings.Contains(problem, "nearly full") {
		t.Errorf("the touch gets %v, and the backup has the problem %q", answer.Err, problem)
	}
	until("the backup is complete", func() bool { return c.backups()[0].Complete })
	if status := c.call(wire.Call{Verb: wire.GetBackups}).Backups; status.Problem != nil || status.Kept[0].Rows != 51 {
		t.Errorf("in the end the status is %+v", status)
	}
}

// Touches use up their room again whenever a backup has begun.
func TestABackupEndsOnFullDisksBesideTouches(t *testing.T) {
	t.Parallel()
	if openbug.Reproduces(t, "no backup ends") {
		return
	}
	c, hosts := newSlowlyPurgingCluster(t)
	for i := range 50 {
		c.do(putOfSize(fmt.Sprint(i), 500<<10))
	}
	c.setTarget()
	leader := hosts[c.awaitLead().id-1]
	const full = nearlyFull + 12<<20
	for end := c.now + 3*time.Minute; c.now < end; c.wait(time.Second) {
		if kept := c.backups(); len(kept) > 0 && kept[0].Complete {
			return
		}
		if len(leader.uploading) > 0 {
			c.crampFrom(full, full/2, hosts...)
		}
		for _, host := range hosts {
			host.passTime()
		}
	}
	t.Errorf("no backup ends: %s", c.problem())
}
