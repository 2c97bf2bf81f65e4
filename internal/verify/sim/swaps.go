package sim

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// FirstSwappingSeed begins the seeds in which six nodes keep moving their groups, and a fault waits for each step of a swap.
// In a third there is no other fault, and the loss of a zone must stop no group. In another third the store floor rises meanwhile.
const FirstSwappingSeed = 30_000_000_000

const (
	voterSwapped   Case = "swaps of one voter"
	votersSwapped  Case = "swaps of several voters"
	groupGrew      Case = "swaps that grew a group"
	groupShrank    Case = "swaps that shrank a group"
	raisedAmidMove Case = "swaps that ended a move which was ordered below their floor"
	zoneOutlived   Case = "zones lost amid a move, without which all was served"

	zoneLossInMove Case = "zone_loss_in_move"
	rebootInMove   Case = "reboot_in_move"
	blackoutInMove Case = "blackout_in_move"

	learnersJoin turn = "newcomers become learners"
	swapBegins   turn = "a swap begins"
	swapEnds     turn = "a swap ends"
)

// SwapCases are those that a good range of such seeds meets.
var SwapCases = []Case{voterSwapped, votersSwapped, groupGrew, groupShrank, zoneOutlived, zoneLossInMove, rebootInMove, blackoutInMove, stepsJudged}

func (p *profile) drawSwapping(d dice) {
	p.Swaps, p.Nodes, p.Founders, p.EarlyStorm = true, maxNodes, pick(d, 3, maxNodes), false
	p.MixedBinaries, p.StoreFloor, p.DrainEvery = false, memory.StoreVersion, 0
	switch p.FaultEvery *= 2; d.IntN(3) {
	case 0:
		p.OnlyPlots, p.Faults, p.Trap, p.Lose, p.Delay, p.Stall, p.ReplaceAfter = true, nil, 0, 0, 0, 0, 0
	case 1:
		p.MixedBinaries, p.StoreFloor = true, memory.StoreVersion.OldestFloor()
	default:
		p.drawHarshness(d, FirstHarshSeed)
	}
	p.FoundedAt = p.StoreFloor
	p.Encrypted = p.Encrypted && p.FoundedAt >= memory.EncryptedTargets
}

// keepMoving drains up to one node of each zone, and then takes them back. With two, the control group shrinks and grows.
func (w *world) keepMoving() {
	for w.now < w.calmAt {
		var drained []*machine
		for _, zone := range w.Perm(3)[:1+w.IntN(3)] {
			drained = append(drained, w.machines[zone+3*w.IntN(2)])
		}
		for _, verb := range []wire.Verb{wire.DrainNode, wire.UndrainNode} {
			w.layTrapForMove()
			for _, m := range drained {
				m.steadyFrom = never
				if _, err := w.manage(wire.Call{Verb: verb, Node: &wire.Member{ID: m.id}}); err == nil && verb == wire.UndrainNode {
					m.steadyFrom = w.now
				}
			}
			w.wait(w.between(pollEvery, 5*time.Second))
		}
	}
}

func (w *world) layTrapForMove() {
	strike := pick(w.dice,
		fault{zoneLossInMove, 0, (*world).loseZoneInMove}, fault{zoneLossInMove, 0, (*world).loseZoneInMove},
		fault{rebootInMove, 0, (*world).rebootInMove}, fault{blackoutInMove, 0, (*world).blackoutInMove})
	if w.now < w.calmAt {
		w.traps = append(w.traps, trap{strike, pick(w.dice, learnersJoin, swapBegins, swapBegins, swapEnds)})
	}
}

// stepLogged takes a roster that has just become known, and the one before it.
func (w *world) stepLogged(group wire.GroupID, last, roster wire.Roster) {
	var members []*machine
	for _, id := range roster.Members() {
		members = append(members, w.machines[id-1])
	}
	switch in, out := len(roster.Incoming), len(roster.Outgoing); {
	case roster.JoinedAt != 0:
		w.spring(learnersJoin, members...)
	case roster.Swapping():
		w.spring(swapBegins, members...)
		switch {
		case in > out:
			w.count(groupGrew)
		case in < out:
			w.count(groupShrank)
		case in > 1:
			w.count(votersSwapped)
		default:
			w.count(voterSwapped)
		}
		if w.orders[group].belowFloor {
			w.count(raisedAmidMove)
		}
	case last.Swapping():
		w.spring(swapEnds, members...)
	}
}

// strikeSoon runs a fault at once, or when the next step may be in some logs. It drops one that would have to wait for its turn.
func (w *world) strikeSoon(strike func()) bool {
	if w.wait(pick(w.dice, 0, w.between(0, 400*time.Millisecond))); w.stopsNodes || w.now >= w.calmAt {
		return false
	}
	w.inTurn(strike)
	return true
}

func (w *world) loseZoneInMove(m *machine) bool {
	return w.strikeSoon(func() {
		zone := slices.DeleteFunc(slices.Clone(w.machines), func(other *machine) bool { return other.zone != m.zone })
		promised := w.OnlyPlots && w.ordersAreSpread()
		switchOn := w.switchOff(zone...)
		served := w.cases[servedBesideDead]
		if w.demandService(promised); w.cases[servedBesideDead] > served && promised {
			w.count(zoneOutlived)
		}
		w.wait(w.between(0, 2*time.Second))
		w.anyDisk(m)
		w.endStrike(switchOn)
	})
}

func (w *world) rebootInMove(m *machine) bool {
	return w.strikeSoon(func() {
		switchOn := w.switchOff(m)
		w.anyDisk(m)
		w.wait(w.anyScale(time.Millisecond, 2*time.Second))
		w.endStrike(switchOn)
	})
}

func (w *world) blackoutInMove(m *machine) bool {
	return w.strikeSoon(func() {
		switchOn := w.switchOff(w.machines...)
		w.anyDisk(m)
		w.wait(w.anyScale(time.Millisecond, time.Second))
		w.endStrike(switchOn)
	})
}

// endStrike ends a fault. Where service is promised, it keeps its turn until it has left no trace.
func (w *world) endStrike(switchOn func()) {
	if switchOn(); w.OnlyPlots {
		w.awaitInStorm(stormFor, w.allAreWell)
	}
}
