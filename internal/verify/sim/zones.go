package sim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/node/controller"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	zonesJudged Case = "changes of voters that had to outlive each zone"
	stepsJudged Case = "steps of moves that had to outlive each zone"

	// plannerLag is how long the control group may go by a fault or a drain that has ended.
	plannerLag = controller.UpFor + time.Second
	never      = time.Duration(math.MaxInt64 / 2)
)

// zoneAt returns the zone of the machine with an index. In one ordinary seed of five, the fourth and the fifth share the first one's.
func (w *world) zoneAt(i int) string {
	zones := [maxNodes]int{0, 1, 2, 0, 1, 2}
	if w.seed%5 == 4 && !w.Plots && !w.Swaps {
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

// An order is the latest that the planner has given for a group.
type order struct {
	voters     []wire.NodeID
	belowFloor bool // of swaps
	mustSpread bool // the planner had no excuse to crowd a zone
	// Unless the group was spread when these orders began, and each of them is, it may have to pass through a crowded roster.
	mayCrowd bool
}

func (w *world) moveOrdered(group wire.GroupID, voters []wire.NodeID) {
	swaps := w.FoundedAt >= memory.JointSwaps || w.cases[storeFloorRaised]+w.cases[upgradedOffline] > 0
	last, isKnown := w.lastRoster(group)
	spread := isKnown && w.outlivesEachZone(last.VotersBefore()) && w.outlivesEachZone(last.VotersAfter())
	earlier := w.orders[group]
	unfinished := earlier.voters != nil && (!last.AtRest() || !sameNodes(last.Voters, earlier.voters))
	w.orders[group] = order{
		voters: voters, belowFloor: !swaps, mustSpread: w.hasHadThreeZones() && spread && last.AtRest(),
		mayCrowd: !swaps || !spread || !w.outlivesEachZone(voters) || unfinished && earlier.mayCrowd,
	}
}

func (w *world) lastRoster(group wire.GroupID) (_ wire.Roster, isKnown bool) {
	if known := w.rosters[group]; len(known) > 0 {
		return slices.MaxFunc(known, func(a, b wire.Roster) int { return cmp.Compare(a.Version, b.Version) }), true
	}
	if listed := w.operator.Map().Group(group); listed != nil && w.Swaps {
		return listed.Roster(), true
	}
	return wire.Roster{}, false
}

// ordersAreSpread reports whether every group must outlive the loss of a zone now.
func (w *world) ordersAreSpread() bool {
	for _, o := range w.orders {
		if o.mayCrowd {
			return false
		}
	}
	return true
}

// judgeZones fails a roster that one zone could stop, though the nodes allow better. Below the
// floor of swaps it leaves out the steps on the way to a move's voters, in which three zones cannot avoid that.
func (w *world) judgeZones(group wire.GroupID, roster wire.Roster) {
	o := w.orders[group]
	if o.mustSpread && sameNodes(roster.VotersAfter(), o.voters) {
		if w.count(zonesJudged); !w.outlivesEachZone(o.voters) {
			w.fail("one zone has half of the voters %v of group %d", o.voters, group)
		}
	}
	// A repair leaves one voter, whatever was ordered.
	if o.voters != nil && !o.mayCrowd && len(roster.Voters) >= placement.Replication {
		if w.count(stepsJudged); !w.outlivesEachZone(roster.VotersBefore()) || !w.outlivesEachZone(roster.VotersAfter()) {
			w.fail("one zone has half of the voters %+v of group %d, on its way to %v", roster, group, o.voters)
		}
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
