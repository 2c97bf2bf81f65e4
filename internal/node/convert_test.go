package node_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

const oldRowBytes = 10_000

// upgraded returns a cluster that was founded at version 2 and has rows, just before its floor rises.
func upgraded(t *testing.T) *cluster {
	c := newClusterAt(t, 2, 2, 2)
	for i := range 300 {
		op := put(fmt.Sprint(i), time.Hour)
		op.Value = fmt.Appendf(nil, `"%0*d"`, oldRowBytes, i)
		c.do(op)
	}
	for _, m := range c.members {
		m.kill()
		m.binary = memory.StrictVersion
		m.start()
	}
	c.awaitLead()
	return c
}

func (c *cluster) raiseToPacking() {
	c.until("the store floor has risen", func() bool {
		return c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: memory.StrictVersion}).Floor.Floor == memory.StrictVersion
	})
}

func (c *cluster) converting() bool {
	return c.call(wire.Call{Verb: wire.GetStatus}).Status.Shards[0].Converting
}

func (m *member) keyedRows() (count int) {
	place, snapshot := m.hasher.Owner(m.owner), m.disk.Snapshot()
	defer snapshot.Close()
	for revision := range uint64(300) {
		if snapshot.Get(layout.RowPart.Key(place, revision+1)) != nil {
			count++
		}
	}
	return count
}

func TestAConversionWaitsForRoomOnEveryReplica(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for i := range 6 {
		c := upgraded(t)
		if c.converting() {
			t.Fatal("a shard below the floor is said to be converting")
		}
		cramped := c.members[i%3]
		cramped.disk.SetFree([]uint64{1 << 20, 290 * oldRowBytes}[i/3]) // full, or only too small
		c.raiseToPacking()
		if c.wait(20 * time.Second); !c.converting() || cramped.keyedRows() != 300 {
			t.Fatalf("without room on node %d, %d rows are left; converting: %t", cramped.id, cramped.keyedRows(), c.converting())
		}

		cramped.disk.SetFree(math.MaxUint64)
		c.until("the status says that it has ended", func() bool { return !c.converting() })
		if c.wait(time.Second); cramped.keyedRows() != 0 {
			t.Fatalf("the status says that it has ended, but %d rows are left", cramped.keyedRows())
		}
	}
}

func TestADeadReplicaHoldsUpNoConversion(t *testing.T) {
	c := upgraded(t)
	c.members[2].disk.SetFree(0)
	c.raiseToPacking()
	c.wait(2 * time.Second)
	c.members[2].kill()
	c.until("the conversion has ended", func() bool { return !c.converting() })
}
