package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestTheFeedShowsNoEraseThatARestoreWouldUndo(t *testing.T) {
	c, target := newCluster(t, 1), &failingTarget{Bucket: membucket.Bucket{}}
	c.bucket = target
	c.until("the target is set", func() bool {
		return c.call(wire.Call{Verb: wire.SetTarget, Backup: &wire.BackupCall{Target: wire.Target{Location: "/backups"}}}).Backups.State == wire.TargetActive
	})
	c.do(put("k", time.Hour))
	c.wait(time.Second)
	target.down = true
	c.leader().try(wire.Op{Kind: wire.EraseOwner})
	page := wire.Op{Kind: wire.GetPurge, Lists: true, Cursor: codec.Append(nil, new(wire.ErasureID)), Limit: 10}
	var resp wire.Response
	if err := codec.Decode(c.leader().exchange(c.request(page)), &resp); err != nil || resp.Err == nil || resp.Err.Code != memory.Unavailable {
		t.Errorf("in the outage it got %v, %v", resp.Err, err)
	}
	target.down = false
	c.wait(5 * time.Second)
	var report wire.Erasures
	if resp = (wire.Response{}); codec.Decode(c.leader().exchange(c.request(page)), &resp) != nil || resp.Err != nil {
		t.Fatalf("after it: %v", resp.Err)
	}
	if err := codec.Decode(resp.Results[0].Report, &report); err != nil || len(report.Entries) != 1 {
		t.Errorf("after it: %v, %v", report, err)
	}
}
