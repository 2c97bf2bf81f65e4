package control_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func capOn(path string, seconds int64) wire.Call {
	call := policyOn(path, 1)
	call.Policy.MaxTTLSeconds = seconds
	return call
}

func deleteOn(path string) wire.Call {
	call := policyOn(path, 1)
	call.Verb, call.By = wire.DeletePolicy, wire.Actor{Name: "ops"}
	return call
}

func withKeys(start wire.Call, from, to string) wire.Call {
	start.Migration.From.Key, start.Migration.To.Key = &from, &to
	return start
}

// Each of these takes the memories of notes to archive.
var archivings = map[string]func() wire.Call{
	"the namespace":  func() wire.Call { return moving("notes", "archive", 1) },
	"below it":       func() wire.Call { return moving("notes/{kind}", "archive/{kind}-old", 1) },
	"keys, prefixed": func() wire.Call { return withKeys(moving("notes", "archive", 1), "{id}", "note:{id}") },
	"keys, suffixed": func() wire.Call { return withKeys(moving("notes", "archive", 1), "{id}", "{id}.note") },
}

func TestAPolicyIsNeitherDeletedNorLoosenedInVainByItsMemoriesNewName(t *testing.T) {
	for name, start := range archivings {
		t.Run(name, func(t *testing.T) {
			c := foundAt(t, memory.StoreVersion)
			c.ok(c.admitted(capOn("notes", 60)))
			c.ok(c.admitted(start()))
			for range 2 { // while it is open, and afterwards
				c.settle()
				c.refusedByLeader(deleteOn("archive"), memory.Conflict, `the one on ["notes"]`)
				c.refusedByLeader(capOn("archive", 3600), memory.Conflict, `policy on ["notes"] has followed`)
				c.admitted(capOn("archive", 30))
				c.admitted(capOn("other", 3600))
				c.refusedByLeader(deleteOn("other"), memory.NotFound, "no policy")
				c.ok(named(wire.CommitMigration, start().Migration.Name))
			}
			both := capOn("archive", 3600)
			both.Naming.Confirm = true
			c.admitted(both)

			c.ok(c.admitted(deleteOn("notes")))
			c.admitted(deleteOn("notes"))
			c.refusedByLeader(deleteOn("archive"), memory.NotFound, "no policy")
			c.admitted(capOn("archive", 3600))
		})
	}
}

func TestNestedPoliciesAreSetAndDeletedFreely(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	for _, set := range []wire.Call{capOn("chat/turns", 60), capOn("chat", 3600), capOn("chat/facts", 7200)} {
		c.ok(c.admitted(set))
	}
	for range 2 { // callers poll by repeating the call
		c.ok(c.admitted(deleteOn("chat/turns")))
		c.settle()
	}
}

func TestNoRekeyBringsMemoriesUnderATighterCap(t *testing.T) {
	for _, start := range []wire.Call{
		moving("notes", "turns/notes", 2),
		moving("notes/{kind}", "{kind}/notes", 2),
		withKeys(moving("notes", "{kind}/v2", 2), "{kind}:{id}", "{id}"),
	} {
		c := foundAt(t, memory.StoreVersion)
		c.ok(c.admitted(capOn("turns", 60)))
		c.ok(c.admitted(capOn("notes", 3600)))
		dry := start
		dry.DryRun = true
		c.refusedByLeader(dry, memory.Conflict, `policy on ["turns"]`)
		c.refusedByLeader(start, memory.Conflict, `policy on ["turns"]`)
		c.ok(c.admitted(capOn("notes", 60)))
		c.admitted(start)
	}
}

func TestNoRekeyCapsWhatItsOldNamesPolicyLeavesOut(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	for _, path := range []string{"turns", "pins", "logs"} {
		c.ok(c.admitted(capOn(path, 60)))
	}
	c.migrate(c.admitted(moving("turns", "chat", 1)), wire.CommitMigration)
	c.migrate(c.admitted(moving("pins", "chat/pins", 1)), wire.CommitMigration)
	c.admitted(moving("chat", "logs/chat", 1))
	c.ok(c.admitted(deleteOn("pins")))
	c.settle()
	c.refusedByLeader(moving("chat", "logs/chat", 1), memory.Conflict, `policy on ["logs"]`)
}

func TestNoRekeyUndoesALooseningThatWaitsForItsVersion(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	loosen := func(path string) {
		call := capOn(path, 3600)
		call.Policy.Version = 2
		c.ok(c.admitted(call))
	}
	c.ok(c.admitted(capOn("notes", 60)))
	c.ok(c.admitted(capOn("logs", 60)))
	c.settle()
	loosen("notes")
	c.refusedByLeader(moving("notes", "logs/notes", 2), memory.Conflict, `policy on ["logs"]`)
	loosen("logs")
	c.admitted(moving("notes", "logs/notes", 2))
}

func TestMemoriesMayMoveWithinAPolicyOutOfItAndBack(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	c.ok(c.admitted(capOn("turns", 60)))
	for _, start := range []wire.Call{moving("turns/a", "turns/b", 1), moving("turns", "chat", 1), moving("chat/b", "chat/c", 1), moving("chat", "turns", 1)} {
		c.migrate(c.admitted(start), wire.CommitMigration)
	}
	c.admitted(renaming("owners", "{id}", "acme:{id}"))
}

func TestNoRekeyMakesAHoleInAPolicyThatHasFollowedItsMemories(t *testing.T) {
	for name, start := range archivings {
		t.Run(name, func(t *testing.T) {
			c := foundAt(t, memory.StoreVersion)
			c.ok(c.admitted(capOn("notes", 60)))
			c.migrate(c.admitted(start()), wire.CommitMigration)
			c.refusedByLeader(moving("drafts", "archive/drafts-old", 1), memory.Conflict, `policy on ["notes"]`)
			c.admitted(moving("drafts", "sketches", 1))
		})
	}
}

func TestNoOwnerIsRenamedIntoAnothersPolicy(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	c.ok(c.admitted(capOn("memories/ana", 60)))
	c.refusedByLeader(renaming("rename", "bea", "ana"), memory.Conflict, `policy on ["memories", "ana"]`)
	c.admitted(renaming("rename", "ana", "carla"))
}

func TestNoRekeyBringsAnOwnerWithinAConfinedKeysReach(t *testing.T) {
	for _, test := range []struct {
		key      wire.KeySpec
		from, to string
		refused  bool
	}{
		{wire.KeySpec{Owner: "ana"}, "bea", "ana", true},
		{wire.KeySpec{Owner: "acme:ana"}, "{id}", "acme:{id}", true},
		{wire.KeySpec{OwnerPrefix: "acme:"}, "globex:{id}", "acme:{id}", true},
		{wire.KeySpec{OwnerPrefix: "acme:eu:"}, "globex:{id}", "acme:{id}", true},
		{wire.KeySpec{OwnerPrefix: "acme:"}, "{id}", "{id}:main", true},
		{wire.KeySpec{OwnerPrefix: "acme:"}, "{tenant}/{id}", "{tenant}::{id}", true},
		{wire.KeySpec{OwnerPrefix: "acme:"}, "{id}", "{id}-main", false},
		{wire.KeySpec{Owner: "ana"}, "bea", "carla", false},
		{wire.KeySpec{Owner: "ana"}, "{id}", "acme:{id}", false},
		{wire.KeySpec{OwnerPrefix: "acme:"}, "acme:{id}", "globex:{id}", false},
		{wire.KeySpec{OwnerPrefix: "acme:"}, "acme:{id}", "acme:eu:{id}", false},
		{wire.KeySpec{}, "bea", "ana", false},
	} {
		c := foundAt(t, memory.StoreVersion)
		c.createKey(test.key)
		start := renaming("rename", test.from, test.to)
		if !test.refused {
			c.admitted(start)
			continue
		}
		c.refusedByLeader(start, memory.Conflict, "is confined to names")
		start.HandTo = []string{test.key.OwnerPrefix}
		c.refusedByLeader(start, memory.Conflict, "is confined to names")
	}
}

func TestARekeyHandsOwnersToATenantOnlyOnTheOperatorsWord(t *testing.T) {
	for from, to := range map[string]string{"globex:{id}": "acme:bought:{id}", "bea": "acme:bea"} {
		c := foundAt(t, memory.StoreVersion)
		c.createKey(wire.KeySpec{OwnerPrefix: "acme:"})
		start := renaming("sale", from, to)
		c.refusedByLeader(start, memory.Conflict, "--hand-to")
		start.HandTo = []string{"globex:"}
		c.refusedByLeader(start, memory.Conflict, "--hand-to")
		start.HandTo = []string{"globex:", "acme:"}
		if logged := c.admitted(start); logged.HandTo != nil {
			t.Errorf("the log gets %q", logged.HandTo)
		}
	}
}

func TestASaleThatWasRolledBackNeedsTheOperatorsWordAgain(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	c.createKey(wire.KeySpec{OwnerPrefix: "acme:"})
	offer, sale := renaming("offer", "globex:{id}", "acme:bought:{id}"), renaming("sale", "globex:{id}", "acme:bought:{id}")
	offer.HandTo, offer.Migration.Version = []string{"acme:"}, 2
	c.migrate(c.admitted(offer), wire.RollBackMigration)
	c.refusedByLeader(sale, memory.Conflict, "--hand-to")
	sale.HandTo = offer.HandTo
	c.admitted(sale)
}

func TestAPolicyIsNotDeletedInVainByLangGraphsNameForItsMemories(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	c.ok(c.admitted(capOn("memories/ana", 60)))
	c.refusedByLeader(deleteOn("memories/{owner}"), memory.NotFound, "no policy")
	c.migrate(c.admitted(moving("memories", "archive", 1)), wire.CommitMigration)
	c.refusedByLeader(deleteOn("archive/{owner}"), memory.Conflict, "has followed its memories")
}

func (c *cluster) createKey(spec wire.KeySpec) {
	for i, key := range []wire.Key{{}, {KeySpec: spec}} {
		key.ID, key.Name, key.Roles = (&wire.Credential{byte(i)}).ID(), "key", []wire.Role{wire.AdminRole, wire.ReadRole}[i:]
		c.ok(wire.Call{Verb: wire.CreateKey, Key: &key})
	}
}

func renamedBesideAKey(t *testing.T, key wire.KeySpec, from, to string) *cluster {
	c := foundAt(t, memory.StoreVersion)
	c.createKey(key)
	there := renaming("there", from, to)
	there.Migration.Version = 1
	c.migrate(c.admitted(there), wire.CommitMigration)
	return c
}

func TestAnOwnersRenameCanBeUndoneBesideTheirKey(t *testing.T) {
	c := renamedBesideAKey(t, wire.KeySpec{Owner: "ana"}, "ana", "carla")
	c.admitted(renaming("back", "carla", "ana"))
}

func TestAFormerTenantsKeyGainsNoOwnersWhoGetItsPrefix(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	c.createKey(wire.KeySpec{OwnerPrefix: "acme:"}) // which has no owners
	c.refusedByLeader(renaming("rename", "globex:{id}", "acme:{id}"), memory.Conflict, "is confined to names")
}

func TestATenantsRenameCanBeUndoneBesideAKeyForAPartOfIt(t *testing.T) {
	c := renamedBesideAKey(t, wire.KeySpec{OwnerPrefix: "acme:eu:"}, "acme:{id}", "globex:{id}")
	c.admitted(renaming("back", "globex:{id}", "acme:{id}"))
}

func TestOnlyItsOwnTenantComesBackToAKeysPrefix(t *testing.T) {
	c := renamedBesideAKey(t, wire.KeySpec{OwnerPrefix: "acme:"}, "acme:{id}", "globex:{id}")
	c.refusedByLeader(renaming("another", "initech:{id}", "acme:{id}"), memory.Conflict, "")
	c.admitted(renaming("back", "globex:{id}", "acme:{id}"))
}

func TestAPolicyThatMayMisspellAConversationIsRefused(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	on := func(labels ...string) wire.Call {
		call := capOn("any", 60)
		call.Policy.Namespace = memory.NewNamespace(labels...)
		return call
	}
	for _, call := range []wire.Call{on("checkpoints", "ana/trip"), on("checkpoints", "ana", "trip"), on("checkpoints", "{owner}", "trip")} {
		c.refusedByLeader(call, memory.InvalidRequest, "whole id as one label")
		call.Naming.Confirm = true
		c.ok(c.admitted(call))
	}
	c.refusedByLeader(on("checkpoints", "{owner}/*"), memory.InvalidRequest, "plain text")
	for _, call := range []wire.Call{on("checkpoints"), on("checkpoints", "trip"), on("checkpoints", "{owner}/trip"), on("checkpoints", "ana/trip")} {
		c.admitted(call)
	}
}
