package node_test

import (
	"maps"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// A copy names the stream as the target does, so the node cannot tell them apart.
func TestNoEraseIsConfirmedAtAStaleCopyOfTheTarget(t *testing.T) {
	if openbug.Reproduces(t, "a restore brings back") {
		return
	}
	c := newCluster(t, 1)
	c.do(put("drink", time.Hour))
	target := c.setTarget()
	c.until("the first backup is complete", func() bool { return c.backups()[0].Complete })

	c.bucket = maps.Clone(target.Bucket)
	c.wait(time.Minute)
	_, confirmed := c.leader().try(wire.Op{Kind: wire.EraseOwner})

	c.bucket = target
	c.wait(time.Minute)
	tally, err := backup.Verify(target, c.restorePlan(), dawn.Add(c.now), func(wire.Tally) {})
	if err != nil {
		t.Fatal(err)
	}
	if confirmed && tally.Restored > 0 {
		t.Errorf("a restore brings back %d erased records, and the status has the problem %q", tally.Restored, c.problem())
	}
}
