package control_test

import (
	"math"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/wire"
)

var commit, rollBack = named(wire.CommitMigration, "m"), named(wire.RollBackMigration, "m")

func moved(t *testing.T) *cluster {
	c := newCluster(t)
	c.ok(start("m", 2))
	c.settle()
	c.wantMigration(wire.Moved, "")
	return c
}

func TestMigrationPreparesUntilBothNamesWorkEverywhere(t *testing.T) {
	c := newCluster(t)
	c.ok(start("m", 2))
	c.settle(0, 1)
	want(t, "owner renames during the check", len(c.View().Map.OwnerRenames), 0)
	c.report(c.follow(2, true))
	want(t, "the owner rename", c.View().Map.OwnerRenames[0].State, wire.BothNames)
	c.settle(0, 1)
	c.wantMigration(wire.Preparing, "shard 3")
	c.report(c.follow(2, false))
	c.ok(wire.Call{Verb: wire.PaceMigration, Name: "m", Paused: new(true)})
	c.wantMigration(wire.Moving, "paused")
	want(t, "the pause in the orders", c.View().Orders.Migration.Paused, true)

	want(t, "a repeat", c.ok(start("m", 2)).Migration.State, wire.Moving)
	c.refused(start("m", 3), memory.Conflict, "new name")
	c.refused(start("other", 3), memory.Conflict, "commit it or roll it back")
	c.refused(named(wire.GetMigration, "other"), memory.NotFound, "status")
}

func TestCommitWaitsForTheFloorAndShutsOutRollback(t *testing.T) {
	c := moved(t)
	c.ok(commit)
	c.settle()
	c.wantMigration(wire.Committing, "floor to rise from 1 to 2")
	c.refused(rollBack, memory.RollbackRefused, "commit")
	c.ok(raise(app, 2, false))
	want(t, "the phase while fencing", c.View().Orders.Migration.Phase, wire.Move)
	c.settle()
	want(t, "state", c.ok(commit).Migration.State, wire.Committed)
	want(t, "the owner rename", c.View().Map.OwnerRenames[0].State, wire.NewNames)
	c.ok(start("next", 3))
}

func TestFenceMakesMigrationForwardOnly(t *testing.T) {
	c := moved(t)
	c.ok(raise(app, 2, false))
	c.refused(rollBack, memory.RollbackRefused, "fenced at version 2")
}

func TestRollbackWaitsForNewLeasesAndHoldsTheFence(t *testing.T) {
	c := moved(t)
	id := c.ok(grant("new", 2)).Lease.Token.ID
	c.ok(rollBack)
	c.refused(commit, memory.Conflict, "rolling_back")
	c.ok(raise(app, 2, false))
	c.settle()
	c.wantFloor(app, wire.Draining, "rollback")
	c.wantMigration(wire.RollingBack, `"new"`)

	c.ok(wire.Call{Verb: wire.RollBackMigration, Name: "m", Evict: true})
	c.refused(grant("newer", 3), memory.Conflict, "evicted")
	c.ticks(leaseTicks)
	c.ok(onLease(wire.RenewLease, id))
	c.ticks(1)
	c.settle(0, 1)
	want(t, "the phase with a shard silent", c.View().Orders.Migration.Phase, wire.Audit)
	c.ok(grant("newer", 3))
	c.settle()
	want(t, "verdict", control.VerifyRollback(c.wantMigration(wire.RolledBack, "").Report), nil)
	want(t, "the owner rename", c.View().Map.OwnerRenames[0].State, wire.OldNames)
	want(t, "the floor afterwards", c.wantFloor(app, wire.Raised, "").Floor, 2)
}

func TestGapRefusesRollbackUntilItIsTriedAgain(t *testing.T) {
	c := moved(t)
	c.ok(rollBack)
	audit := c.follow(1, false)
	audit.Migration.Gap = &wire.Gap{Shard: 2, Epoch: 17}
	c.report(audit)
	c.settle()
	want(t, "the gap", c.wantMigration(wire.Moved, "").Gap.Epoch, 17)
	c.ticks(100)
	c.refused(rollBack, memory.RollbackRefused, "epoch 17")
	c.ticks(2)
	c.refused(rollBack, memory.RollbackRefused, "epoch 17")
	c.ticks(100)
	c.ok(rollBack)
	c.settle()
	want(t, "the refusal afterwards", c.wantMigration(wire.RolledBack, "").Refusal, nil)
	want(t, "owner renames", len(c.View().Map.OwnerRenames), 1)
}

func TestMigrationsThatMoveNothing(t *testing.T) {
	c, dryRun := newCluster(t), start("m", 2)
	dryRun.DryRun = true
	collide := func() {
		check := c.follow(1, false)
		check.Migration.Collision, check.Migration.Collisions = &wire.Collision{Reason: "taken"}, 1
		c.report(check)
	}
	c.ok(dryRun)
	c.refused(commit, memory.Conflict, "dry run")
	c.settle()
	c.wantMigration(wire.Counted, "")

	c.ok(dryRun)
	collide()
	want(t, "a dry run after a collision", c.View().Orders.Migration.Phase, wire.Check)
	c.settle()
	want(t, "collisions", c.wantMigration(wire.Refused, "").Collisions, 1)

	c.ok(start("m", 3))
	collide()
	want(t, "a real run after a collision", c.View().Orders.Migration.Phase, wire.Abandon)
	c.settle()
	c.refused(commit, memory.Conflict, "taken")

	c.ok(start("m", 2))
	c.ok(rollBack)
	c.settle()
	c.wantMigration(wire.RolledBack, "")
	want(t, "owner renames", len(c.View().Map.OwnerRenames), 0)
	want(t, "migrations", len(c.ok(wire.Call{Verb: wire.GetStatus}).Status.Migrations), 1)
}

func TestTamperedReportFails(t *testing.T) {
	c := moved(t)
	c.ok(rollBack)
	c.settle()
	for name, tamper := range map[string]func(*wire.RollbackReport){
		"fenced":       func(r *wire.RollbackReport) { r.AppFence++ },
		"totals":       func(r *wire.RollbackReport) { r.Totals.Restored++ },
		"hole":         func(r *wire.RollbackReport) { r.Shards[1].Range.First++ },
		"shard twice":  func(r *wire.RollbackReport) { r.Shards[1].Shard = r.Shards[0].Shard },
		"no audit":     func(r *wire.RollbackReport) { r.Shards[1].AuditedAt = 0 },
		"late audit":   func(r *wire.RollbackReport) { r.Shards[1].AuditedAt = r.Shards[1].RestoredAt },
		"mapped back":  func(r *wire.RollbackReport) { r.Shards[1].MappedBack, r.Totals.MappedBack = 6, 6 },
		"it never ran": func(r *wire.RollbackReport) { r.Shards[1].Collisions, r.Totals.Collisions = 1, 1 },
	} {
		r := throughJSON(t, c.ok(rollBack).Migration.Report)
		want(t, "verdict on a copy", control.VerifyRollback(r), nil)
		if tamper(r); control.VerifyRollback(r) == nil {
			t.Errorf("%s: the report still holds", name)
		}
	}
}

func TestTheMapDatesEachRenameOfOwnersFromFloor5(t *testing.T) {
	for floor, dated := range map[memory.Version]memory.Time{memory.MendedVersion: 0, memory.PlainVersion: 1} {
		g := genesis(3, 3, 3)
		g.StoreVersion = floor
		c := found(t, g)
		for i, name := range []string{"first", "second"} {
			c.time = c.time.Add(time.Hour)
			c.ok(start(name, memory.Version(2+i)))
			c.settle()
			want(t, "renames", len(c.View().Map.OwnerRenames), i+1)
			want(t, "their date", c.View().Map.RenamedBy, dated*c.time)
			c.ok(named(wire.RollBackMigration, name))
			c.settle()
		}
	}
}

func TestAPassGoesByPlacesUntilItsRowsAreCounted(t *testing.T) {
	c := newCluster(t)
	c.ok(start("m", 2))
	wantPass := func(phase wire.Phase, rows uint64, percent float64) {
		t.Helper()
		if pass, _ := c.Pass(); pass.Phase != phase || pass.Rows != rows || math.Round(100*pass.Done) != percent {
			t.Errorf("got %+v, want %s at %d rows and %v%%", pass, phase, rows, percent)
		}
	}
	c.settle(0)
	half := c.follow(1, false)
	half.Migration.Covered = wire.Covered{Point: half.Range.First/2 + half.Range.Last/2, Rows: 70}
	c.report(half)
	wantPass(wire.Check, 70, 50)

	c.report(c.follow(1, true))
	c.report(c.follow(2, true))
	moving := c.follow(1, false)
	moving.Migration.ToMove, moving.Migration.Moved = 200, 20
	c.report(moving)
	wantPass(wire.Move, 20, 10)
	c.settle()
	wantPass("", 0, 0)
}
