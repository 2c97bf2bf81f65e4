package shard_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnOwnerIsRenamedOnlyAfterTheLabelsThatSpellItsParts(t *testing.T) {
	b, m := newBench(t), migrationOf("acme:{id}@>globex:{id}@")
	b.keep("acme:42", "memories/acme/42/drink", "acme/other", "42/acme/other", "acme:42/other")
	b.fill("acme:42", "dead", 3, forever)
	b.ok("acme:42", eraseNamespace("dead"))
	if got := b.run(m, wire.Check); got.Collisions != 1 {
		t.Fatalf("the check finds %+v", got)
	}
	b.run(m, wire.Abandon)
	b.rekey("memories/acme>memories/globex")
	if got := b.run(m, wire.Check); got.Collisions != 0 {
		t.Fatalf("once the labels are re-keyed, the check finds %+v", got)
	}
	b.run(m, wire.Move)
	if err := b.screened("acme:7", put("turns/acme/7/k", "1", forever)); err == nil || err.Code != memory.Conflict {
		t.Errorf("a put by the old parts gets %v", err)
	}
	if err := b.screened("globex:7", put("turns/globex/7/k", "1", forever)); err != nil {
		t.Errorf("a put by the new parts gets %v", err)
	}
}

func TestAnOwnerIsNotRenamedWhileAThreadsIDSpellsItsParts(t *testing.T) {
	for _, test := range []struct {
		label      string
		collisions uint64
	}{
		{"acme/42/trip", 1},
		{"globex/42/trip", 0},
		{"{owner}/trip", 0},
	} {
		b, saved := newBench(t), put("checkpoints/head", "1", forever)
		saved.Namespace = memory.NewNamespace("checkpoints", test.label)
		b.ok("acme:42", saved)
		if got := b.run(migrationOf("acme:{id}@>globex:{id}@"), wire.Check); got.Collisions != test.collisions {
			t.Errorf("beside the thread %s, the check finds %+v", test.label, got)
		}
	}
}
