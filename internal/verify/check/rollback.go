package check

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// checkRollback judges the reply that first says a migration was rolled back.
func (j *judge) checkRollback(m *migration, status *wire.MigrationStatus, step *Step) {
	if !m.wasActive {
		return
	}
	asked, report := j.firstAsked(wire.RollBackMigration, m.Name), status.Report
	var problem string
	switch {
	case j.floors.fenced(m.Version) < asked:
		problem = "a fence at its version had begun"
	case slices.ContainsFunc(j.Faults, func(f Fault) bool { return f.Kind == EvidenceRemoved && f.Start < asked && step.End < f.End }):
		problem = "the evidence of an erase was missing"
	case report == nil:
		return
	case report.AppFence >= m.Version:
		problem = "its report shows a fence at its version"
	case !tiles(report.Shards, func(s wire.ShardRollback) wire.Range { return s.Range }):
		problem = "its report does not cover the hash space"
	default:
		return
	}
	j.violate(step.End, []Promise{ProvenRollback}, "migration %q was rolled back, though %s", m.Name, problem).cite(step)
}

// checkRefusal demands a cause for a refused rollback.
func (j *judge) checkRefusal(m *migration, step *Step) {
	if step.Reply.Err == nil || step.Reply.Err.Code != memory.RollbackRefused {
		return
	}
	noEvidence := slices.ContainsFunc(j.Faults, func(f Fault) bool {
		return f.Kind == EvidenceRemoved && f.Start <= step.End && f.End >= m.began.earliest
	})
	if noEvidence || min(j.firstAsked(wire.CommitMigration, m.Name), j.floors.asked(m.Version)) <= step.End {
		j.test(ProvenRollback, RollbackRefused)
		return
	}
	j.violate(step.End, []Promise{Available}, "the rollback of %q was refused without cause", m.Name).cite(step)
}

// rollbackOver returns the first rollback that can have touched a write's row, or nil.
func (o *owner) rollbackOver(w *write) *migration {
	for i, m := range o.active {
		if m.outcome == wire.RolledBack && m.ended.latest >= w.start && len(o.namesOf(w.record, openEra(i)).live) > 1 {
			return m
		}
	}
	return nil
}

// blame adds P5 to the promises that a wrong answer about a write breaks, if a
// rollback came between the two.
func (o *owner) blame(w *write, call *Call, promises ...Promise) []Promise {
	if m := o.rollbackOver(w); m != nil && m.ended.earliest <= call.End {
		return append(promises, ProvenRollback)
	}
	return promises
}
