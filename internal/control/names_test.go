package control_test

import (
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func moving(from, to string, version memory.Version) wire.Call {
	return wire.Call{Verb: wire.StartMigration, Migration: &wire.Migration{
		Name: from + " to " + to, Version: version,
		From: wire.Pattern{Namespace: new(strings.Split(from, "/"))}, To: wire.Pattern{Namespace: new(strings.Split(to, "/"))},
	}}
}

func (c *cluster) migrate(start wire.Call, verb wire.Verb) {
	c.t.Helper()
	c.ok(start)
	c.settle()
	c.ok(named(verb, start.Migration.Name))
	c.settle()
}

func foundAt(t *testing.T, store memory.Version) *cluster {
	g := genesis(3, 3, 3)
	g.StoreVersion = store
	return found(t, g)
}

func TestARetiredNameIsNotGivenToOtherRecords(t *testing.T) {
	c := foundAt(t, memory.StrictVersion)
	c.migrate(moving("notes", "archive", 1), wire.CommitMigration)
	c.refused(moving("drafts", "notes", 1), memory.Conflict, `"notes to archive"`)
	undo := moving("archive", "notes", 2)
	c.migrate(undo, wire.RollBackMigration)
	undo.Migration.Name, undo.Migration.Version = "again", 1
	c.migrate(undo, wire.CommitMigration)
	want(t, "the repeated undo", c.ok(named(wire.GetMigration, "again")).Migration.State, wire.Committed)
}

func TestBelowTheFloorWrongNamesAreRefusedBeforeTheLog(t *testing.T) {
	c := foundAt(t, memory.DerivedVersion)
	c.migrate(moving("notes/facts", "facts", 1), wire.CommitMigration)
	reuse, onLive := moving("drafts", "notes/facts", 1), policy(wire.SetPolicy, 60, 1)
	onRetired := policy(wire.SetPolicy, 60, 1)
	onRetired.Policy.Namespace = memory.NewNamespace("notes", "facts")
	want(t, "the reuse", c.CheckNames(&reuse).Code, memory.Conflict)
	want(t, "a policy on the live name", c.CheckNames(&onLive).Code, memory.NeedsFloor)
	want(t, "a policy on the retired name", c.CheckNames(&onRetired), nil)

	// What a leader of version 2 has logged applies as it does there.
	c.ok(onLive)
	c.ok(reuse)
	want(t, "a change of that policy", c.CheckNames(&onLive), nil)
	want(t, "the bindings", len(c.View().Orders.Policies.Bindings), 0)
}

func TestAPolicyKeepsItsMeaningUntilItIsDeleted(t *testing.T) {
	c := foundAt(t, memory.StrictVersion)
	commits := func() int { return c.View().Orders.Policies.BindingOf(memory.NewNamespace("notes")).Commits }
	c.ok(policy(wire.SetPolicy, 60, 1))
	c.migrate(moving("notes/facts", "facts", 1), wire.CommitMigration)
	c.ok(policy(wire.SetPolicy, 30, 1))
	want(t, "the commits before it, after a change", commits(), 0)
	c.ok(policy(wire.DeletePolicy, 0, 0))
	c.ok(policy(wire.SetPolicy, 30, 1))
	want(t, "the commits before the next one", commits(), 1)
}
