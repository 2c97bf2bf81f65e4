package metrics

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// mostVersions bounds a label that callers choose.
const mostVersions = 8

var (
	releaseSignal  = newGauge("lethe_cluster_release", "1 for the answer to whether the release can go on.", "signal")
	nodes          = newGauge("lethe_cluster_nodes", "Storage nodes. One that is down and holds nothing is retired.", "state")
	shards         = newGauge("lethe_cluster_shards", "Shards.", "state")
	exposed        = newGauge("lethe_cluster_exposed_shards", "Shards with a replica that is down, stalled or behind. One more fault would stop them.")
	purgeLag       = newGauge("lethe_cluster_purge_lag_seconds", "No erase whose bytes may still be on a disk is older than this.")
	converting     = newGauge("lethe_cluster_converting_shards", "Shards that are still rewriting what an earlier store version wrote.")
	leases         = newGauge("lethe_cluster_leases", `Leases, by app version. Those beyond the oldest eight versions are "newer".`, "version")
	floor          = newGauge("lethe_cluster_floor", "The fleet's floor.", "fleet")
	floorTarget    = newGauge("lethe_cluster_floor_target", "What the floor is rising to, or else the floor.", "fleet")
	holdouts       = newGauge("lethe_cluster_holdouts", "Processes that hold up a raise of the floor.", "fleet")
	migrationRows  = newGauge("lethe_cluster_migration_rows", "The latest migration's rows.", "stage")
	backupAge      = newGauge("lethe_cluster_backup_age_seconds", "Time since the start of the latest complete backup, or else of the first try.")
	backupInterval = newGauge("lethe_cluster_backup_interval_seconds", "How often a backup is due.")
	backupFailing  = newGauge("lethe_cluster_backup_failing", "1 if the backup target is away, or has any other problem.")
)

func (s scrape) cluster(status *wire.Status, present memory.Time) {
	for _, signal := range wire.Signals {
		s.set(releaseSignal, oneIf(signal == status.Release.Signal), string(signal))
	}
	s.setAll(nodes, nodeStates(status.Nodes))
	s.setAll(shards, shardStates(status.Shards))
	s.setAll(leases, leaseVersions(status.Leases))

	oldest, unconverted, lacking := present, 0.0, 0.0
	for _, shard := range status.Shards {
		lacking += oneIf(len(shard.NotCurrent) > 0)
		unconverted += oneIf(shard.Converting)
		if shard.UnpurgedSince != nil {
			oldest = min(oldest, *shard.UnpurgedSince)
		}
	}
	s.set(purgeLag, present.Sub(oldest).Seconds())
	s.set(exposed, lacking)
	s.set(converting, unconverted)

	for _, fleet := range memory.Fleets {
		raise := wire.FloorStatus{Target: *status.Floors.Of(fleet)}
		if i := slices.IndexFunc(status.Raises, func(f wire.FloorStatus) bool { return f.Fleet == fleet }); i >= 0 {
			raise = status.Raises[i]
		}
		s.set(floor, float64(*status.Floors.Of(fleet)), string(fleet))
		s.set(floorTarget, float64(raise.Target), string(fleet))
		s.set(holdouts, float64(len(raise.Holdouts)), string(fleet))
	}
	if len(status.Migrations) > 0 {
		m := &status.Migrations[len(status.Migrations)-1]
		s.setAll(migrationRows, map[string]uint64{"to_move": m.ToMove, "moved": m.Moved, "restored": m.Restored, "collisions": m.Collisions})
	}
}

func (s scrape) backups(backups *wire.Backups, present memory.Time) {
	if backups.Target != nil {
		s.set(backupFailing, oneIf(backups.Fails()))
	}
	if backups.State != wire.TargetActive || len(backups.Kept) == 0 {
		return
	}
	latest := cmp.Or(backups.FirstTry, backups.Kept[0].Time)
	for _, backup := range backups.Kept {
		if backup.Complete {
			latest = backup.Time
		}
	}
	s.set(backupAge, present.Sub(latest).Seconds())
	s.set(backupInterval, backups.Target.Every().Seconds())
}

func (s scrape) setAll(g gauge, counts map[string]uint64) {
	for label, count := range counts {
		s.set(g, float64(count), label)
	}
}

func nodeStates(all []wire.NodeStatus) map[string]uint64 {
	counts := map[string]uint64{"up": 0, "down": 0, "retired": 0}
	for _, n := range all {
		switch {
		case n.Up:
			counts["up"]++
		case n.Groups > 0:
			counts["down"]++
		default:
			counts["retired"]++
		}
	}
	return counts
}

func shardStates(all []wire.ShardStatus) map[string]uint64 {
	counts := map[string]uint64{"settled": 0, "moving": 0, "leaderless": 0}
	for _, shard := range all {
		switch {
		case shard.Leader == 0:
			counts["leaderless"]++
		case len(shard.MovingTo) > 0:
			counts["moving"]++
		default:
			counts["settled"]++
		}
	}
	return counts
}

func leaseVersions(all []wire.Holder) map[string]uint64 {
	byVersion, counts := map[memory.Version]uint64{}, map[string]uint64{}
	for _, lease := range all {
		byVersion[lease.Versions.App]++
	}
	for i, version := range slices.Sorted(maps.Keys(byVersion)) {
		label := "newer"
		if i < mostVersions {
			label = fmt.Sprint(version)
		}
		counts[label] += byVersion[version]
	}
	return counts
}
