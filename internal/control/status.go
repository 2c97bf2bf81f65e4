package control

import (
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// maxLines is how many leases or shards a waiting_for list names one by one.
const maxLines = 10

func (m *Machine) status() *wire.Status {
	s := &wire.Status{
		Floors:     memory.Versions{App: m.floors.App.Version, Store: m.floors.Store.Version},
		Raises:     []wire.FloorStatus{},
		Leases:     m.holders(func(memory.Versions) bool { return true }),
		Migrations: []wire.MigrationStatus{},
		Policies:   []wire.PolicyStatus{},
		Deleting:   m.deleting(),
		LeaderZone: m.cluster.LeaderZone,
		ProofKeys:  m.signing.Public,
	}
	for _, fleet := range memory.Fleets {
		if f := m.floors.Of(fleet); f.Raise != nil {
			s.Raises = append(s.Raises, *m.floorStatus(f))
		}
	}
	holdings := m.holdings()
	for _, member := range m.cluster.Members {
		s.Nodes = append(s.Nodes, m.nodeStatus(&member, holdings))
	}
	for i, shard := range m.cluster.Shards {
		fences, movingTo := m.shards[i].Fences, []wire.NodeID{}
		if shard.Move != nil {
			movingTo = shard.Move.Voters
		}
		s.Shards = append(s.Shards, wire.ShardStatus{
			ID: shard.ID, Range: shard.Range, Replicas: shard.Replicas, MovingTo: movingTo,
			Fences:     memory.Versions{App: fences.App.Version, Store: fences.Store.Version},
			Converting: fences.Store.Version >= memory.StrictVersion && !m.shards[i].Converted,
		})
		if since := m.shards[i].Unpurged; since != 0 {
			s.Shards[i].UnpurgedSince = &since
		}
	}
	for _, g := range m.migrations {
		s.Migrations = append(s.Migrations, *m.migrationStatus(g))
	}
	dropOldReports(s.Migrations)
	for _, p := range slices.Concat(m.policies.Ordered.Active, m.policies.Waiting) {
		status := m.policyStatus(p, wire.PolicyActive)
		if b := m.policies.Ordered.BindingOf(p.Namespace); b != nil {
			status.InDoubt = b.InDoubt()
		}
		s.Policies = append(s.Policies, *status)
	}
	return s
}

// maxReportLines bounds the shards in the rollbacks' reports of one status.
const maxReportLines = 20_000

// dropOldReports keeps a status within a frame. A migration's own always has its report.
func dropOldReports(migrations []wire.MigrationStatus) {
	lines := 0
	for i, g := range slices.Backward(migrations) {
		if g.Report != nil {
			if lines += len(g.Report.Shards); lines > maxReportLines {
				migrations[i].Report = nil
			}
		}
	}
}

func (m *Machine) migrationStatus(g *migration) *wire.MigrationStatus {
	status := &wire.MigrationStatus{
		Migration: rekey.Redact(g.Order.Migration), State: m.state(g), DryRun: g.Order.DryRun, StartedAt: g.StartedAt,
		Paused: g.Order.Paused, RowsPerSecond: g.Order.RowsPerSecond, Inherited: g.Inherited,
		Counts: m.counts(g), WaitingFor: []string{}, Refusal: g.refusal(), Collision: g.Collision, Report: g.Report,
	}
	if g.Gap != nil {
		status.Gap = new(g.Gap.Gap)
	}
	if !g.Finished {
		status.WaitingFor = append(status.WaitingFor, m.migrationWaits(g)...)
	}
	return status
}

// chores says what each phase asks of a shard.
var chores = map[wire.Phase]string{
	wire.Check:   "look for collisions",
	wire.Abandon: "drop the migration",
	wire.Move:    "move its rows",
	wire.Commit:  "retire the old names",
	wire.Audit:   "show its erase evidence",
	wire.Restore: "restore its rows",
}

func (m *Machine) migrationWaits(g *migration) (lines []string) {
	if g.awaitsLeases() {
		lines = waitForLeases(m.holders(g.usesNewNames), memory.AppFleet, "stop or downgrade it, or roll back with evict")
		if !g.Active {
			lines = append(lines, m.waitForShards(g.began, "log the migration")...)
		}
		return lines
	}
	if g.Goal == wire.Committed && m.floors.App.Version < g.Order.Version {
		lines = append(lines, m.waitForFloor(g.Order.Version))
	}
	if g.Order.Paused {
		return append(lines, "the migration to be resumed; it is paused")
	}
	return append(lines, m.waitForShards(g.done, chores[g.Order.Phase])...)
}

func (m *Machine) waitForFloor(version memory.Version) string {
	line := fmt.Sprintf("the app floor to rise from %d to %d; ", m.floors.App.Version, version)
	if m.floors.App.Target() >= version {
		return line + "the raise is under way, and the floor's status shows what holds it up"
	}
	return line + "raise it once every process runs that version"
}

func waitForLeases(holders []wire.Holder, fleet memory.Fleet, advice string) []string {
	return firstLines(holders, "leases", func(h wire.Holder) string {
		who := fmt.Sprintf("lease %d of %q at %s version %d", h.Lease, h.Process, fleet, *h.Versions.Of(fleet))
		if len(h.Callers) > 0 {
			who += ", used by " + strings.Join(h.Callers, ", ")
		}
		if h.IsEvicted {
			return fmt.Sprintf("%s: evicted; wait %.2f s for it to lapse", who, h.LapsesIn)
		}
		return fmt.Sprintf("%s: lapses in %.2f s unless renewed; %s", who, h.LapsesIn, advice)
	})
}

func (m *Machine) waitForShards(there func(*wire.ShardReport) bool, chore string) []string {
	var behind []wire.Shard
	for i := range m.shards {
		// A shard that has split answers for its child until that has reported.
		if !there(&m.shards[i]) || m.shards[i].Range != m.cluster.Shards[i].Range {
			behind = append(behind, m.cluster.Shards[i])
		}
	}
	return firstLines(behind, "shards", func(s wire.Shard) string {
		if m.backups.Silence != "" { // a shard reports a step only once the target has its evidence
			return fmt.Sprintf("shard %d to %s, which needs most of nodes %v, and may need the backup target: %s", s.ID, chore, s.Replicas, m.backups.Silence)
		}
		return fmt.Sprintf("shard %d to %s; if it stalls, check that most of nodes %v are up", s.ID, chore, s.Replicas)
	})
}

func firstLines[T any](all []T, plural string, line func(T) string) []string {
	lines := []string{}
	for _, one := range all[:min(len(all), maxLines)] {
		lines = append(lines, line(one))
	}
	if len(all) > maxLines {
		lines = append(lines, fmt.Sprintf("%d more %s", len(all)-maxLines, plural))
	}
	return lines
}
