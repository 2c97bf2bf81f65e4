package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/wire"
)

// A watched cluster is planned for once a second, as its control group would, and carries each order out at once.
type watched struct {
	*cluster
	trends          placement.Trends
	now             time.Duration
	ailing          []wire.NodeID
	copies, leaders int
	lastOrder       time.Duration
}

func (w *watched) run(span time.Duration, eachSecond func()) {
	for end := w.now + span; w.now < end; w.now += time.Second {
		eachSecond()
		for _, order := range placement.Plan(w.trends.Steady(placement.Facts{
			Map: &w.Map, ReplaceAfter: replaceAfter, Loads: w.loads, Seed: w.random.Uint64(), Ailing: w.ailing, Leaders: w.actualLeaders(),
			Health: func(id wire.NodeID) (bool, time.Duration) { return w.silent[id] == 0, w.silent[id] },
			Rested: func(wire.GroupID) (bool, bool) { return true, true },
		}, w.now)) {
			if order.Group == wire.ControlGroup {
				w.Control = order.Voters
				continue
			}
			s := &w.Shards[order.Group-1]
			if slices.ContainsFunc(order.Voters, func(id wire.NodeID) bool { return !slices.Contains(s.Replicas, id) }) {
				w.copies++
			} else {
				w.leaders++
			}
			s.Replicas, w.lastOrder = order.Voters, w.now
		}
	}
}

func (w *watched) actualLeaders() map[wire.GroupID]wire.NodeID {
	leaders := map[wire.GroupID]wire.NodeID{}
	for _, s := range w.Shards {
		leaders[s.ID] = s.Replicas[slices.IndexFunc(s.Replicas, func(id wire.NodeID) bool { return w.silent[id] == 0 && !slices.Contains(w.ailing, id) })]
	}
	return leaders
}

func (w *watched) holds(id wire.NodeID) (shards int) {
	for _, s := range w.Shards {
		if slices.Contains(s.Replicas, id) {
			shards++
		}
	}
	return shards
}

func TestBurstsAtOneNodeCopyNothingAndComeToRest(t *testing.T) {
	w := &watched{cluster: newCluster(t, 12, 3, 96)}
	w.run(30*time.Minute, func() {
		for _, s := range w.Shards {
			requests := 3500 * (1 + 0.1*w.random.NormFloat64())
			if slices.Contains(s.Replicas, 6) && w.now%time.Minute >= 45*time.Second {
				requests *= 5
			}
			w.loads[s.ID] = wire.ShardLoad{Bytes: 300 << 20, Requests: uint64(requests)}
		}
	})
	if t.Logf("%d copies and %d changes of leader, the last at %v", w.copies, w.leaders, w.lastOrder); w.copies > 0 || w.lastOrder > 10*time.Minute {
		t.Fail()
	}
}

func TestBalanceWaitsForSplitsToEnd(t *testing.T) {
	w := &watched{cluster: newCluster(t, 6, 3, 24)}
	w.run(time.Second, func() {})
	w.join(3)
	w.run(3*time.Minute, func() {
		if w.now%(30*time.Second) == time.Second {
			w.Shards = append(w.Shards, wire.Shard{ID: wire.GroupID(len(w.Shards) + 1), Replicas: w.Shards[len(w.Shards)-24].Replicas})
		}
	})
	if w.copies+w.leaders > 0 {
		t.Fatalf("%d moves among the splits", w.copies+w.leaders)
	}
	if w.run(90*time.Second, func() {}); w.holds(7) == 0 {
		t.Fatal("a new node gets nothing after the splits")
	}
}

func TestAnAilingNodeIsGivenNothingAndHoldsBalanceUpOnlyForAWhile(t *testing.T) {
	w := &watched{cluster: newCluster(t, 6, 3, 24)}
	w.run(time.Second, func() {})
	w.join(6)
	w.ailing = []wire.NodeID{7}
	if w.run(replaceAfter-time.Second, func() {}); w.copies+w.leaders > 0 {
		t.Fatalf("%d moves beside an ailing node", w.copies+w.leaders)
	}
	w.silent[1] = 2 * replaceAfter // in the zone of nodes 7 and 10
	if w.run(2*time.Minute, func() {}); w.holds(1) > 0 || w.holds(7) > 0 || w.holds(8) == 0 {
		t.Fatalf("the dead node holds %d shards, the ailing one %d, and a sound new one %d", w.holds(1), w.holds(7), w.holds(8))
	}
}

func TestTrafficThatFollowsABulkLoadLeavesAnEvenClusterEven(t *testing.T) {
	w := &watched{cluster: newCluster(t, 12, 3, 48)}
	serve := func(requests uint64) {
		for _, s := range w.Shards {
			w.loads[s.ID] = wire.ShardLoad{Range: s.Range, Requests: requests * uint64(s.Range.Last-s.Range.First) >> 32}
		}
	}
	w.run(2*time.Minute, func() { serve(0) })
	for i, s := range w.Shards {
		if s.Replicas[0]%3 == 0 {
			kept, given, _ := s.Range.Cut(s.Range.First/2 + s.Range.Last/2)
			w.Shards[i].Range = kept
			w.Shards = append(w.Shards, wire.Shard{ID: wire.GroupID(len(w.Shards) + 1), Range: given, Replicas: s.Replicas})
		}
	}
	w.run(55*time.Second, func() { serve(0) })
	w.run(5*time.Minute, func() {
		if serve(333_000); w.most(w.reads) > 1.05 {
			t.Fatalf("after %d moves, a node has %.2f of its share", w.copies+w.leaders, w.most(w.reads))
		}
	})
}

func TestThoseWhoStandInPassSomeOfTheirOwnShardsOn(t *testing.T) {
	w := &watched{cluster: newCluster(t, 12, 3, 96)}
	for _, s := range w.Shards {
		w.loads[s.ID] = wire.ShardLoad{Requests: 3500}
	}
	mostLed := func() (most int) {
		led := map[wire.NodeID]int{}
		for _, id := range w.actualLeaders() {
			led[id]++
			most = max(most, led[id])
		}
		return most
	}
	w.run(time.Second, func() {})
	w.ailing = []wire.NodeID{4, 5}
	inherited := mostLed()
	if w.run(15*time.Second, func() {}); inherited < 14 || mostLed() > 11 || w.copies > 0 {
		t.Errorf("a node inherits up to %d shards, and keeps %d, after %d copies", inherited, mostLed(), w.copies)
	}
	w.ailing = nil
	if w.run(time.Minute, func() {}); mostLed() > 10 || w.lastOrder > w.now-30*time.Second {
		t.Errorf("once all are well, one leads %d shards, and the last order is %v old", mostLed(), w.now-w.lastOrder)
	}
}
