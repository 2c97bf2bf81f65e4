package control

import (
	"fmt"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// A migration takes the shards through these phases:
//
//	Check ──> Move ──> Commit
//	  │       │  ^
//	  │       v  │ a gap
//	  │       Audit ──> Restore
//	  └─> Abandon, after a collision, a dry run or an early rollback
type migration struct {
	Order     wire.MigrationOrder `json:"order"`
	StartedAt memory.Time         `json:"started_at"`
	Inherited bool                `json:"inherited,omitzero"` // by a restore, from store floor 6
	// Active is set once every shard answers to both names.
	Active bool `json:"active"`
	// Goal is the state that it heads for, or empty until one is decided.
	Goal     wire.MigrationState `json:"goal"`
	Evict    bool                `json:"evict"` // by the rollback
	Finished bool                `json:"finished"`

	Counts    wire.Counts             `json:"counts"` // final; until then they are in the shards' reports
	Collision *wire.Collision         `json:"collision"`
	Gap       *gap                    `json:"gap"`
	AuditedAt map[wire.GroupID]uint64 `json:"audited_at"`
	Report    *wire.RollbackReport    `json:"report"`
}

// A gap is why the last rollback was refused.
type gap struct {
	wire.Gap
	// Rollback calls get the refusal up to this tick, and try again after it. It
	// is zero until one has been told.
	RefusedUntil wire.Tick `json:"refused_until"`
}

// latest returns the last migration that was started, or nil.
func (m *Machine) latest() *migration {
	if len(m.migrations) == 0 {
		return nil
	}
	return m.migrations[len(m.migrations)-1]
}

func (g *migration) rollingBack() bool { return g != nil && g.Goal == wire.RolledBack && !g.Finished }

// awaitsLeases reports whether a rollback has yet to begin its audit.
func (g *migration) awaitsLeases() bool { return g.rollingBack() && g.Order.Phase == wire.Move }

func (g *migration) usesNewNames(v memory.Versions) bool { return v.App >= g.Order.Version }

func (g *migration) evicts(v memory.Versions) bool {
	return g.awaitsLeases() && g.Evict && g.usesNewNames(v)
}

func (g *migration) began(s *wire.ShardReport) bool { return s.Migration.Step == g.Order.Step }

func (g *migration) done(s *wire.ShardReport) bool { return g.began(s) && s.Migration.Done }

func (m *Machine) advanceMigration() {
	for g := m.latest(); g != nil && !g.Finished && m.step(g); {
		m.saveMigration(g)
	}
}

// step takes the migration one step on, and reports whether it could.
func (m *Machine) step(g *migration) bool {
	done := floor.Everywhere(m.shards, g.done)
	switch g.Order.Phase {
	case wire.Check:
		return m.stepCheck(g, done)
	case wire.Move:
		return m.stepMove(g, done)
	case wire.Audit:
		return m.stepAudit(g, done)
	default:
		if done {
			m.finish(g)
		}
		return done
	}
}

func (m *Machine) stepCheck(g *migration, done bool) bool {
	collision := finding(m.shards, g, func(p *wire.Progress) *wire.Collision { return p.Collision })
	switch {
	case g.Goal == wire.RolledBack:
		m.abandon(g, wire.RolledBack)
	case collision != nil && (done || !g.Order.DryRun): // only a dry run counts them all
		g.Collision = collision
		m.abandon(g, wire.Refused)
	case !done:
		return false
	case g.Order.DryRun:
		m.abandon(g, wire.Counted)
	default:
		g.order(wire.Move)
		if renamesOwners(g) {
			m.changeMap(func(next *wire.Map) {
				next.OwnerRenames = append(next.OwnerRenames, wire.Rename{Migration: g.Order.Migration, State: wire.BothNames})
				next.RenamedBy = 0 // see dateRenames
			})
		}
	}
	return true
}

// dateRenames lets a client that has just started know that no id from before them is remembered.
func (m *Machine) dateRenames() {
	if len(m.cluster.OwnerRenames) > 0 && m.cluster.RenamedBy == 0 && m.floors.Store.Fence() >= memory.PlainVersion {
		m.changeMap(func(next *wire.Map) { next.RenamedBy = m.time })
	}
}

func (m *Machine) stepMove(g *migration, done bool) bool {
	switch {
	case !g.Active:
		g.Active = floor.Everywhere(m.shards, g.began) || m.yieldToCollision(g)
		return g.Active
	case g.Goal == wire.Committed && done && m.floors.App.Version >= g.Order.Version:
		g.order(wire.Commit)
	case g.Goal == wire.RolledBack && (g.Order.Collided || !m.leases.AnyFrom(g.Order.Version)): // the former has promised nobody the new names
		g.order(wire.Audit)
	default:
		return false
	}
	return true
}

// yieldToCollision is for a repair, which can bring back a row that the check has never met. Other shards may have moved theirs.
func (m *Machine) yieldToCollision(g *migration) (rollsBack bool) {
	for i := range m.shards {
		found := &m.shards[i].Migration
		if found.Seq == g.Order.Seq && found.Done && found.Collision != nil && m.floors.Store.Version >= memory.LateCollisions {
			g.Collision, g.Goal, g.Order.Collided, g.Order.Paused = found.Collision, wire.RolledBack, true, false
			return true
		}
	}
	return false
}

// stepAudit restores nothing until every shard has shown its evidence, so that
// a refusal leaves the migration whole.
func (m *Machine) stepAudit(g *migration, done bool) bool {
	found := finding(m.shards, g, func(p *wire.Progress) *wire.Gap { return p.Gap })
	switch {
	case found != nil:
		g.Gap, g.Goal, g.Evict = &gap{Gap: *found}, "", false
		g.order(wire.Move)
	case done:
		g.AuditedAt = map[wire.GroupID]uint64{}
		for _, shard := range m.shards {
			g.AuditedAt[shard.Shard] = shard.Index
		}
		g.order(wire.Restore)
	default:
		return false
	}
	return true
}

// finding returns the first thing that a shard found in the current step, or nil.
func finding[T any](shards []wire.ShardReport, g *migration, of func(*wire.Progress) *T) *T {
	for i := range shards {
		if found := of(&shards[i].Migration); found != nil && g.began(&shards[i]) {
			return found
		}
	}
	return nil
}

func (g *migration) order(phase wire.Phase) { g.Order.Phase, g.Order.Step = phase, g.Order.Step+1 }

func (m *Machine) abandon(g *migration, goal wire.MigrationState) {
	g.Goal, g.Counts, g.Order.Paused = goal, m.counts(g), false
	g.order(wire.Abandon)
}

func (m *Machine) finish(g *migration) {
	g.Counts, g.Finished = m.counts(g), true
	names := wire.NewNames
	if g.Order.Phase == wire.Restore {
		g.Report, g.AuditedAt, names = m.rollbackReport(g), nil, wire.OldNames
	}
	if g.Active && renamesOwners(g) {
		m.changeMap(func(next *wire.Map) { next.OwnerRenames[len(next.OwnerRenames)-1].State = names })
	}
}

func renamesOwners(g *migration) bool {
	mapping, err := rekey.Compile(g.Order.Migration)
	return err == nil && mapping.RenamesOwners()
}

func (m *Machine) saveMigration(g *migration) { m.save(layout.ControlMigrations.Key(g.Order.Seq), g) }

// counts sums what the shards have reported.
func (m *Machine) counts(g *migration) (sum wire.Counts) {
	if g.Finished || g.Order.Phase == wire.Abandon {
		return g.Counts
	}
	for i := range m.shards {
		if progress := &m.shards[i].Migration; progress.Seq == g.Order.Seq {
			add(&sum, progress.Counts)
		}
	}
	return sum
}

func add(sum *wire.Counts, c wire.Counts) {
	sum.ToMove += c.ToMove
	sum.Collisions += c.Collisions
	sum.Moved += c.Moved
	sum.Restored += c.Restored
	sum.MappedBack += c.MappedBack
	sum.LeftOutErased += c.LeftOutErased
	sum.LeftOutExpired += c.LeftOutExpired
	sum.EpochsAudited += c.EpochsAudited
}

// state names only what holds in every shard: past Preparing on the way forward
// both names work, and after a final state the next migration can start.
func (m *Machine) state(g *migration) wire.MigrationState {
	switch {
	case g.Finished:
		return g.Goal
	case g.Goal == wire.RolledBack:
		return wire.RollingBack
	case !g.Active:
		return wire.Preparing
	case g.Goal == wire.Committed:
		return wire.Committing
	case floor.Everywhere(m.shards, g.done):
		return wire.Moved
	}
	return wire.Moving
}

// refusal says why the migration, or its last rollback, was refused.
func (g *migration) refusal() *string {
	switch {
	case g.Order.Collided && g.Gap == nil:
		return new(fmt.Sprintf("a repair has brought back a row that collides: %s. So the migration is rolled back. Erase or rewrite such rows, and start it again under a new name",
			g.Collision.Reason))
	case g.Collision != nil && !g.Order.Collided:
		return new(fmt.Sprintf("a row collides: %s. Nothing has moved. Erase or rewrite such rows, or change the patterns, and start again; a dry run counts them all",
			g.Collision.Reason))
	case g.Gap != nil:
		return new(fmt.Sprintf("shard %d has a gap in its erase evidence, at epoch %d of the owner at %s, so a restored row could be one that was erased. "+
			"Nothing was restored, and both names still work. Commit the migration, or bring the evidence back and roll back again",
			g.Gap.Shard, g.Gap.Epoch, g.Gap.Place))
	}
	return nil
}
