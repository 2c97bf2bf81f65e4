package placement

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

const (
	// requestMemory makes a burst, or the backlog after a failover, count for little.
	requestMemory = 2 * time.Minute
	// A wave of splits is over once none has come for this long.
	splitRest = time.Minute
	// A preferred leader that is well gets its shard within this.
	handOverTakes = 5 * time.Second
)

// Trends is what a planner remembers, so that it follows lasting changes and not noise.
type Trends struct {
	at        time.Duration
	requests  map[wire.GroupID]trend
	cluster   trend
	awaySince map[wire.GroupID]time.Duration // from its preferred leader
	outages   map[string]outage              // by zone
	lags      map[wire.NodeID]lag
	stuckAt   map[wire.NodeID]time.Duration // the last time
	shards    int
	restTo    time.Duration // after the latest split
	steadyAt  time.Duration // the latest moment without splits or an ailing node
}

type trend struct {
	of       wire.Range
	own, all float64 // the mean requests of the shard and of the cluster
	age      time.Duration
}

// Steady takes in the facts of a moment, and returns those to plan by. Balance waits while shards
// split or a node ails, since loads then say little, and copies would add to the strain. It waits no
// longer than for a dead node, since more room may be the cure.
func (t *Trends) Steady(facts Facts, now time.Duration) Facts {
	if t.requests == nil {
		t.at, t.steadyAt, t.shards = now, now, len(facts.Map.Shards)
	}
	facts.Loads, facts.Leaders = t.average(facts, now), t.standIns(facts, now)
	facts.AwaitedZones = t.awaitedZones(facts, now)
	if shards := len(facts.Map.Shards); shards != t.shards {
		t.shards, t.restTo = shards, now+min(splitRest, facts.ReplaceAfter)
	}
	if t.at = now; now >= t.restTo && len(facts.Ailing) == 0 {
		t.steadyAt = now
	}
	facts.Unsteady = t.steadyAt < now && now-t.steadyAt < facts.ReplaceAfter
	facts.Stuck = t.stuck(facts, now)
	facts.Ailing = slices.Concat(facts.Ailing, t.shunned(facts, now))
	return facts
}

// standIns returns the leaders that are not preferred, and not just about to hand over.
func (t *Trends) standIns(facts Facts, now time.Duration) map[wire.GroupID]wire.NodeID {
	leaders, away := map[wire.GroupID]wire.NodeID{}, map[wire.GroupID]time.Duration{}
	for s := range facts.Map.Groups {
		if facts.Leaders[s.ID] == s.Destined()[0] {
			continue
		}
		since, known := t.awaySince[s.ID]
		if !known {
			since = now
		}
		if away[s.ID] = since; now-since >= handOverTakes {
			leaders[s.ID] = facts.Leaders[s.ID]
		}
	}
	t.awaySince = away
	return leaders
}

// average goes by each shard's share of the cluster's requests. The halves of a split have
// a shorter past than the rest, and would otherwise look hot whenever all traffic rises.
func (t *Trends) average(facts Facts, now time.Duration) map[wire.GroupID]wire.ShardLoad {
	loads, trends := map[wire.GroupID]wire.ShardLoad{}, map[wire.GroupID]trend{}
	var all float64
	for i := range facts.Map.Shards {
		all += float64(facts.Loads[facts.Map.Shards[i].ID].Requests)
	}
	t.cluster.follow(all, all, now-t.at)
	for id, load := range facts.Loads {
		r := t.requests[id]
		if r.of != load.Range {
			r = trend{of: load.Range}
		}
		r.follow(float64(load.Requests), all, now-t.at)
		load.Requests = uint64(math.Round(r.own / max(r.all, 1) * t.cluster.all))
		loads[id], trends[id] = load, r
	}
	t.requests = trends
	return loads
}

func (r *trend) follow(own, all float64, step time.Duration) {
	weight := 1.0
	if r.age += step; r.age > step {
		weight = min(float64(step)/float64(min(r.age, requestMemory)), 1)
	}
	r.own, r.all = r.own+(own-r.own)*weight, r.all+(all-r.all)*weight
}
