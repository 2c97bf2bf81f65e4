package check

import (
	"time"

	"github.com/tidwall/gjson"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A verdict is whether a filter passes a version. It is open if that turns on when exactly the version was written.
type verdict int

const (
	fails verdict = iota
	mayPass
	surelyPasses
)

func verdictOf(passes bool) verdict {
	if passes {
		return surelyPasses
	}
	return fails
}

// updatedAt returns where a version's updated_at can lie, given that it was written by some time.
func (w *write) updatedAt(by Time) span {
	if len(w.orElse) > 0 {
		return span{0, by.plus(clockError)}
	}
	return span{w.start.plus(-clockError), min(w.end, by).plus(clockError)}
}

// isAtLeast judges {"$gte": time}.
func (s span) isAtLeast(bounds gjson.Result) verdict {
	at, _ := time.Parse(time.RFC3339, bounds.Get("$gte").Str)
	switch bound := Time(memory.TimeOf(at)); {
	case s.from >= bound:
		return surelyPasses
	case s.until < bound:
		return fails
	}
	return mayPass
}
