package shard_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAShardWithACollisionFollowsTheRollbackOfTheOthers(t *testing.T) {
	b, m := newBenchAt(t, memory.LateCollisions), renaming("a", "b")
	m.Fields = map[string]string{"text": "content"}
	b.ok("ana", put("a/odd", `{"text":1,"content":2}`, forever), put("a/erased", `{"text":1}`, forever))
	if b.run(m, wire.Check).Collisions != 1 || b.begin(m, wire.Move) {
		t.Fatal("it has no objection to the move")
	}
	b.ok("ana", on(wire.EraseKey, "a/erased"))
	for _, phase := range []wire.Phase{wire.Audit, wire.Restore} {
		b.orders.Migration = nextOrder(b.orders.Migration, m, phase)
		if b.orders.Migration.Collided = true; !b.obey() || !b.state.Report().Migration.Done {
			t.Fatalf("it stops at phase %s", phase)
		}
		b.holds("ana", "a/odd")
	}
	if renames := b.state.Rules().Renames; len(renames) != 1 || renames[0].State != wire.OldNames {
		t.Errorf("its history of names is %+v", renames)
	}
	b.run(renaming("a", "c"), wire.Check, wire.Move, wire.Commit)
	b.holds("ana", "c/odd")
}
