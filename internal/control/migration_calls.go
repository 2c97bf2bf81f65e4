package control

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// refusalTicks is how long a refused rollback stays refused after a caller has
// been told. Callers poll by repeating the call, and replies get lost, so the
// very next call cannot be taken for a wish to try again.
const refusalTicks = 20

func (m *Machine) start(call *wire.Call) wire.Reply {
	spec, last, at := m.sealed(*call.Migration), m.latest(), m.find(call.Migration.Name)
	if at >= 0 && !m.migrations[at].leftNoTrace() {
		switch g := m.migrations[at]; {
		case !sameMigration(spec, g.Order.Migration):
			return refuse(memory.Errorf(memory.Conflict, "migration %q exists with another version or other patterns; choose a new name", spec.Name))
		case call.DryRun || !g.Order.DryRun:
			return wire.Reply{Migration: m.migrationStatus(g)}
		}
	}
	if last != nil && !last.Finished {
		return refuse(m.errOneAtATime(last))
	}
	if m.strict() && !rekey.Sealed(spec) { // which Admit has checked, with the names at hand
		if err := m.checkReuse(spec); err != nil {
			return refuse(err)
		}
	}

	g := &migration{Order: wire.MigrationOrder{Migration: spec, Seq: 1, Step: 1, Phase: wire.Check, DryRun: call.DryRun, Vetted: m.mended()}, StartedAt: m.time}
	g.Order.KeepsClosings = m.floors.Store.Version >= memory.ClosedNames
	if last != nil {
		g.Order.Seq, g.Order.Step = last.Order.Seq+1, last.Order.Step+1
	}
	if call.RowsPerSecond != nil {
		g.Order.RowsPerSecond = *call.RowsPerSecond
	}
	if at >= 0 {
		m.batch.Delete(layout.ControlMigrations.Key(m.migrations[at].Order.Seq))
		m.migrations = slices.Delete(m.migrations, at, at+1)
	}
	m.migrations = append(m.migrations, g)
	m.saveMigration(g)
	if !call.DryRun {
		m.carryTemplates(spec)
	}
	return wire.Reply{Migration: m.migrationStatus(g)}
}

func sameMigration(a, b wire.Migration) bool { return bytes.Equal(wire.JSON(a), wire.JSON(b)) }

func (m *Machine) errOneAtATime(open *migration) *memory.Error {
	way := "wait for it to end"
	if open.Goal == "" && !open.Order.DryRun {
		way = "commit it or roll it back first"
	}
	return memory.Errorf(memory.Conflict, "migration %q is %s, and one is open at a time; %s", open.Order.Name, m.state(open), way)
}

// leftNoTrace reports whether the migration's name is free again.
func (g *migration) leftNoTrace() bool {
	return g.Finished && (g.Order.DryRun || g.Goal == wire.Refused)
}

func (m *Machine) find(name string) int {
	return slices.IndexFunc(m.migrations, func(g *migration) bool { return g.Order.Name == name })
}

// onMigration makes a change, if one is given, and reports on the migration.
func (m *Machine) onMigration(call *wire.Call, change func(*migration, *wire.Call) *memory.Error) wire.Reply {
	at := m.find(call.Name)
	if at < 0 {
		return refuse(memory.Errorf(memory.NotFound, "there is no migration %q; the cluster's status lists them", call.Name))
	}
	g := m.migrations[at]
	if change != nil {
		err := change(g, call)
		m.saveMigration(g)
		if err != nil {
			return refuse(err)
		}
		m.advance()
	}
	return wire.Reply{Migration: m.migrationStatus(g)}
}

func (m *Machine) pace(g *migration, call *wire.Call) *memory.Error {
	if g.Finished {
		return memory.Errorf(memory.Conflict, "migration %q is %s, so there is nothing left to pace", call.Name, g.Goal)
	}
	if call.Paused != nil {
		g.Order.Paused = *call.Paused
	}
	if call.RowsPerSecond != nil {
		g.Order.RowsPerSecond = *call.RowsPerSecond
	}
	return nil
}

// commit and rollBack set the same Goal, so whichever comes first shuts the other out.
func (m *Machine) commit(g *migration, call *wire.Call) *memory.Error {
	switch {
	case g.Order.DryRun:
		return memory.Errorf(memory.Conflict, "migration %q is a dry run; start it for real first", call.Name)
	case g.Goal == wire.Refused:
		return memory.Errorf(memory.Conflict, "migration %q was refused: %s", call.Name, *g.refusal())
	case g.Goal == wire.RolledBack:
		return memory.Errorf(memory.Conflict, "migration %q is %s; to get its layout, start it again under a new name", call.Name, m.state(g))
	}
	g.Goal = wire.Committed
	return nil
}

func (m *Machine) rollBack(g *migration, call *wire.Call) *memory.Error {
	const goForward = "commit it, then start another migration, to names that can be told from the current ones"
	refused := func(format string, args ...any) *memory.Error {
		return memory.Errorf(memory.RollbackRefused, "migration %q cannot be rolled back: %s", call.Name, fmt.Sprintf(format, args...))
	}
	switch fence := m.floors.App.Fence(); {
	case g.Goal == wire.RolledBack:
	case g.Goal == wire.Committed:
		return refused("its commit has been asked for; %s", goForward)
	case g.Goal != "":
		return refused("it moved nothing, so there is nothing to undo")
	case fence >= g.Order.Version && !g.Order.DryRun:
		return refused("the app fleet is fenced at version %d, so no process that needs the old names can run; %s", fence, goForward)
	case g.Gap != nil && (g.Gap.RefusedUntil == 0 || m.leases.Now <= g.Gap.RefusedUntil):
		if g.Gap.RefusedUntil == 0 {
			g.Gap.RefusedUntil = m.leases.Now + refusalTicks
		}
		return refused("%s, %v from now or later", *g.refusal(), refusalTicks*wire.TickPeriod)
	default:
		g.Goal, g.Gap, g.Order.Paused = wire.RolledBack, nil, false
	}
	g.Evict = g.Evict || call.Evict
	return nil
}
