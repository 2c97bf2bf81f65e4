package shard_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

func TestARestoreThatLacksAPruneGoesByTheThreadsDeadline(t *testing.T) {
	const old, latest = "checkpoints/trip/heads/1", "checkpoints/trip/heads/2"
	const emptied = `{"lethe:emptied":"pruned"}`
	for name, c := range map[string]struct {
		floor             memory.Version
		value             string
		atThePrune, later memory.Lifetime
		left              []string
	}{
		"extended":             {memory.UnnotedPrunes, emptied, ttl(time.Minute), forever, []string{old}},
		"shortened":            {memory.UnnotedPrunes, emptied, forever, ttl(time.Minute), nil},
		"taken out on purpose": {memory.UnnotedPrunes, `{"n":2}`, ttl(time.Minute), forever, nil},
		"as in version 7":      {memory.UnnotedPrunes - 1, emptied, ttl(time.Minute), forever, nil},
	} {
		t.Run(name, func(t *testing.T) {
			k := newKeptAt(t, c.floor)
			k.ok("ana", say(old, forever))
			base := k.backUp()
			k.ok("ana", say(latest, c.atThePrune))
			k.ok("ana", put(old, c.value, c.atThePrune))
			k.ok("ana", say(latest, c.later))
			k.wait(time.Hour)
			k.restoredFrom(base).holds("ana", c.left...)
		})
	}
}
