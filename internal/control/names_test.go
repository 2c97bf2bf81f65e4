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

func TestAMigrationIsNotedAsVettedFromFloor4On(t *testing.T) {
	for floor := memory.DerivedVersion; floor <= memory.MendedVersion; floor++ {
		c := foundAt(t, floor)
		c.ok(moving("a", "b", 2))
		want(t, "vetted", c.View().Orders.Migration.Vetted, floor == memory.MendedVersion)
	}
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

// refusedByLeader checks what Admit says of a call.
func (c *cluster) refusedByLeader(call wire.Call, code memory.Code, mentions string) {
	c.t.Helper()
	if _, err := c.Admit(&call); err == nil || err.Code != code || !strings.Contains(err.Message, mentions) {
		c.t.Errorf("%s got %v, want %s with %q", wire.JSON(call), err, code, mentions)
	}
}

func policyOn(path string, version memory.Version) wire.Call {
	call := policy(wire.SetPolicy, 60, version)
	call.Policy.Namespace = memory.NewNamespace(strings.Split(path, "/")...)
	return call
}

func TestNoNamesAreBroughtIntoARetiredNamespace(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	c.migrate(moving("notes", "archive", 1), wire.CommitMigration)
	c.migrate(moving("drafts", "drafts/v2", 1), wire.CommitMigration)
	for _, start := range []wire.Call{moving("drafts", "notes", 1), moving("users/{u}/prefs", "{u}/prefs", 1)} {
		start.Migration.Name = "third"
		c.refusedByLeader(start, memory.Conflict, "retired names")
	}
	c.admitted(moving("archive", "notes", 1))
}

func TestOneOwnersRekeyCanBeUndone(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	for _, start := range []wire.Call{moving("notes", "archive", 1), moving("archive", "notes", 1)} {
		start.Migration.From.Owner = new("ana")
		c.migrate(c.admitted(start), wire.CommitMigration)
	}
	c.ok(c.admitted(policyOn("notes", 1)))
}

// refusedBehindReports logs a call behind the reports that end the latest migration.
func (c *cluster) refusedBehindReports(call wire.Call) {
	c.t.Helper()
	logged, err := c.Admit(&call)
	c.settle()
	c.refusedByLeader(call, memory.Conflict, "retired names")
	if err == nil && c.call(*logged).Err == nil {
		c.t.Error("a start that reuses a retired name is accepted")
	}
}

func TestAStartBehindTheEndOfARollbackReusesNoName(t *testing.T) {
	c := foundAt(t, memory.StrictVersion)
	first := renaming("first", "anastasia", "beatrice")
	first.Migration.Version = 2
	c.ok(c.admitted(first))
	c.settle()
	c.ok(named(wire.RollBackMigration, "first"))
	c.refusedBehindReports(renaming("second", "cecilia", "beatrice"))
}

func TestAStartBehindADryRunOfItsNameReusesNoName(t *testing.T) {
	c := foundAt(t, memory.StrictVersion)
	c.migrate(c.admitted(renaming("first", "anastasia", "beatrice")), wire.CommitMigration)
	dry := renaming("second", "cecilia", "dorothea")
	dry.DryRun = true
	c.ok(c.admitted(dry))
	c.refusedBehindReports(renaming("second", "cecilia", "anastasia"))
}

func TestAPolicyByANameThatAnUndoingHasRefilledIsRefused(t *testing.T) {
	c := foundAt(t, memory.DerivedVersion)
	for _, start := range []wire.Call{moving("chat/facts", "facts", 1), moving("chat", "talk", 1), moving("talk", "chat", 1)} {
		c.migrate(c.admitted(start), wire.CommitMigration)
	}
	c.refusedByLeader(policyOn("chat/facts", 1), memory.Conflict, "talk to chat")
}

func TestAPolicyThatWaitsMeansWhatItDidWhenItWasSet(t *testing.T) {
	c := foundAt(t, memory.MendedVersion)
	c.ok(c.admitted(policyOn("chat", 2)))
	c.migrate(c.admitted(moving("chat/facts", "facts", 1)), wire.CommitMigration)
	c.ok(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: 2})
	c.settle()
	ordered := c.View().Orders.Policies
	want(t, "the policies in force", len(ordered.Active), 1)
	want(t, "the binding", *ordered.BindingOf(memory.NewNamespace("chat")), wire.Binding{Namespace: memory.NewNamespace("chat"), Proved: true})
}

func TestTheStatusShowsADeleteUntilEveryShardHasIt(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	deleting := func() int { return len(c.ok(wire.Call{Verb: wire.GetStatus}).Status.Deleting) }
	c.ok(policy(wire.SetPolicy, 60, 1))
	want(t, "the deletes after a set", deleting(), 0)
	c.ok(policy(wire.DeletePolicy, 0, 0))
	c.settle(0, 1)
	want(t, "the deletes while a shard lacks it", deleting(), 1)
	c.settle()
	want(t, "the deletes at last", deleting(), 0)
}
