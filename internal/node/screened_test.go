package node_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// refusalUnderOneKey sends a write under the same idempotency key each time.
func (c *cluster) refusalUnderOneKey(guard *wire.Guard, ops ...wire.Op) *memory.Error {
	req := wire.Request{
		Lease:   wire.Token{ID: 1, LastTick: math.MaxUint64, Versions: memory.Versions{App: 1, Store: memory.StoreVersion}},
		Cluster: c.id, Shard: c.target, ID: memory.Hash{0xff}, Fingerprint: 1, Owner: c.owner, Ops: ops, Guard: guard, NotAfter: dawn.Add(c.now + time.Minute),
	}
	return c.awaitLead().refusalOf(req.Frame())
}

func TestAPutThatTheLeaderRefusedForItsThreadStaysRefused(t *testing.T) {
	c, splitting := newCluster(t, 3), moving([]string{"chats", "{t}", "messages"}, []string{"talks", "{t}", "messages"})
	splitting.Version = 2
	op := put("1", time.Hour)
	op.Namespace, op.ExpiresWith = memory.NewNamespace("chats", "trip", "messages"), new(memory.NewNamespace("chats", "trip"))

	c.reach(wire.Moved, wire.Call{Verb: wire.StartMigration, Migration: &splitting})
	if err := c.refusalUnderOneKey(nil, op); err == nil || err.Code != memory.Conflict || !strings.Contains(err.Message, "thread") {
		t.Fatalf("the put gets %v", err)
	}
	c.reach(wire.RolledBack, wire.Call{Verb: wire.RollBackMigration, Name: splitting.Name})
	if err := c.refusalUnderOneKey(nil, op); err == nil || err.Code != memory.Conflict {
		t.Errorf("its repeat gets %v", err)
	}
	c.do(op)
}

// guardOfErasedItem also returns the put that would bring the item back.
func guardOfErasedItem(t *testing.T) (*cluster, *wire.Guard, wire.Op) {
	c := newCluster(t, 3)
	op := put("k", time.Hour)
	guard := &wire.Guard{OwnerID: c.hasher.Owner(c.owner), Reads: []wire.Read{{Basis: wire.Basis{Source: memory.Source{Key: "k"}}, Revision: c.do(op).Revision}}}
	c.do(wire.Op{Kind: wire.EraseKey, Key: "k"})
	return c, guard, op
}

func TestAPutThatWasRefusedForItsGuardStaysRefused(t *testing.T) {
	c, guard, op := guardOfErasedItem(t)
	for _, guard := range []*wire.Guard{guard, nil} {
		if err := c.refusalUnderOneKey(guard, op); err == nil || err.Code != memory.StaleEpoch {
			t.Errorf("with the guard %v, the put gets %v", guard, err)
		}
	}
	c.expect("k", 0)
}

func TestABatchThatFailsBeforeItsErasedItemStaysRefused(t *testing.T) {
	c, guard, op := guardOfErasedItem(t)
	check := wire.Op{Kind: wire.CheckKey, Key: "draft"}
	for _, guard := range []*wire.Guard{guard, nil} {
		if err := c.refusalUnderOneKey(guard, check, op); err == nil || err.Code != memory.NotFound {
			t.Errorf("with the guard %v, the batch gets %v", guard, err)
		}
		c.do(put("draft", time.Hour))
	}
	c.expect("k", 0)
}
