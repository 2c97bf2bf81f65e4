// Package release decides whether a release can go on. The console, `lethe status`
// and the metrics all show this one answer.
package release

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var headlines = map[wire.Signal]string{
	wire.Go:   "The release can go on.",
	wire.Wait: "The release must wait.",
	wire.Stop: "The release cannot go on.",
}

// Judge reads a status in which nodes that are up, and leaders, are filled in.
func Judge(s *wire.Status, backups *wire.Backups) wire.Release {
	j := &judge{Status: s, findings: []wire.Finding{}}
	if backups.Restore.Running() {
		j.find(wire.Stop, "A restore is under way, and the cluster serves nothing.", "Follow it with `lethe backup status`.")
	}
	j.window()
	j.clocks()
	j.shards()
	j.nodes()
	j.health()
	j.target(backups)
	j.bars()
	j.links()
	j.certificates()
	for _, fleet := range memory.Fleets {
		j.fleet(fleet)
	}
	if len(s.Migrations) > 0 {
		j.migration(&s.Migrations[len(s.Migrations)-1]) // only the latest can be open
	}
	slices.SortStableFunc(j.findings, func(a, b wire.Finding) int {
		return slices.Index(wire.Signals, a.Signal) - slices.Index(wire.Signals, b.Signal)
	})
	signal := wire.Go
	if len(j.findings) > 0 {
		signal = j.findings[0].Signal
	}
	return wire.Release{Signal: signal, Headline: headlines[signal], Findings: j.findings}
}

type judge struct {
	*wire.Status
	findings []wire.Finding
}

func (j *judge) find(signal wire.Signal, fact, advice string) {
	j.findings = append(j.findings, wire.Finding{Signal: signal, Fact: fact, Advice: advice})
}

// window is for a floor at which the newest binary serves nothing.
func (j *judge) window() {
	versions := j.versions(memory.StoreFleet)
	if len(versions) == 0 || j.Floors.Store >= slices.Max(versions).OldestFloor() {
		return
	}
	newest, old := slices.Max(versions), []wire.NodeID{}
	for _, node := range j.Nodes {
		if !node.Lost && node.StoreVersion < newest {
			old = append(old, node.ID)
		}
	}
	if len(old) > 0 {
		j.find(wire.Stop, fmt.Sprintf("Store version %d serves nothing at store floor %d, which rises by itself once every node runs it. ", newest, j.Floors.Store)+
			about(old, "Node %s does not.", "%d nodes do not: %s."), "Start each on that binary, or `lethe node declare-lost` it.")
	}
}

func (j *judge) clocks() {
	var stopped []wire.NodeID
	for _, node := range j.Nodes {
		if node.ClockStep != "" {
			stopped = append(stopped, node.ID)
		}
	}
	if len(stopped) > 0 {
		j.find(wire.Stop, about(stopped, "The clocks have stepped, and node %s serves nothing.", "The clocks have stepped, and %d nodes serve nothing: %s."),
			"Undo the step, or restart all nodes to accept it. `lethe node status --peers ...` shows its size.")
	}
}

func (j *judge) nodes() {
	var down, stalled, full, sidelined []wire.NodeID
	for _, node := range j.Nodes {
		if node.Sidelined && node.Groups > 0 {
			sidelined = append(sidelined, node.ID)
		}
		switch {
		case !node.Up && node.Groups > 0:
			down = append(down, node.ID)
		case node.DiskStalled:
			stalled = append(stalled, node.ID)
		case node.DiskFull && node.Groups > 0:
			full = append(full, node.ID)
		}
	}
	if len(full) > 0 {
		j.find(wire.Wait, about(full, "The disk of node %s is nearly full.", "The disks of %d nodes are nearly full: %s."),
			"Re-keys and moves wait, and puts may be refused. Erase records, or make room.")
	}
	if len(stalled) > 0 {
		j.find(wire.Wait, about(stalled, "The disk of node %s does not finish its syncs.", "The disks of %d nodes do not finish their syncs: %s."),
			"Stop no other node until that has ended, or the replicas have been rebuilt elsewhere.")
	}
	if len(down) > 0 {
		j.find(wire.Wait, about(down, "Node %s is down.", "%d nodes are down: %s."),
			"Stop no other node until every replica is back, or has been rebuilt elsewhere.")
	}
	if len(sidelined) > 0 {
		j.find(wire.Wait, about(sidelined, "Node %s is sidelined.", "%d nodes are sidelined: %s."),
			"Shards do not count a node that is silent, cut off or stalled, so another's reboot need not wait for it. That ends by itself when it is back.")
	}
}

func (j *judge) health() {
	var slow []string
	var behind, cutOff []wire.NodeID
	shards := map[wire.GroupID]bool{}
	for _, node := range j.Nodes {
		if node.Slow == wire.BackupTarget {
			cutOff = append(cutOff, node.ID)
		} else if node.Slow != "" && !node.DiskStalled && node.Groups > 0 {
			slow = append(slow, fmt.Sprintf("%s of node %d", node.Slow, node.ID))
		}
		if len(node.Behind) > 0 {
			behind = append(behind, node.ID)
		}
		for _, id := range node.Behind {
			shards[id] = true
		}
	}
	if len(slow) > 0 {
		j.find(wire.Wait, about(slow, "The %s is much slower than its peers'.", "%d nodes are much slower than their peers: the %s."),
			"Such a node gives up its shards. Stop no other until it has recovered, or has been drained.")
	}
	if len(cutOff) > 0 {
		j.find(wire.Wait, about(cutOff, "Node %s cannot use the backup target, though others can.", "%d nodes cannot use the backup target, though others can: %s."),
			"Such a node gives up its shards, and its log says why. Check its mount, or its credentials and clock. Stop no other until then.")
	}
	if len(behind) > 0 {
		j.find(wire.Wait, about(behind, "Node %s is behind", "%d nodes are behind (%s)")+", so "+count(len(shards), "shard has", "shards have")+" a replica that is not current.",
			"Imports and re-keys slow down meanwhile. Stop no other node until that has ended.")
	}
}

func (j *judge) target(backups *wire.Backups) {
	if backups.Fails() {
		j.find(wire.Wait, "The backup target has a problem: "+*backups.Problem+".",
			"Floors, policies and re-keys wait for a target that takes no evidence. Mend it first; `lethe backup status` shows more.")
	}
}

func (j *judge) bars() {
	var barred []wire.NodeID
	for _, node := range j.Nodes {
		barred = append(barred, node.Barred...)
	}
	if barred = slices.Compact(slices.Sorted(slices.Values(barred))); len(barred) > 0 {
		j.find(wire.Wait, about(barred, "The `declare-lost` of node %s is unfinished: only some nodes have barred it.", "The `declare-lost` of %d nodes is unfinished: %s."),
			"Stop such a node if it runs, and repeat the command. Stop no other node until then.")
	}
}

// links names each pair once, since a fault in either direction leaves both without answers.
// A bar does too, and is no fault of the network.
func (j *judge) links() {
	var pairs []string
	pairOf := func(a, b wire.NodeID) string { return fmt.Sprintf("%d and %d", min(a, b), max(a, b)) }
	named, holds := map[string]bool{}, map[wire.NodeID]bool{}
	for _, node := range j.Nodes {
		holds[node.ID] = node.Groups > 0
		for _, other := range node.Barred {
			named[pairOf(node.ID, other)] = true
		}
	}
	for _, node := range j.Nodes {
		for _, other := range node.Unreached {
			if pair := pairOf(node.ID, other); holds[node.ID] && holds[other] && !named[pair] {
				pairs, named[pair] = append(pairs, pair), true
			}
		}
	}
	if len(pairs) > 0 {
		j.find(wire.Wait, about(pairs, "Nodes %s get no answers from each other.", "%d pairs of nodes get no answers from each other: %s."),
			"Check the network between them, in both directions. Stop no other node until then.")
	}
}

// certificates stops a release once one has expired, since a process that is restarted with it stays down.
func (j *judge) certificates() {
	const advice = "Run `lethe certs` again, and copy its files over each process's. None needs a restart."
	switch first := j.Certificates; {
	case first == nil:
	case first.SecondsLeft <= 0:
		j.find(wire.Stop, fmt.Sprintf("The certificate of %s has expired, so it can make no new connection.", first.UsedBy), advice)
	case first.SecondsLeft < int64(wire.RenewCertificatesWithin.Seconds()):
		j.find(wire.Go, fmt.Sprintf("The certificate of %s expires soon, at %s.", first.UsedBy, first.Until), advice)
	}
}

func (j *judge) fleet(fleet memory.Fleet) {
	if i := slices.IndexFunc(j.Raises, func(f wire.FloorStatus) bool { return f.Fleet == fleet }); i >= 0 {
		j.raise(&j.Raises[i])
		return
	}
	versions, members, flag := j.versions(fleet), "leases", ""
	if len(versions) == 0 {
		return
	}
	if fleet == memory.StoreFleet {
		members, flag = "nodes", " --fleet store"
	}
	oldest, newest := versions[0], versions[len(versions)-1]
	switch older := slices.Index(versions, newest); {
	case older > 0:
		j.find(wire.Go, fmt.Sprintf("%d of %d %s are at %s version %d; the oldest is at %d.", len(versions)-older, len(versions), members, fleet, newest, oldest),
			"Go on with the roll, in either direction.")
	case newest > *j.Floors.Of(fleet):
		j.find(wire.Go, fmt.Sprintf("All %s are at %s version %d, and the floor is %d.", members, fleet, newest, *j.Floors.Of(fleet)),
			fmt.Sprintf("Once you will not go back: `lethe floor raise %d%s`.", newest, flag))
	}
}

// versions returns the version of each of a fleet's members, in order.
func (j *judge) versions(fleet memory.Fleet) (versions []memory.Version) {
	if fleet == memory.AppFleet {
		for _, lease := range j.Leases {
			versions = append(versions, lease.Versions.App)
		}
	} else {
		for _, node := range j.Nodes {
			if !node.Lost && node.StoreVersion != 0 {
				versions = append(versions, node.StoreVersion)
			}
		}
	}
	slices.Sort(versions)
	return versions
}

func (j *judge) raise(f *wire.FloorStatus) {
	rising := fmt.Sprintf("The %s floor is rising from %d to %d", f.Fleet, f.Floor, f.Target)
	if len(f.Holdouts) == 0 {
		j.find(wire.Wait, rising+".", waitsFor(f.WaitingFor))
		return
	}
	var names []string
	for _, h := range f.Holdouts {
		names = append(names, h.Label())
	}
	advice := "Upgrade or stop each holdout, repeat the raise with `--evict`, or withdraw the raise."
	if f.Evict {
		advice = "Every holdout is evicted, and its lease will lapse."
	}
	j.find(wire.Wait, fmt.Sprintf("%s, held up by %s: %s.", rising, count(len(names), "process", "processes"), some(names)), advice)
}

func (j *judge) migration(m *wire.MigrationStatus) {
	it, needed := fmt.Sprintf("Migration %q", m.Name), m.Version > j.Floors.App
	switch {
	case m.State == wire.Committed || m.State == wire.Counted:
	case m.State == wire.Refused:
		if needed {
			j.find(wire.Stop, fmt.Sprintf("%s, for version %d, was refused: %s.", it, m.Version, count(int(m.Collisions), "row collides", "rows collide")),
				"Erase or rewrite such rows, or change the patterns, and start it again.")
		}
	case m.State == wire.RolledBack:
		if needed {
			j.find(wire.Go, it+" was rolled back.", fmt.Sprintf("Start it again, under a new name, before you roll out a version %d that needs it.", m.Version))
		}
	case m.Gap != nil && m.State != wire.Committing:
		j.find(wire.Stop, fmt.Sprintf("%s cannot be rolled back: shard %d lacks the evidence of an erase.", it, m.Gap.Shard),
			"Both names still work. Find out what damaged that shard, then go forward.")
	case m.Paused:
		j.find(wire.Wait, it+" is paused.", "Resume it with `lethe migrate resume`.")
	case m.State == wire.Moving:
		j.find(wire.Go, it+" is moving rows, and both names work.", fmt.Sprintf("Version %d may run meanwhile.", m.Version))
	case m.State == wire.Moved && needed:
		j.find(wire.Go, it+" has moved its rows.", fmt.Sprintf("Raise the floor to %d and commit it, or roll it back.", m.Version))
	case m.State == wire.Moved:
		j.find(wire.Go, it+" has moved its rows.", "Retire the old names with `lethe migrate commit`.")
	default:
		j.find(wire.Wait, fmt.Sprintf("%s is %s.", it, strings.ReplaceAll(string(m.State), "_", " ")), waitsFor(m.WaitingFor))
	}
}

func waitsFor(reasons []string) string {
	if len(reasons) == 0 {
		return "It goes on by itself."
	}
	return "It waits for " + reasons[0] + "."
}

func count(n int, one, many string) string {
	if n == 1 {
		return "1 " + one
	}
	return fmt.Sprint(n, " ", many)
}

func about[T any](all []T, one, many string) string {
	if len(all) == 1 {
		return fmt.Sprintf(one, some(all))
	}
	return fmt.Sprintf(many, len(all), some(all))
}

// some names the first few of what may be thousands.
func some[T any](all []T) string {
	const most, longest = 3, 80
	var names []string
	for _, one := range all[:min(len(all), most)] {
		name := []rune(fmt.Sprint(one))
		if len(name) > longest {
			name = append(name[:longest], '…')
		}
		names = append(names, string(name))
	}
	if len(all) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), len(all)-most)
	}
	return strings.Join(names, ", ")
}
