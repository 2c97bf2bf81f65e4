package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/loss"
	"github.com/lanternway/lethe/internal/control/repair"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// A run with a backup target and five nodes ends with the loss of two. A repair loses puts, which the checker allows
// nowhere. So this act is judged apart, by a read of everything just before the loss and another after the repair.

const (
	shardsRepaired     Case = "repairs"
	repairCaughtUp     Case = "repairs that took notes from the target"
	repairLostPuts     Case = "repairs that lost puts"
	repairBesideChange Case = "repairs beside a move, a split or a re-key"
	repairRefused      Case = "repairs refused"
	survivorRebooted   Case = "repairs repeated after a survivor's reboot"
)

var repairCases = []Case{shardsRepaired, repairCaughtUp, repairLostPuts}

// A reading is all that the cluster held, and each owner's epoch.
type reading struct {
	records []sighting
	epochs  map[memory.Hash]uint64
}

func (w *world) readEverything() reading {
	w.lastRead, w.epochsRead = nil, map[memory.Hash]uint64{}
	w.readBack(true)
	return reading{w.lastRead, w.epochsRead}
}

// callFor runs a new app, and returns once none of its writes can land.
func (w *world) callFor(d time.Duration) {
	w.lastRead, w.fleet.stopped = nil, false
	a := w.startApp(w.fleet.version, nil)
	w.sleep(d)
	for w.stopFleet(); a.workers > 0; {
		w.sleep(10 * time.Millisecond)
	}
}

func (w *world) loseTwoDisks() {
	cluster := w.askNode(w.machines[w.anyLiveNode()-1], wire.NodeCall{Map: true}).Map
	if w.StoreFloor < memory.Repairs || w.lost != nil || w.staying(cluster) < 5 {
		return
	}
	judged := w.history
	defer func() { w.history = judged }()
	judged.Calls = slices.Clone(judged.Calls)
	w.calmAt, w.awaits = w.now+time.Minute, "a repair"
	if w.askBackups(wire.Call{Verb: wire.GetBackups}).State != wire.TargetActive && !w.oneIn(4) {
		w.setTarget()
	}

	w.faultsNow++ // it kills and drains nodes by itself, to the run's end
	trio := w.pickTrio(cluster)
	survivor, lost := trio[0], trio[1:]
	safe := len(w.written)
	disk := survivor.disk
	before := w.leaveBehind(survivor, cluster)
	shown, oldDisk := w.readReports(), survivor.disk != disk
	w.excuseWrites(safe)
	w.beginChange(trio)
	for _, m := range lost {
		w.tracef(m.name, "FAULT loses its disk")
		w.kill(m, false)
		m.held, m.mayBeRemoved = m.held+1, true
	}
	survivor.held--
	w.boot(survivor)
	w.sleep(w.between(0, 3*time.Second))

	if plan := w.runRepair(lost, survivor); plan != nil {
		w.judgeRepair(plan, before, lost, shown, oldDisk)
	}
}

// pickTrio returns the nodes of a shard, its survivor first. Most blind picks would test little: a shard
// without records can lose no put, and a repair is refused if the control group has lost its majority too.
func (w *world) pickTrio(cluster *wire.Map) (trio []*machine) {
	for range pick(w.dice, 1, 20, 20, 20, 20) {
		shard := pick(w.dice, cluster.Shards...)
		trio = nil
		for _, id := range shard.Replicas {
			trio = append(trio, w.machines[id-1])
		}
		w.Shuffle(len(trio), func(i, j int) { trio[i], trio[j] = trio[j], trio[i] })
		hasRecords := slices.ContainsFunc(w.lastRead, func(s sighting) bool { return shard.Range.Contains(s.place) })
		sparesControl := slices.ContainsFunc(trio[1:], func(m *machine) bool { return !slices.Contains(cluster.Control, m.id) })
		if hasRecords && sparesControl {
			break
		}
	}
	return trio
}

func (w *world) anyLiveNode() wire.NodeID {
	return w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return m.server != nil && m != w.lost && !m.barred })].id
}

// leaveBehind keeps the survivor down while the others go on. It may come back rebooted, or on an old disk.
func (w *world) leaveBehind(survivor *machine, cluster *wire.Map) reading {
	w.callFor(w.between(0, 2*time.Second))
	survivor.keepImage()
	survivor.held++
	if w.oneIn(8) {
		return w.readEverything()
	}
	w.callFor(w.between(0, time.Second))
	w.kill(survivor, true)
	// The control group could not spare a third voter.
	if !slices.Contains(cluster.Control, survivor.id) && w.ReplaceAfter == 0 || w.oneIn(8) {
		survivor.witness, survivor.disk = witness{}, pick(w.dice, survivor.disk, survivor.image)
	}
	// A busy app leaves puts to lose. In a longer absence the survivor would be replaced, or a backup would overtake it.
	think := w.Think
	w.Think /= 20
	w.callFor(w.between(100*time.Millisecond, 3*time.Second))
	w.Think = think
	return w.readEverything()
}

// beginChange may start a move or a split, which the loss then interrupts.
func (w *world) beginChange(trio []*machine) {
	switch w.IntN(3) {
	case 0:
		w.tryCall(wire.Call{Verb: wire.SplitShard, At: w.Uint32()})
	case 1:
		w.tryCall(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: pick(w.dice, trio[1:]...).id}})
	}
	w.sleep(w.anyScale(time.Millisecond, 2*time.Second))
}

func (w *world) askAll(nodes []wire.Member, call wire.NodeCall) (answers []loss.Answer) {
	for _, node := range nodes {
		answer := loss.Answer{Node: node, Reply: new(wire.NodeReply), Err: errTarget}
		if m := w.machines[node.ID-1]; m.server != nil {
			ended := w.operator.await(func(wake func()) *session.Call { return w.operator.AskNode(m.address(), &call, answer.Reply, wake) })
			if answer.Err = nil; ended.Err() != nil {
				answer.Err = ended.Err()
			}
		}
		if answer.Err != nil {
			answer.Reply = nil
		}
		answers = append(answers, answer)
	}
	return answers
}

// lastingRefusals are those that the docs give.
var lastingRefusals = []string{"has missed a split", "no replica of it survives", "the replica is empty", "none needs a repair",
	"has a later state of shard", "lacks note", "the control group has lost its majority", "has no backup target"}

// runRepair does what the command does, as often as it takes. It returns nil after a refusal.
func (w *world) runRepair(lost []*machine, survivor *machine) (first *repair.Plan) {
	var members []wire.Member
	for _, m := range w.machines {
		members = append(members, wire.Member{ID: m.id})
	}
	for strikes := w.IntN(2); ; w.sleep(pollEvery) {
		plan, err := repair.Survey(members, []wire.NodeID{lost[0].id, lost[1].id}, w.askAll)
		if err == nil && len(plan.Call.Shards) > 0 {
			if refusal := w.tryCall(wire.Call{Verb: wire.RepairShards, Repair: &plan.Call}).Err; refusal != nil {
				err = refusal
			} else if first != nil {
				w.count(survivorRebooted)
			}
		}
		w.awaits = fmt.Sprint("a repair: ", err)
		w.tracef("operator", "repair: %v", err)
		if err != nil {
			if first == nil && slices.ContainsFunc(lastingRefusals, func(cause string) bool { return strings.Contains(err.Error(), cause) }) {
				w.checkUnrepaired(lost)
				return nil
			}
			continue
		}
		if first == nil {
			first = plan
		}
		if strikes > 0 {
			strikes--
			w.sleep(w.between(2*time.Second, 3500*time.Millisecond))
			w.strikeSurvivor(survivor, plan.Cluster())
			continue
		}
		waits := plan.Follow()
		if w.awaits = fmt.Sprint("a repair: ", waits); len(waits) == 0 {
			return first
		}
	}
}

// strikeSurvivor restarts it in the middle of the repair. It reboots only where the control group can spare it.
func (w *world) strikeSurvivor(m *machine, cluster *wire.Map) {
	if w.kill(m, true); !cluster.ControlGroup().Holds(m.id) && w.oneIn(2) {
		w.dropUnsynced(m)
		m.witness = witness{}
	}
	w.boot(m)
	w.sleep(2 * time.Second)
}

func (w *world) checkUnrepaired(lost []*machine) {
	w.count(repairRefused)
	for name := range w.objects {
		if strings.Contains(name, "/end/repaired-") || strings.Contains(name, "/end/void-") {
			w.fail("repair: it was refused, and has left %s at the target", name)
		}
	}
	if reply := w.askNode(w.machines[w.anyLiveNode()-1], wire.NodeCall{}); reply != nil && slices.Contains(reply.Lost, lost[0].id) {
		w.fail("repair: it was refused, and has barred %s", lost[0].name)
	}
}

func (w *world) judgeRepair(plan *repair.Plan, before reading, lost []*machine, shown reports, oldDisk bool) {
	w.count(shardsRepaired)
	for _, s := range plan.Shards {
		if listed := plan.Cluster().ShardAt(s.Range.First); listed.Changing() || w.openRekey != "" {
			w.count(repairBesideChange)
		}
		if s.Missed > 0 {
			w.count(repairCaughtUp)
		}
	}
	for _, m := range lost { // the operator was wrong, and they come back
		m.barred = true
		if w.oneIn(2) {
			m.held--
			w.boot(m)
		}
	}
	w.awaits = "the read after a repair"
	after := w.readEverything()
	lostPuts, err := after.follows(before, plan.Shards, memory.Time(w.time()).Add(wire.ClockSlack))
	if err != nil {
		w.fail("repair: it %w", err)
	}
	w.checkMovesKept(before, after, shown, plan.Shards)
	w.checkReportsKept(shown, oldDisk)
	if lostPuts {
		w.count(repairLostPuts)
	}

	// The repaired shards take writes again, get their replicas back, and leave evidence that a restore can go by.
	w.calmAt = w.now + wire.DefaultNotAfter
	w.callFor(w.between(0, 2*time.Second))
	w.awaitPlacement()
	w.awaitReplicas()
	w.awaits = "the last read"
	if err := after.repeatsNoRevision(before, w.readEverything()); err != nil {
		w.fail("repair: it %w", err)
	}
	w.compareBackups()
	w.written = nil // the repair has lost some
	w.compareIncrements()
	for _, m := range lost {
		if m.server != nil {
			w.fail("repair: %s is barred, and runs", m.name)
		}
	}
}

// follows wants no record that had gone, no later deadline and no lower epoch. Only what was written or
// renewed after the reported time may be missing, or what may have expired by the end of the read.
func (after reading) follows(before reading, repaired []repair.Shard, end memory.Time) (lostPuts bool, _ error) {
	for place, epoch := range before.epochs {
		if after.epochs[place] != epoch {
			return false, fmt.Errorf("takes the owner at %s from epoch %d to %d", place, epoch, after.epochs[place])
		}
	}
	for _, got := range after.records {
		if !slices.ContainsFunc(before.records, func(s sighting) bool {
			return s.Name == got.Name && s.Revision >= got.Revision && s.ExpiresAt >= got.ExpiresAt
		}) {
			return false, fmt.Errorf("revives or extends revision %d of %s", got.Revision, got.name)
		}
	}
	for _, had := range before.records {
		kept := slices.ContainsFunc(after.records, func(s sighting) bool { return s.Row == had.Row })
		mayBeLost := slices.ContainsFunc(repaired, func(s repair.Shard) bool {
			return s.Range.Contains(had.place) && max(had.writtenAt, had.renewedAt) > s.Time
		})
		if !kept && !mayBeLost && memory.Time(had.ExpiresAt) > end {
			return false, fmt.Errorf("loses or changes revision %d of %s", had.Revision, had.name)
		}
		lostPuts = lostPuts || !kept && mayBeLost
	}
	return lostPuts, nil
}

// repeatsNoRevision wants every record that is newer than the repair to be above all that its owner had before the loss.
func (after reading) repeatsNoRevision(before, last reading) error {
	for _, got := range last.records {
		isNew := !slices.ContainsFunc(after.records, func(s sighting) bool { return s.place == got.place && s.Revision == got.Revision })
		if isNew && slices.ContainsFunc(before.records, func(s sighting) bool { return s.place == got.place && s.Revision >= got.Revision }) {
			return fmt.Errorf("gives out revision %d at %s again", got.Revision, got.place)
		}
	}
	return nil
}
