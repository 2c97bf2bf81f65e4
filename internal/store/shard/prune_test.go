package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	prunedHead  = "checkpoints/trip/heads/1"
	latestHead  = "checkpoints/trip/heads/2"
	prunedValue = `{"lethe:emptied":"pruned"}`
)

// prune has a turn give the thread a lifetime, and then puts the earlier head with that deadline as its own.
func (k *kept) prune(value string, lifetime memory.Lifetime) {
	deadline := k.ok("ana", say(latestHead, lifetime)).ExpiresAt
	k.ok("ana", put(prunedHead, value, memory.Lifetime{Deadline: deadline}))
}

// restoredBeforeAPrune has a backed-up head leave its thread with a value, and the thread then get another lifetime.
func restoredBeforeAPrune(t *testing.T, floor memory.Version, value string, atThePrune, later memory.Lifetime) *kept {
	k := newKeptAt(t, floor)
	k.ok("ana", say(prunedHead, forever))
	base := k.backUp()
	k.prune(value, atThePrune)
	k.ok("ana", say(latestHead, later))
	k.wait(time.Hour)
	return k.restoredFrom(base)
}

func TestARestoreThatLacksAPruneGoesByTheThreadsDeadline(t *testing.T) {
	restoredBeforeAPrune(t, memory.UnnotedPrunes, prunedValue, ttl(time.Minute), forever).holds("ana", prunedHead)
	restoredBeforeAPrune(t, memory.UnnotedPrunes, prunedValue, forever, ttl(time.Minute)).holds("ana")
	restoredBeforeAPrune(t, memory.UnnotedPrunes, `{"n":2}`, ttl(time.Minute), forever).holds("ana") // taken out on purpose
}

func TestAtFloor7ARestoreThatLacksAPruneGoesByTheThreadsDeadline(t *testing.T) {
	if openbug.Reproduces(t, "ana holds [], want") {
		return
	}
	restoredBeforeAPrune(t, memory.UnnotedPrunes-1, prunedValue, ttl(time.Minute), forever).holds("ana", prunedHead)
}

func TestAnEmptiedRecordThatEndsBeforeItsThreadIsNotRestored(t *testing.T) {
	k := newKeptAt(t, memory.UnnotedPrunes)
	k.ok("ana", say(prunedHead, forever))
	k.ok("ana", say(latestHead, forever))
	base := k.backUp()
	k.ok("ana", put(prunedHead, prunedValue, ttl(time.Minute)))
	k.ok("ana", say(latestHead, forever))
	k.wait(time.Hour)
	k.restoredFrom(base).holds("ana", latestHead)
}

// A delete of runs erases only what it lists.
func TestAnEmptiedRecordLastsAsLongAsARestoreWouldKeepItsContent(t *testing.T) {
	for _, backedUp := range []memory.Lifetime{forever, ttl(time.Minute)} {
		k := newKeptAt(t, memory.UnnotedPrunes)
		k.ok("ana", say(prunedHead, backedUp))
		base := k.backUp()
		k.prune(prunedValue, ttl(time.Minute))
		k.ok("ana", say(latestHead, forever))
		k.wait(time.Hour)
		if restored := k.restoredFrom(base); backedUp == forever {
			k.holds("ana", latestHead, prunedHead)
			restored.holds("ana", prunedHead)
		} else {
			k.holds("ana", latestHead)
			restored.holds("ana")
		}
	}
}

func TestARenewalDuringAPruneEndsNoPartOfARestoredThread(t *testing.T) {
	restored := func(sooner time.Duration) *kept {
		k := newKeptAt(t, memory.UnnotedPrunes)
		k.ok("ana", say(prunedHead, forever))
		base := k.backUp()
		listed := k.ok("ana", say(latestHead, ttl(time.Minute))).ExpiresAt
		k.wait(time.Second)
		k.renewing(on(wire.Get, latestHead))
		k.ok("ana", put(prunedHead, prunedValue, memory.Lifetime{Deadline: listed.Add(-sooner)}))
		k.ok("ana", say(latestHead, forever))
		k.wait(time.Hour)
		return k.restoredFrom(base)
	}
	restored(0).holds("ana", prunedHead)
	restored(time.Second).holds("ana") // which the thread cannot have had
}
