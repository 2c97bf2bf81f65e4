package node_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
	"github.com/lanternway/lethe/internal/wire"
)

// guessReceipt waits until an erase has applied, and makes its receipt from the disk.
func (m *member) guessReceipt(epoch uint64) wire.Op {
	place := ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{Map: true}).Map.Hasher.Owner(m.owner)
	var evidence erase.Evidence
	m.until("the erase applies", func() bool {
		disk := m.disk.Snapshot()
		defer disk.Close()
		return codec.Decode(bytes.Clone(disk.Get(layout.Evidence(place, epoch))), &evidence) == nil
	})
	return wire.Op{Kind: wire.GetPurge, Row: wire.RowRef{Place: place, Revision: epoch}, ErasedAt: evidence.Time}
}

func TestAGuessedReceiptWaitsForEarlierReplies(t *testing.T) {
	c := newCluster(t, 1)
	c.do(put("k", time.Hour))
	c.wait(2 * wire.MaxValidity)
	leader, lapsesAt := c.leader(), c.now+wire.MaxValidity
	var read wire.Request
	if err := codec.Decode(c.request(get("k"))[1:], &read); err != nil {
		t.Fatal(err)
	}
	read.Validity = wire.MaxValidity
	leader.exchange(read.Frame())
	leader.node.Handle(c.request(wire.Op{Kind: wire.EraseOwner}), func([]byte) {})
	if _, answered := leader.try(leader.guessReceipt(1)); !answered || c.now < lapsesAt {
		t.Errorf("answered: %t, at %v; a reply with the record lapses at %v", answered, c.now, lapsesAt)
	}
}

func TestAGuessedReceiptWaitsForTheBackupTarget(t *testing.T) {
	c, target := newCluster(t, 1), &failingTarget{Bucket: membucket.Bucket{}}
	c.bucket = target
	c.until("the target is set", func() bool {
		set := &wire.BackupCall{Target: wire.Target{Location: "/backups", EverySeconds: 3600, RetentionSeconds: 86400}}
		return c.call(wire.Call{Verb: wire.SetTarget, Backup: set}).Backups.State == wire.TargetActive
	})
	c.do(wire.Op{Kind: wire.EraseOwner})
	c.wait(time.Second)
	target.down = true
	leader := c.leader()
	leader.try(wire.Op{Kind: wire.EraseOwner})
	confirmed, waiting := leader.guessReceipt(1), leader.guessReceipt(2)
	if _, answered := leader.try(confirmed); !answered {
		t.Error("the outage holds up the receipt of an earlier erase")
	}
	var resp wire.Response
	if err := codec.Decode(leader.exchange(c.request(waiting)), &resp); err != nil || resp.Err == nil || resp.Err.Code != memory.Unavailable {
		t.Errorf("the receipt of an erase that a restore would undo got %v, %v", resp.Err, err)
	}
	target.down = false
	c.do(waiting)
}
