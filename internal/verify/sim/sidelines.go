package sim

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/node/controller"
	"github.com/lanternway/lethe/internal/wire"
)

// FirstSideliningSeed begins the seeds in which one plot against a shard's three replicas follows
// another: a death and a reboot, or a lure for a rejoin that would lose writes. In a third no other fault
// stops a node during a plot, and all must be served while the dead stay dead. Half begin with binaries of two store versions.
const FirstSideliningSeed = 10_000_000_000

const (
	deathAndReboot     Case = "death_and_reboot"
	deathDuringReboot  Case = "death_during_reboot"
	deathAfterReturn   Case = "death_after_return"
	zoneLossAndReboot  Case = "zone_loss_and_reboot"
	zoneLossInReboot   Case = "zone_loss_during_reboot"
	writesBesideCutOff Case = "writes_beside_cut_off"
	writesBesideExile  Case = "writes_beside_sidelined"

	nodesSidelined   Case = "sidelining silent nodes"
	servedBesideDead Case = "reboots after which all was served beside a dead node"
)

// A plot is a fault that has parts for three nodes of one shard.
type plot struct {
	name Case
	run  func(w *world, a, b, c *machine)
}

var plots = []plot{
	{deathAndReboot, (*world).rebootBesideDead},
	{deathDuringReboot, (*world).dieDuringReboot},
	{deathAfterReturn, (*world).dieAfterReturn},
	{zoneLossAndReboot, (*world).rebootBesideLostZone},
	{zoneLossInReboot, (*world).loseZoneDuringReboot},
	{writesBesideCutOff, (*world).writeBesideCutOff},
	{writesBesideExile, (*world).writeBesideSidelined},
}

func plotCases() []Case {
	cases := []Case{nodesSidelined, servedBesideDead}
	for _, p := range plots {
		cases = append(cases, p.name)
	}
	return cases
}

const (
	// settledAfter is how long after a death its shards must be ready for a reboot, even if it led the control group.
	settledAfter = 2 * controller.SidelineAfter
	// The control group has replaced a voter zoneSettledAfter its death.
	zoneSettledAfter = 7 * time.Second
)

// plotting is the part of a profile that only those seeds and the swapping ones have.
type plotting struct {
	Plots     bool
	OnlyPlots bool
	Swaps     bool // see FirstSwappingSeed
}

func (p *profile) drawPlotting(d dice) {
	p.Plots, p.Nodes, p.MixedBinaries = true, pick(d, 5, 6), d.oneIn(2)
	if p.StoreFloor = memory.StoreVersion; p.MixedBinaries {
		p.StoreFloor = memory.StoreVersion.OldestFloor()
	}
	if p.FoundedAt = p.StoreFloor; p.ReplaceAfter == 0 {
		p.Founders = p.Nodes
	} else {
		p.ReplaceAfter = pick(d, p.ReplaceAfter, settledAfter, 2*settledAfter)
	}
	switch p.FaultEvery *= 2; d.IntN(3) {
	case 0:
		p.OnlyPlots, p.Faults, p.EarlyStorm, p.Trap, p.Lose, p.Delay, p.Stall = true, nil, false, 0, 0, 0, 0
		p.Founders, p.ReplaceAfter, p.DrainEvery, p.SplitEvery, p.ShardBytes = p.Nodes, 0, 0, 0, 0
	case 1:
		p.drawHarshness(d, FirstHarshSeed)
	}
}

func (w *world) hatchPlots() {
	for w.sleep(w.spell()); w.now+settledAfter < w.calmAt; w.sleep(w.withinStorm(w.between(pollEvery, 2*time.Second))) {
		reply := w.askNode(w.anyMachine(), wire.NodeCall{Map: true})
		if reply == nil || reply.Map == nil || len(reply.Map.Shards) == 0 || w.OnlyPlots && (!w.allAreWell() || w.stopsNodes) {
			continue
		}
		cast := slices.Clone(pick(w.dice, reply.Map.Shards...).Replicas)
		w.Shuffle(len(cast), func(i, j int) { cast[i], cast[j] = cast[j], cast[i] })
		p, a, b, c := pick(w.dice, plots...), w.machines[cast[0]-1], w.machines[cast[1]-1], w.machines[cast[2]-1]
		w.tracef(a.name, "FAULT %s, with %s and %s", p.name, b.name, c.name)
		w.during(p.name, func() bool {
			w.inTurn(func() { p.run(w, a, b, c) })
			return true
		})
		w.tracef(a.name, "HEALED %s", p.name)
	}
}

// inTurn runs a fault that stops nodes. Where plots demand service, it first waits for any other to end:
// a shard with one node dead and a second paused has no majority.
func (w *world) inTurn(fault func()) {
	if !w.OnlyPlots {
		fault()
		return
	}
	if w.awaitInStorm(stormFor, func() bool { return !w.stopsNodes }) {
		w.stopsNodes = true
		fault()
		w.stopsNodes = false
	}
}

func (w *world) hasStoreFloor(version memory.Version) bool {
	return w.StoreFloor >= version || w.cases[storeFloorRaised] > 0
}

// allAreWell reports whether the last plot has left no trace, and the store floor allows sidelines.
func (w *world) allAreWell() bool {
	unwell := func(m *machine) bool {
		if !m.joined {
			return false
		}
		reply := w.askNode(m, wire.NodeCall{Map: true})
		return !w.caughtUp(reply) || len(reply.Map.Sidelines().Orders) > 0
	}
	return w.hasStoreFloor(memory.Sidelines) && w.forgetful == nil && !slices.ContainsFunc(w.machines, unwell)
}

func (w *world) wait(d time.Duration) { w.sleep(w.withinStorm(d)) }

// switchOff cuts the power, until the function that it returns is called.
func (w *world) switchOff(machines ...*machine) (switchOn func()) {
	for _, m := range machines {
		w.kill(m, false)
		w.dropUnsynced(m)
		m.witness, m.unwitnessed = witness{}, true
		m.held++
	}
	return func() {
		for _, m := range machines {
			m.held--
			w.boot(m)
		}
	}
}

// anyDisk gives a machine that is off its own disk, an old one or an empty one.
func (w *world) anyDisk(m *machine) {
	if disk := pick(w.dice, nil, m.image.Copy(), memkv.New()); disk != nil {
		w.forget(m, disk)
	}
}

func (w *world) forget(m *machine, disk *memkv.Store) {
	if w.mayForget(m) {
		w.oldDisks++
		w.putIn(m, disk)
	}
}

// reboot ends when the machine has started again, and all is served.
func (w *world) reboot(m *machine) {
	moving := w.anyMoves(m)
	switchOn := w.switchOff(m)
	w.anyDisk(m)
	w.wait(w.anyScale(10*time.Millisecond, 4*time.Second))
	switchOn()
	w.demandService(!moving)
}

// anyMoves reports whether a group is moving by a node's map. A reboot may then have to wait for the dead.
func (w *world) anyMoves(m *machine) bool {
	reply := w.askNode(m, wire.NodeCall{Map: true})
	if reply == nil || reply.Map == nil {
		return true
	}
	return slices.ContainsFunc(slices.Collect(reply.Map.Groups), func(group *wire.Shard) bool { return group.Move != nil })
}

// demandService waits until each group has a leader that serves. Only beside other faults may that take long.
func (w *world) demandService(promised bool) {
	for deadline := w.now + recoverWithin; w.now < w.calmAt; w.sleep(w.withinStorm(pollEvery)) {
		stopped := w.stoppedGroups()
		switch {
		case len(stopped) == 0:
			w.count(servedBesideDead)
			return
		case w.now < deadline:
		case w.OnlyPlots && promised:
			w.fail("no progress: groups %v are not served %v after a reboot or a death", stopped, recoverWithin)
			return
		default:
			return
		}
	}
}

func (w *world) stoppedGroups() (stopped []wire.GroupID) {
	for group := range w.operator.Map().Groups {
		stopped = append(stopped, group.ID)
	}
	for _, m := range w.machines {
		if m.server == nil {
			continue
		}
		if reply := w.askNode(m, wire.NodeCall{}); reply != nil {
			stopped = slices.DeleteFunc(stopped, func(id wire.GroupID) bool {
				return slices.ContainsFunc(reply.Groups, func(g wire.GroupState) bool { return g.Group == id && g.Serving })
			})
		}
	}
	return stopped
}

// revive ends a plot. After the last, the dead may stay dead while the checker demands that calls be served.
func (w *world) revive(switchOn func()) {
	if w.OnlyPlots && w.now < w.calmAt && w.now+settledAfter >= w.calmAt && len(w.stoppedGroups()) == 0 {
		w.after(nil, w.calmAt-w.now+recoverWithin+time.Second, switchOn)
	} else {
		switchOn()
	}
}

func (w *world) rebootBesideDead(a, b, c *machine) {
	defer w.revive(w.switchOff(a))
	w.wait(settledAfter)
	w.reboot(b)
	if w.oneIn(2) {
		for w.forgetful != nil && w.now < w.calmAt {
			w.wait(pollEvery)
		}
		w.reboot(c)
	}
}

func (w *world) dieDuringReboot(a, b, c *machine) { w.loseDuringReboot(settledAfter, b, c, a) }

func (w *world) loseZoneDuringReboot(a, b, c *machine) {
	w.loseDuringReboot(zoneSettledAfter, b, c, w.zoneOf(a)...)
}

func (w *world) loseDuringReboot(after time.Duration, rebooting, witness *machine, dead ...*machine) {
	switchOn := w.switchOff(rebooting)
	w.anyDisk(rebooting)
	w.wait(after)
	moving := w.anyMoves(witness)
	defer w.revive(w.switchOff(dead...))
	w.wait(w.anyScale(time.Millisecond, 4*time.Second))
	switchOn()
	w.demandService(!moving)
}

func (w *world) rebootBesideLostZone(a, b, _ *machine) {
	defer w.revive(w.switchOff(w.zoneOf(a)...))
	w.wait(zoneSettledAfter)
	w.reboot(b)
}

// zoneOf returns only the machine itself among five, which have no other voter for the control group.
func (w *world) zoneOf(m *machine) []*machine {
	return slices.DeleteFunc(slices.Clone(w.machines), func(other *machine) bool {
		return other != m && (other.zone != m.zone || w.Nodes <= placement.ControlSize(w.Nodes))
	})
}

// dieAfterReturn kills a second node while the first may still be sidelined.
func (w *world) dieAfterReturn(a, b, _ *machine) {
	w.exile(a, settledAfter)
	w.wait(w.anyScale(time.Microsecond, time.Second))
	defer w.revive(w.switchOff(b))
	w.demandService(true)
}

func (w *world) exile(m *machine, d time.Duration) { w.divide(d, m) }

// divide cuts some nodes from the others, but not from the clients.
func (w *world) divide(d time.Duration, side ...*machine) {
	inside := func(at site) bool { return slices.ContainsFunc(side, func(m *machine) bool { return m.site == at }) }
	w.impairFor(w.withinStorm(d), path{cuts: 1}, func(from, to site) bool {
		return int(max(from, to)) < w.Nodes && inside(from) != inside(to)
	})
}

// writeBesideCutOff has only a and b take writes. Then a dies and is sidelined, and b forgets them
// before c can catch up. An earlier order may have been settled, and lifted.
func (w *world) writeBesideCutOff(a, b, c *machine) {
	if w.oneIn(2) {
		w.exile(a, settledAfter)
		w.wait(2 * time.Second)
	}
	b.keepImage()
	before := b.image.Copy()
	const writesFor = 2500 * time.Millisecond
	w.after(nil, 0, func() {
		w.impairFor(w.withinStorm(writesFor+settledAfter), path{cuts: 1}, func(from, to site) bool {
			return link(c.site, a.site)(from, to) || link(c.site, b.site)(from, to)
		})
	})
	w.wait(writesFor)
	defer w.switchOff(a)()
	w.wait(settledAfter - pollEvery)
	w.lure(b, before)
}

// writeBesideSidelined lets a sidelined node reach only b, which forgets what the two may have done.
func (w *world) writeBesideSidelined(a, b, _ *machine) {
	w.exile(a, settledAfter)
	b.keepImage()
	before := b.image.Copy()
	w.divide(3*time.Second, a, b)
	defer w.switchOff(a)()
	w.lure(b, before)
}

// lure reboots a machine on an old disk, and leaves it time for a rejoin that it may not deserve.
func (w *world) lure(m *machine, old *memkv.Store) {
	switchOn := w.switchOff(m)
	w.forget(m, old)
	w.wait(pollEvery)
	switchOn()
	w.wait(3 * time.Second)
}
