package shard_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestAnEraseThatSpellsOutTheOwnerLabelIsRefused(t *testing.T) {
	for floor := memory.StrictVersion; floor <= memory.StoreVersion; floor++ {
		newBenchAt(t, floor).eraseBySpelling()
	}
}

func (b *bench) eraseBySpelling() {
	b.ok("ana", put("memories/{owner}/turns/1", `{}`, ttl(time.Minute)), put("memories/{owner}/notes/a", `{}`, forever))
	b.ok("ana", deriving("facts/a", source("memories/{owner}/turns/1")))
	b.wait(2 * time.Minute)
	for _, op := range []wire.Op{
		eraseNamespace("memories/ana"), eraseNamespace("memories/ana/notes"), on(wire.EraseKey, "memories/ana/notes/a"),
		eraseNamespace("memories/ana/turns"), on(wire.EraseKey, "memories/ana/turns/1"),
	} {
		refusal := b.refused(memory.InvalidRequest, b.request("ana", op)).Err.Message
		if !strings.Contains(refusal, "{owner}") || strings.Contains(refusal, "ana") {
			b.Errorf("the refusal must give the way out, and no name: %s", refusal)
		}
	}
	if epoch := b.ok("ana", eraseNamespace("memories/{owner}")).Epoch; epoch != 1 {
		b.Errorf("the first erase that applied made epoch %d", epoch)
	}
	b.holds("ana")
}

func TestRecordsThatReallyHaveTheirOwnersNameAsALabelStayErasable(t *testing.T) {
	for floor := memory.StrictVersion; floor <= memory.StoreVersion; floor++ {
		newBenchAt(t, floor).eraseWhatHasItsOwnersName()
	}
}

func (b *bench) eraseWhatHasItsOwnersName() {
	b.ok("ana", put("users/ana/a", `{}`, forever), put("memories/ana/files/a", `{}`, forever), put("memories/ana/notes/a", `{}`, forever))
	b.ok("ana", put("memories/{owner}/notes/a", `{}`, forever), put("{owner}/ana/a", `{}`, forever))
	b.ok("ana", on(wire.EraseKey, "{owner}/ana/a"))
	for range 2 {
		b.ok("ana", eraseNamespace("users/ana"))
	}
	b.ok("ana", eraseNamespace("memories/ana/files"))
	b.refused(memory.InvalidRequest, b.request("ana", eraseNamespace("memories/ana/notes")))
	b.ok("ana", on(wire.EraseKey, "memories/ana/notes/a"))
	b.holds("ana", "memories/{owner}/notes/a")

	b.keep("ana", "memories/ana/notes/b")
	b.ok("ana", eraseNamespace("memories/{owner}/notes"))
	b.ok("ana", eraseNamespace("memories/ana/notes"))
	b.holds("ana")
}

func TestAnEraseLoggedByVersion2IsNeverRefusedForItsLabels(t *testing.T) {
	b := newBenchAt(t, memory.DerivedVersion)
	b.ok("ana", put("memories/{owner}/notes/a", `{}`, forever))
	b.ok("ana", eraseNamespace("memories/ana/notes"))
	b.holds("ana", "memories/{owner}/notes/a")
}

func TestAPolicyThatSpellsOutTheOwnerLabelCoversThatOwner(t *testing.T) {
	for name, story := range map[string]struct {
		migration       wire.Migration
		phases          []wire.Phase
		ana, bo, stored string
	}{
		"as it is":           {ana: "ana", bo: "bo", stored: "memories/{owner}/notes/a"},
		"an open rename":     {movingOwners("{id}", "acme:{id}"), []wire.Phase{wire.Check, wire.Move}, "acme:ana", "acme:bo", "memories/{owner}/notes/a"},
		"a committed rename": {movingOwners("{id}", "acme:{id}"), []wire.Phase{wire.Check, wire.Move, wire.Commit}, "acme:ana", "acme:bo", "memories/{owner}/notes/a"},
		"a re-key":           {renaming("memories", "kept"), []wire.Phase{wire.Check, wire.Move, wire.Commit}, "ana", "bo", "kept/{owner}/notes/a"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBenchAt(t, memory.StrictVersion)
			b.bindPolicy("memories/ana/notes", 60, 0)
			b.ok("ana", put("memories/{owner}/notes/a", `{}`, forever), put("memories/ana/notes/a", `{}`, forever), put("{owner}/notes/a", `{}`, forever))
			b.ok("bo", put("memories/{owner}/notes/a", `{}`, forever))
			if story.phases != nil {
				b.run(story.migration, story.phases...)
			}
			b.wait(2 * time.Minute)
			b.holds(story.ana, "{owner}/notes/a")
			b.holds(story.bo, story.stored)
			b.setPolicies()
			b.holds(story.ana, "{owner}/notes/a")
		})
	}
}

func TestAPolicyLoggedByVersion2CoversOnlyItsOwnSpelling(t *testing.T) {
	b := newBenchAt(t, memory.DerivedVersion)
	b.setPolicies(wire.Policy{Namespace: ns("memories/ana"), MaxTTLSeconds: 60})
	b.ok("ana", put("memories/{owner}/a", `{}`, forever))
	b.fenceStore(memory.StrictVersion).wait(2 * time.Minute)
	b.holds("ana", "memories/{owner}/a")
}
