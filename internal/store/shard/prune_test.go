package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
)

const (
	prunedHead  = "checkpoints/trip/heads/1"
	prunedValue = `{"lethe:emptied":"pruned"}`
)

// restoredBeforeAPrune has a backed-up head leave its thread with a value, and the thread then get another lifetime.
func restoredBeforeAPrune(t *testing.T, floor memory.Version, value string, atThePrune, later memory.Lifetime) *kept {
	const latest = "checkpoints/trip/heads/2"
	k := newKeptAt(t, floor)
	k.ok("ana", say(prunedHead, forever))
	base := k.backUp()
	k.ok("ana", say(latest, atThePrune))
	k.ok("ana", put(prunedHead, value, atThePrune))
	k.ok("ana", say(latest, later))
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
