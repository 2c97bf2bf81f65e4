package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

const saturatedRows = 8000

// newSaturatedCluster has many rows, and then its shard's entries queue for 100 ms.
func newSaturatedCluster(t *testing.T) *cluster {
	c := newRoomyCluster(t)
	notes := memory.NewNamespace("notes")
	for i := range saturatedRows {
		op := put(fmt.Sprint(i), time.Hour)
		op.Namespace = notes
		c.do(op)
	}
	c.syncTakes = 100 * time.Millisecond
	return c
}

// In batches of the usual size, even with no rests, the rows would need more than 12 s.
func TestARekeyKeepsItsShareOfASaturatedCluster(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := newSaturatedCluster(t)
	began := c.now
	start := wire.Call{Verb: wire.StartMigration, RowsPerSecond: new(100_000), Migration: &wire.Migration{
		Name: "prefs", Version: 2, From: wire.Pattern{Namespace: &[]string{"notes"}}, To: wire.Pattern{Namespace: &[]string{"prefs"}},
	}}
	c.until("the rows are moved", func() bool { return c.call(start).Migration.State == wire.Moved })
	if c.now-began > 12*time.Second {
		t.Errorf("the re-key took %v", c.now-began)
	}
}

// In batches of the usual size, even with no rests, the rows would need more than 6 s.
func TestASweepKeepsItsShareOfASaturatedCluster(t *testing.T) {
	longtest.Mark(t)
	c := newSaturatedCluster(t)
	c.do(wire.Op{Kind: wire.EraseOwner})
	c.wait(4 * time.Second)
	if lag := c.awaitLead().vitals().SweepLag; lag > time.Second {
		t.Errorf("the sweep is still %v behind", lag)
	}
	keys, snapshot := 0, c.awaitLead().disk.Snapshot()
	defer snapshot.Close()
	for range snapshot.Scan(kv.Under(kv.In(layout.OwnerSpace))) {
		keys++
	}
	if keys > 10 {
		t.Errorf("%d keys are left", keys)
	}
}

// At one leader's default pace the rows would need 2.5 s.
func TestTheLastShardOfARekeyHasThePaceOfAllItsVoters(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := newSaturatedCluster(t)
	c.syncTakes = time.Millisecond
	c.until("the rows move", func() bool { return c.call(moveNotes).Migration.State == wire.Moving })
	began := c.now
	c.until("the rows are moved", c.notesMoved)
	if took := c.now - began; took < 800*time.Millisecond || took > 2*time.Second {
		t.Errorf("the move took %v", took)
	}
}
