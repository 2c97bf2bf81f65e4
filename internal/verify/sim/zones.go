package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/node/controller"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	zonesJudged Case = "changes of voters that had to outlive each zone"

	// plannerLag is how long the control group may go by a fault or a drain that has ended.
	plannerLag = controller.UpFor + time.Second
	never      = time.Duration(math.MaxInt64 / 2)
)

// zoneAt returns the zone of the machine with an index. In one ordinary seed of five, the fourth and the fifth share the first one's.
func (w *world) zoneAt(i int) string {
	zones := [maxNodes]int{0, 1, 2, 0, 1, 2}
	if w.seed%5 == 4 && !w.Plots {
		zones = [maxNodes]int{0, 1, 2, 0, 0, 1}
	}
	return fmt.Sprint("zone", zones[i])
}

func (w *world) outlivesEachZone(voters []wire.NodeID) bool {
	return !slices.ContainsFunc(w.machines, func(lost *machine) bool {
		return !wire.HasMajority(voters, func(id wire.NodeID) bool { return w.machines[id-1].zone != lost.zone })
	})
}

func (w *world) stayingZones(cluster *wire.Map) int {
	zones := map[string]bool{}
	for _, m := range cluster.Members {
		if !w.leaving(&m) {
			zones[m.Zone] = true
		}
	}
	return len(zones)
}

// moveOrdered notes the voters of a move that has no excuse to crowd a zone.
func (w *world) moveOrdered(group wire.GroupID, voters []wire.NodeID) {
	delete(w.mustSpread, group)
	if w.hasHadThreeZones() && w.isSpread(group) {
		w.mustSpread[group] = voters
	}
}

// isSpread reports whether a group is at rest, and outlives each zone. One that does not is mended step by step.
func (w *world) isSpread(group wire.GroupID) bool {
	known := w.rosters[group]
	if len(known) == 0 {
		return false
	}
	last := slices.MaxFunc(known, func(a, b wire.Roster) int { return cmp.Compare(a.Version, b.Version) })
	return last.Learner == 0 && w.outlivesEachZone(last.Voters)
}

// judgeZones fails a change of voters that gives one zone half of a group, though the nodes allow better.
// It leaves out the steps on the way to a move's voters, in which three zones cannot avoid that.
func (w *world) judgeZones(group wire.GroupID, voters []wire.NodeID) {
	if !sameMembers(wire.Roster{Voters: voters}, wire.Roster{Voters: w.mustSpread[group]}) {
		return
	}
	w.count(zonesJudged)
	if !w.outlivesEachZone(voters) {
		w.fail("one zone has half of the voters %v of group %d", voters, group)
	}
}

// hasHadThreeZones reports whether each zone has had a node that the planner could have chosen.
func (w *world) hasHadThreeZones() bool {
	since, zones := w.now-plannerLag, map[string]bool{}
	for _, m := range w.machines {
		if m.server != nil && !m.mayBeRemoved && m != w.lost && m.steadyFrom <= since {
			zones[m.zone] = true
		}
	}
	quiet := w.faultsNow == 0 && w.healedAt <= since && w.Lose == 0 && w.Delay == 0
	return quiet && len(zones) >= placement.Replication
}
