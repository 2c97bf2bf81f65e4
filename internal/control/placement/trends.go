package placement

import (
	"math"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

const (
	// requestMemory makes a burst, or the backlog after a failover, count for little.
	requestMemory = 2 * time.Minute
	// A wave of splits is over once none has come for this long.
	splitRest = time.Minute
)

// Trends is what a planner remembers, so that it follows lasting changes and not noise.
type Trends struct {
	at       time.Duration
	requests map[wire.GroupID]trend
	shards   int
	restTo   time.Duration // after the latest split
	steadyAt time.Duration // the latest moment without splits or an ailing node
}

type trend struct {
	of    wire.Range
	mean  float64
	since time.Duration
}

// Steady takes in the facts of a moment, and returns those to plan by. Balance waits while shards
// split or a node ails, since loads then say little, and copies would add to the strain. It waits no
// longer than for a dead node, since more room may be the cure.
func (t *Trends) Steady(facts Facts, now time.Duration) Facts {
	if t.requests == nil {
		t.at, t.steadyAt, t.shards = now, now, len(facts.Map.Shards)
	}
	facts.Loads = t.average(facts, now)
	if shards := len(facts.Map.Shards); shards != t.shards {
		t.shards, t.restTo = shards, now+min(splitRest, facts.ReplaceAfter)
	}
	if t.at = now; now >= t.restTo && len(facts.Ailing) == 0 {
		t.steadyAt = now
	}
	facts.Unsteady = t.steadyAt < now && now-t.steadyAt < facts.ReplaceAfter
	return facts
}

func (t *Trends) average(facts Facts, now time.Duration) map[wire.GroupID]wire.ShardLoad {
	loads, trends := map[wire.GroupID]wire.ShardLoad{}, map[wire.GroupID]trend{}
	step := now - t.at
	for id, load := range facts.Loads {
		r, known := t.requests[id]
		if !known || r.of != load.Range {
			r = trend{of: load.Range, mean: float64(load.Requests), since: now}
		} else if step > 0 {
			r.mean += (float64(load.Requests) - r.mean) * min(float64(step)/float64(min(now-r.since, requestMemory)), 1)
		}
		load.Requests = uint64(math.Round(r.mean))
		loads[id], trends[id] = load, r
	}
	t.requests = trends
	return loads
}
