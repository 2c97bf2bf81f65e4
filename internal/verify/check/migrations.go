package check

import (
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// A moment is when something happened, as well as the history can tell.
type moment struct{ earliest, latest Time }

// A migration is one re-key, as the admin steps show it.
type migration struct {
	wire.Migration
	from, to pattern

	began     moment              // both names came into use, or it was given up
	ended     moment              // one of them was retired
	outcome   wire.MigrationState // the last that was seen
	wasActive bool
	evicting  Time // when a rollback was first told to evict
}

// readMigrations returns every migration that was started, in order.
func (j *judge) readMigrations() (all []*migration) {
	byName := map[string]*migration{}
	for _, step := range j.steps {
		for _, status := range migrationsIn(&step.Reply) {
			m := byName[status.Name]
			if m == nil || m.outcome == wire.Refused && status.State != wire.Refused && step.Start > m.began.latest {
				status.Migration = j.asStarted(status.Migration, step)
				m = &migration{
					Migration: status.Migration, from: newPattern(status.From, status.From), to: newPattern(status.To, status.From),
					began: moment{j.firstAsked(wire.StartMigration, status.Name), Never}, ended: moment{Never, Never}, evicting: Never,
				}
				byName[status.Name], all = m, append(all, m)
			}
			j.observeMigration(m, &status, step)
		}
	}
	for _, m := range all {
		j.settle(m)
	}
	return all
}

// asStarted puts back the owner that a status does not show, from the operator's call.
func (j *judge) asStarted(shown wire.Migration, in *Step) wire.Migration {
	if shown.From.Owner == nil || *shown.From.Owner != "{one owner}" {
		return shown
	}
	for _, step := range j.steps {
		if given := step.Call.Migration; given != nil && given.Name == shown.Name && step.Start <= in.End {
			shown = *given
		}
	}
	return shown
}

func migrationsIn(reply *wire.Reply) (statuses []wire.MigrationStatus) {
	if reply.Migration != nil {
		statuses = append(statuses, *reply.Migration)
	}
	if reply.Status != nil {
		statuses = append(statuses, reply.Status.Migrations...)
	}
	return slices.DeleteFunc(statuses, func(s wire.MigrationStatus) bool { return s.DryRun })
}

// firstAsked returns the start of the first call on a migration that may have taken effect.
func (j *judge) firstAsked(verb wire.Verb, name string) Time {
	first := Never
	for _, step := range j.steps {
		call := &step.Call
		if call.Verb == verb && !call.DryRun && (call.Name == name || call.Migration != nil && call.Migration.Name == name) {
			first = min(first, step.Start)
		}
	}
	return first
}

func (j *judge) observeMigration(m *migration, status *wire.MigrationStatus, step *Step) {
	state := status.State
	if m.outcome == wire.Refused {
		return
	}
	if m.ended.latest != Never {
		if state != m.outcome && (step.Start > m.ended.latest || state == wire.Committed || state == wire.RolledBack) {
			j.violate(step.End, []Promise{ProvenRollback}, "migration %q is %s after it was %s", m.Name, state, m.outcome).cite(step)
		}
		return
	}
	m.outcome = state
	switch state {
	case wire.Moving, wire.Moved, wire.Committed:
		m.wasActive = true
	case wire.RolledBack:
		m.wasActive = m.wasActive || status.Report != nil && len(status.Report.Shards) > 0
		j.checkRollback(m, status, step)
	case wire.Refused:
	default:
		return
	}
	m.began.latest = min(m.began.latest, step.End)
	if state == wire.Committed || state == wire.RolledBack {
		m.ended.latest = step.End
	}
}

// settle works out how a migration ended, or may be ending.
func (j *judge) settle(m *migration) {
	commit := max(j.firstAsked(wire.CommitMigration, m.Name), j.floors.asked(m.Version))
	rollback := j.firstAsked(wire.RollBackMigration, m.Name)
	switch {
	case m.outcome == wire.Refused:
		return
	case m.outcome == wire.Committed || m.outcome == wire.Committing ||
		m.outcome != wire.RolledBack && m.outcome != wire.RollingBack && commit < rollback:
		m.outcome, m.ended.earliest = wire.Committed, commit
	default:
		m.outcome, m.ended.earliest = wire.RolledBack, rollback
	}
	if m.ended.earliest > m.ended.latest {
		j.violate(m.ended.latest, []Promise{ProvenRollback},
			"migration %q was %s before that was asked for, or committed below its floor", m.Name, m.outcome)
		m.ended.earliest = m.began.earliest
	}
	for _, step := range j.steps {
		if step.Call.Verb == wire.RollBackMigration && step.Call.Name == m.Name {
			j.checkRefusal(m, step)
			if step.Call.Evict {
				m.evicting = min(m.evicting, step.Start)
			}
		}
	}
}

// mayBeActive reports whether both names were, or may yet be, in use.
func (m *migration) mayBeActive() bool { return m.wasActive || m.began.latest == Never }
