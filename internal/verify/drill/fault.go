package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// A fault is one kind of harm. Its run does the harm, makes sure that it took
// effect, undoes it, and says in words what happened.
type fault struct {
	name string
	run  func(*blow, context.Context) (string, error)
	// excuse lets any call fail while the fault lasts. It is empty if none may, or
	// if run itself excuses the processes that it harms.
	excuse  check.FaultKind
	lane    lane
	relayed bool // it needs relays between the nodes
	ofStore bool // it needs a node that holds replicas
	joins   bool // it may have nodes join
}

// The faults of one lane come one at a time, which keeps those of the nodes within
// the fault model. The lanes run side by side.
type lane int

const (
	ofNodes   lane = iota
	ofClients      // gateways and workers
	ofUpkeep       // no harm, but work that must get done under the others
	lanes
	afterAll // no lane: it has a scene of its own
)

// plannedRestart is the fault that must not fail a single call.
const plannedRestart = "restart"

var faults = []fault{
	{name: "kill", run: (*blow).killOne, excuse: check.Crash},
	{name: "kill-all", run: (*blow).killAll, excuse: check.Crash},
	{name: "power-loss", run: (*blow).losePower, excuse: check.Crash}, // not check.PowerLoss: the page cache survives
	{name: plannedRestart, run: (*blow).restart},
	{name: "pause-leader", run: (*blow).pauseLeader, excuse: "pause"},
	{name: "partition", run: (*blow).partition, excuse: "network", relayed: true},
	{name: "one-way", run: (*blow).cutOneWay, excuse: "network", relayed: true},
	{name: "lag", run: (*blow).lag, excuse: "network", relayed: true},
	{name: "loss", run: (*blow).loseMessages, excuse: "network", relayed: true},
	{name: "skew", run: (*blow).skewClocks},
	{name: "wild-clock", run: (*blow).wildClock, excuse: "clock"},
	{name: "old-disk", run: (*blow).oldDisk, excuse: check.Crash, ofStore: true},
	{name: "empty-disk", run: (*blow).emptyDisk, excuse: check.Crash, ofStore: true},
	{name: "corrupt-disk", run: (*blow).corruptDisk, excuse: check.Crash, ofStore: true},
	{name: "full-disk", run: (*blow).fullDisk, excuse: check.Crash, ofStore: true},
	{name: "refused-command", run: (*blow).misdeclare, excuse: check.Crash},
	{name: "silent-node", run: (*blow).silenceNode, excuse: "network", relayed: true, joins: true},
	{name: "death-and-reboot", run: (*blow).rebootBesideDead, excuse: check.Crash, joins: true},
	{name: lostZone, run: (*blow).loseZone, excuse: check.Crash, joins: true},
	{name: "join", run: (*blow).joinNode, joins: true},
	{name: "drain", run: (*blow).drainNode, joins: true},
	{name: "pause-gateway", run: (*blow).pauseGateway, lane: ofClients},
	{name: lateRequest, run: (*blow).delayRequests, lane: ofClients},
	{name: "kill-gateway", run: (*blow).killGateway, lane: ofClients},
	{name: "pause-worker", run: (*blow).pauseWorker, lane: ofClients},
	{name: "kill-worker", run: (*blow).killWorker, lane: ofClients},
	{name: "flood", run: (*blow).floodControl, lane: ofUpkeep},
	{name: "split", run: (*blow).splitShard, lane: ofUpkeep},
	{name: "purge", run: (*blow).purge, lane: ofUpkeep},
	{name: "backup", run: (*blow).takeBackup, lane: ofUpkeep},
	{name: repairFault, lane: afterAll, joins: true},
}

// FaultNames lists the faults that Options.Faults may name.
func FaultNames() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

func (d *drill) chosenFaults() []fault {
	return slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return !chosen(d.Faults, f.name) })
}

// A blow is one fault being dealt.
type blow struct {
	*drill
	rng    *rand.Rand
	length time.Duration
	node   *dev.Process // the leader of some group, and often of the control group
}

// inflict deals a schedule's next fault, and waits until the cluster is whole again.
func (d *drill) inflict(ctx context.Context, s *schedule) (err error) {
	f := s.next()
	b := &blow{drill: d, rng: s.rng, length: upTo(s.rng, time.Second, 4*time.Second)}
	rest := upTo(s.rng, 500*time.Millisecond, 2*time.Second)
	if f.lane != ofNodes {
		rest *= 4
	}
	if err := host.Sleep(ctx, rest); err != nil {
		return err
	}
	if f.lane == ofNodes {
		if b.node, err = d.victim(ctx, f, wire.GroupID(s.rng.IntN(d.Nodes+1))); err != nil {
			return err
		}
	}

	defer d.beginIncident(f.name, f.excuse)()
	effect, err := f.run(b, ctx)
	if err == nil && f.lane == ofNodes {
		err = d.whole(ctx)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.name, err)
	}
	d.say("%s: %s.", f.name, effect)
	return nil
}

// victim returns a group's leader. One that is draining may soon have no store to harm.
func (d *drill) victim(ctx context.Context, f fault, group wire.GroupID) (*dev.Process, error) {
	node, _, err := d.leaderOf(ctx, group)
	if err == nil && f.ofStore && node == d.draining {
		if err = d.endDrain(ctx); err == nil {
			node, _, err = d.leaderOf(ctx, group)
		}
	}
	return node, err
}

// silence is how long a process must fail to answer to count as paused.
const silence = 200 * time.Millisecond

// noEffect fails a drill whose fault did not happen, since it proved nothing.
func noEffect(why string) error { return fmt.Errorf("the fault had no effect: %s", why) }

// An incident is a fault from its start until the cluster was whole again.
type incident struct {
	name string
	span
}

type incidents struct {
	mu  sync.Mutex
	all []incident
}

func (i *incidents) add(name string, s span) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.all = append(i.all, incident{name, s})
}

func (d *drill) beginIncident(name string, excuse check.FaultKind) (end func()) {
	began := d.clock.now()
	return func() {
		ended := d.clock.now()
		d.incidents.add(name, span{began, ended})
		if excuse != "" {
			d.ledger.addFault(check.Fault{Kind: excuse, Target: name, Start: began, End: ended})
		}
	}
}

// excuse lets the calls of some workers fail, and no others.
func (d *drill) excuse(whom func(*member) bool) (end func()) {
	began := d.clock.now()
	return func() {
		for _, m := range d.fleet.everyone() {
			if whom(m) {
				d.ledger.addFault(check.Fault{Kind: check.ProcessPaused, Target: m.Name, Start: began, End: d.clock.now()})
			}
		}
	}
}
