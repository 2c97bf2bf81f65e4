package control

import (
	"errors"
	"fmt"

	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/wire"
)

func (m *Machine) rollbackReport(g *migration) *wire.RollbackReport {
	report := &wire.RollbackReport{
		Migration: g.Order.Name, Version: g.Order.Version, AppFence: m.floors.App.Fence(), FinishedAt: m.time, Totals: g.Counts,
	}
	for _, s := range m.shards {
		report.Shards = append(report.Shards, wire.ShardRollback{
			Shard: s.Shard, Range: s.Range, AuditedAt: g.AuditedAt[s.Shard], RestoredAt: s.Index, Counts: s.Migration.Counts,
		})
	}
	return report
}

// VerifyRollback checks a report without the cluster: no fence had made the
// migration forward-only, and all over the hash space the evidence was audited
// before rows were restored. It shows that the report is sound, not who wrote it.
func VerifyRollback(r *wire.RollbackReport) error {
	if r == nil {
		return errors.New("there is no report: a migration has one only once it has been active and is rolled back")
	}
	if r.AppFence < 1 || r.AppFence >= r.Version {
		return fmt.Errorf("a migration of version %d cannot be rolled back under an app fence of %d", r.Version, r.AppFence)
	}
	var sum wire.Counts
	var ranges []wire.Range
	seen := map[wire.GroupID]bool{}
	for _, s := range r.Shards {
		switch {
		case seen[s.Shard]:
			return fmt.Errorf("shard %d is listed twice", s.Shard)
		case s.AuditedAt == 0 || s.AuditedAt >= s.RestoredAt:
			return fmt.Errorf("shard %d shows no audit before its restore: entries %d and %d", s.Shard, s.AuditedAt, s.RestoredAt)
		case s.MappedBack > s.Restored:
			return fmt.Errorf("shard %d mapped back %d rows, but restored only %d", s.Shard, s.MappedBack, s.Restored)
		case s.Collisions > 0:
			return fmt.Errorf("shard %d found collisions, so the migration cannot have run", s.Shard)
		}
		seen[s.Shard], ranges = true, append(ranges, s.Range)
		add(&sum, s.Counts)
	}
	if err := floor.Cover(ranges); err != nil {
		return err
	}
	if sum != r.Totals {
		return fmt.Errorf("the totals are %+v, but the shards add up to %+v", r.Totals, sum)
	}
	return nil
}
