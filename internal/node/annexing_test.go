package node_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

const largeValues = 20

// withLooseBodies returns a cluster of new binaries whose large values are from below their floor.
func withLooseBodies(t *testing.T) *cluster {
	const before = memory.AnnexedBodies - 1
	c := newClusterAt(t, before, before, before)
	for i := range largeValues {
		op := put(fmt.Sprint(i), time.Hour)
		op.Value = fmt.Appendf(nil, `"%0*d"`, oldRowBytes, i)
		c.do(op)
	}
	for _, m := range c.members {
		m.kill()
		m.binary = memory.AnnexedBodies
		m.start()
	}
	c.awaitLead()
	return c
}

func (m *member) looseValues() (count int) {
	place, snapshot := m.hasher.Owner(m.owner), m.disk.Snapshot()
	defer snapshot.Close()
	for revision := range uint64(largeValues) {
		if snapshot.Get(layout.ValuePart.Key(place, revision+1)) != nil {
			count++
		}
	}
	return count
}

// Bodies grow as they leave Pebble, which compressed them. So a conversion that went on while
// its shard just fitted would leave no room for puts.
func TestMovingBodiesShowsInTheStatusAndLeavesRoomForPuts(t *testing.T) {
	c := withLooseBodies(t)
	if c.converting() {
		t.Fatal("a shard below the floor is said to be converting")
	}
	cramped := c.members[0]
	cramped.disk.SetFree(cramped.node.KeptBack() * 5 / 4)
	c.until("the store floor has risen", func() bool {
		return c.call(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: memory.AnnexedBodies}).Floor.Floor == memory.AnnexedBodies
	})
	if c.wait(20 * time.Second); !c.converting() || cramped.looseValues() != largeValues {
		t.Fatalf("with little room, %d values are left; converting: %t", cramped.looseValues(), c.converting())
	}

	cramped.disk.SetFree(math.MaxUint64)
	c.until("the status says that it has ended", func() bool { return !c.converting() })
	if c.wait(time.Second); cramped.looseValues() != 0 {
		t.Fatalf("the status says that it has ended, but %d values are left", cramped.looseValues())
	}
}
