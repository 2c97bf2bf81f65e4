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

// times are where a version's own can lie.
type times struct{ created, updated span }

// createdAt returns where the created_at of a put's record can lie. A put may have replaced a live record of any
// age, unless its condition tells. A touch has the created_at of the put whose value it holds.
func (w *write) createdAt(by Time) span {
	created, replaced := w.updatedAt(by), w.op.IfRevision
	switch {
	case replaced == nil || len(w.orElse) > 0:
		created.from = 0
	case *replaced == 0:
	case w.previous != nil && w.previous.revision == *replaced && w.previous.source != nil:
		return w.previous.source.createdAt(by)
	default:
		created.from = 0
	}
	return created
}

// isDatedFrom judges {"$gte": {"$date": bound}}, for the workload's forms of a date.
func isDatedFrom(field, bound gjson.Result) bool {
	parse := func(text string) time.Time {
		for _, layout := range [...]string{time.RFC3339, time.DateOnly, "2006-01-02 15:04"} {
			if at, err := time.Parse(layout, text); err == nil {
				return at
			}
		}
		return time.Time{}
	}
	return !parse(field.Str).Before(parse(bound.Str))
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
