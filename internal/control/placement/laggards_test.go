package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/wire"
)

type behind = map[wire.NodeID][]wire.GroupID

// lagging plans by trends, as the control group's leader does.
type lagging struct {
	*cluster
	trends placement.Trends
	now    time.Duration
}

// pass returns the first orders within a time.
func (l *lagging) pass(d time.Duration, lags behind) []wire.MoveOrder {
	for end := l.now + d; l.now < end; l.now += time.Second {
		facts := placement.Facts{
			Map: &l.Map, ReplaceAfter: replaceAfter, Full: l.full, Behind: lags,
			Health: func(wire.NodeID) (bool, time.Duration) { return true, 0 },
			Rested: func(wire.GroupID) (bool, bool) { return len(lags) == 0, false },
		}
		for id := range lags {
			facts.Ailing = append(facts.Ailing, id)
		}
		if orders := placement.Plan(l.trends.Steady(facts, l.now)); len(orders) > 0 {
			return orders
		}
	}
	return nil
}

// withASpare has three shards on nodes 1 to 3, and nothing on node 4.
func withASpare(t *testing.T, zones int) *lagging {
	c := newCluster(t, 3, zones, 3)
	c.join(1)
	return &lagging{cluster: c}
}

func TestAReplicaThatStaysBehindIsRebuiltAndNotSentBackSoon(t *testing.T) {
	l := withASpare(t, 1)
	if orders := l.pass(replaceAfter, behind{3: {1, 2, 3}}); orders != nil {
		t.Fatalf("at %v the orders are %+v", l.now, orders)
	}
	for left := []wire.GroupID{1, 2, 3}; len(left) > 0; left = l.shardsFor(3) {
		orders := l.pass(replaceAfter+time.Minute, behind{3: left})
		if orders == nil {
			t.Fatalf("node 3 keeps shards %v", left)
		}
		for _, order := range orders {
			l.Shards[order.Group-1].Replicas = order.Voters
		}
	}
	if orders := l.pass(50*time.Minute, nil); orders != nil {
		t.Fatalf("soon after, the orders are %+v", orders)
	}
	if orders := l.pass(20*time.Minute, nil); orders == nil || !slices.Contains(orders[0].Voters, 3) {
		t.Errorf("an hour later, the orders are %+v", orders)
	}
}

func TestNoReplicaIsRebuiltWhereACopyWouldNotHelp(t *testing.T) {
	for name, scene := range map[string]func() []wire.MoveOrder{
		"two are behind":     func() []wire.MoveOrder { return withASpare(t, 1).pass(time.Hour, behind{2: {1}, 3: {1}}) },
		"the spare ails":     func() []wire.MoveOrder { return withASpare(t, 1).pass(time.Hour, behind{3: {1}, 4: {9}}) },
		"it is another zone": func() []wire.MoveOrder { return withASpare(t, 3).pass(time.Hour, behind{3: {1}}) },
		"the spare is full": func() []wire.MoveOrder {
			l := withASpare(t, 1)
			l.full = []wire.NodeID{4}
			return l.pass(time.Hour, behind{3: {1}})
		},
		"it is catching up with a backlog that showed late": func() []wire.MoveOrder {
			l := withASpare(t, 1)
			const step = replaceAfter * 3 / 4
			return slices.Concat(l.pass(time.Second, behind{3: {1}}), l.pass(step, behind{3: {1, 2, 3}}), l.pass(step, behind{3: {2, 3}}), l.pass(step, behind{3: {3}}))
		},
		"it is catching up": func() []wire.MoveOrder {
			l := withASpare(t, 1)
			return slices.Concat(l.pass(replaceAfter, behind{3: {1, 2, 3}}), l.pass(replaceAfter, behind{3: {2, 3}}), l.pass(replaceAfter, behind{3: {3}}))
		},
	} {
		if orders := scene(); orders != nil {
			t.Errorf("%s, and the orders are %+v", name, orders)
		}
	}
}
