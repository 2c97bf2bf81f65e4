package control_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/wire"
)

// leaveATwinlessName re-keys so that only doubled keys stay live in a/v, for the owners of acme.
func (c *cluster) leaveATwinlessName() {
	first, second := moving("a/v/v", "b", 1), moving("a/v", "a", 1)
	second.Migration.From.Owner, second.Migration.From.Key, second.Migration.To.Key = new("acme:{o}"), new("{k}"), new("m:{k}")
	c.migrate(first, wire.CommitMigration)
	c.migrate(second, wire.CommitMigration)
}

func naming(call wire.Call, n wire.Naming) wire.Call {
	call.Naming = n
	return call
}

func (c *cluster) bindingOf(path string) wire.Binding {
	return *c.View().Orders.Policies.BindingOf(policyOn(path, 1).Policy.Namespace)
}

var raiseTo5 = wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: memory.PlainVersion}

func (c *cluster) upgradeNodes() {
	for _, member := range c.View().Map.Members {
		c.apply(wire.Command{Reports: []wire.NodeReport{{Node: member.ID, StoreVersion: memory.StoreVersion}}})
	}
}

// upgrade does what a leader does by itself, once all nodes have this binary.
func (c *cluster) upgrade() {
	c.t.Helper()
	c.upgradeNodes()
	c.ok(c.admitted(raiseTo5))
	c.leadATick()
	want(c.t, "the store floor", c.StoreFloor(), memory.PlainVersion)
}

// wantReach takes the commits before a policy, and those that it reaches back through.
func (c *cluster) wantReach(path, reach string) {
	c.t.Helper()
	b := c.bindingOf(path)
	want(c.t, "whether it has today's form", b.Follows != "" && !b.Proved, true)
	want(c.t, "the reach of "+path, fmt.Sprint(b.Commits, b.Follows.Steps(0)), reach)
}

// leadATick logs one as a leader does.
func (c *cluster) leadATick() {
	cmd := wire.Command{Tick: true}
	new(control.Queue).Fill(&cmd, c.Machine)
	c.apply(cmd)
	c.settle()
	c.Machine = load(c.t, c.store)
}

func (c *cluster) inDoubt() (paths []string) {
	for _, p := range c.ok(wire.Call{Verb: wire.GetStatus}).Status.Policies {
		if p.InDoubt {
			paths = append(paths, strings.Join(p.Namespace.Labels(), "/"))
		}
	}
	return paths
}

func prefixing(from, to string) wire.Call {
	call := moving(from, to, 1)
	call.Migration.From.Key, call.Migration.To.Key = new("{k}"), new("m:{k}")
	return call
}

func (c *cluster) prefixKeys(from, to string) { c.migrate(prefixing(from, to), wire.CommitMigration) }

func TestTheLeaderLogsWhatAPolicyFollows(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	c.migrate(moving("chat/facts", "facts", 1), wire.CommitMigration)
	c.migrate(moving("chat", "talk", 1), wire.CommitMigration)
	for path, follows := range map[string]string{"chat/facts": "[0]", "chat": "[1]", "talk": "[]"} {
		forged := policyOn(path, 1)
		forged.Binding = &wire.Binding{Namespace: forged.Policy.Namespace, Follows: "[[0,1]]"}
		c.ok(c.admitted(forged))
		want(t, path, fmt.Sprint(c.bindingOf(path).Follows.Steps(0)), follows)
	}
}

func TestAPolicyInDoubtNeedsCurrentNames(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	c.leaveATwinlessName()
	c.refusedByLeader(policyOn("a/v", 1), memory.Conflict, "--current-names")
	current := naming(policyOn("a/v", 1), wire.Naming{CurrentNames: true})
	c.ok(c.admitted(current))
	first := c.bindingOf("a/v")
	want(t, "the binding", first, wire.Binding{Namespace: current.Policy.Namespace, Commits: 2, Follows: wire.FollowsNone})

	c.migrate(moving("a/v/x", "x", 1), wire.CommitMigration)
	c.ok(c.admitted(current))
	want(t, "the binding after a repeat", c.bindingOf("a/v"), first)
}

// Store version 3 took chat for retired here.
func TestANamespaceThatAPatternFillsTakesAPolicyAtEachFloor(t *testing.T) {
	for floor := memory.PlainVersion; floor <= memory.StoreVersion; floor++ {
		c := foundAt(t, floor)
		all := moving("x", "v2", 1)
		all.Migration.From.Namespace = &[]string{}
		c.migrate(all, wire.CommitMigration)
		c.migrate(moving("{r}/turns", "chat/{r}", 1), wire.CommitMigration)
		c.ok(c.admitted(policyOn("chat", 1)))
	}
}

func TestAPolicyOnAPatternIsRefusedUnlessItIsConfirmedAsText(t *testing.T) {
	c := foundAt(t, memory.StoreVersion)
	for _, label := range []string{"*", "{id}"} {
		call := policyOn("chats/"+label+"/turns", 1)
		c.refusedByLeader(call, memory.InvalidRequest, label)
		c.ok(c.admitted(naming(call, wire.Naming{Confirm: true})))
	}
	c.admitted(policyOn("memories/{owner}/turns", 1))

	c = foundAt(t, memory.MendedVersion)
	c.ok(policyOn("chats/*/turns", 1))
	c.upgrade()
	want(t, "what is in doubt", fmt.Sprint(c.inDoubt()), "[chats/*/turns]")
}

func TestAnUpgradeNarrowsAPolicyInDoubtAndMarksItUntilItIsAnswered(t *testing.T) {
	for name, answer := range map[string]wire.Call{
		"confirmed": naming(policyOn("a/v", 1), wire.Naming{Confirm: true}),
		"set anew":  naming(policyOn("a/v", 1), wire.Naming{CurrentNames: true}),
		"deleted":   {Verb: wire.DeletePolicy, Policy: policyOn("a/v", 1).Policy},
	} {
		for floor := memory.Version(1); floor <= memory.MendedVersion; floor++ {
			t.Run(fmt.Sprint(name, " from floor ", floor), func(t *testing.T) {
				c := foundAt(t, floor)
				c.leaveATwinlessName()
				c.ok(policyOn("a/v", 1)) // as an older leader logs them
				c.ok(policyOn("notes", 1))
				c.upgrade()
				c.wantReach("a/v", "2 []")
				c.wantReach("notes", "2 []")
				want(t, "the revision that meant the same", c.View().Orders.Policies.Restates, 0)
				c.ok(c.admitted(policyOn("a/v", 1)))
				want(t, "what is in doubt", fmt.Sprint(c.inDoubt()), "[a/v]")
				c.ok(c.admitted(answer))
				want(t, "what is in doubt after the answer", fmt.Sprint(c.inDoubt()), "[]")
			})
		}
	}
}

func TestAnUpgradeKeepsWhatAPolicyMeantForEachTenant(t *testing.T) {
	c := foundAt(t, memory.MendedVersion)
	for _, tenant := range []string{"acme", "globex"} {
		call := moving("chat", tenant, 1)
		call.Migration.From.Owner = new(tenant + ":{id}")
		c.migrate(call, wire.CommitMigration)
	}
	c.ok(policyOn("chat", 1))
	c.upgrade()
	c.wantReach("chat", "2 [0 1]")
}

func TestAnUpgradeMendsAPolicyThatCapsABarePrefix(t *testing.T) {
	c := foundAt(t, memory.MendedVersion)
	c.ok(policyOn("notes", 1))
	c.prefixKeys("notes", "episodic")
	c.ok(policyOn("notes/work", 1))
	c.upgrade()
	c.wantReach("notes", "0 []")
	c.wantReach("notes/work", "1 [0]")
	want(t, "what is in doubt", fmt.Sprint(c.inDoubt()), "[]")
	want(t, "the revision that meant the same", c.View().Orders.Policies.Restates, 0)
}

func TestAnUpgradeLeavesPoliciesWaitingForTheirFloor(t *testing.T) {
	for floor := memory.DerivedVersion; floor <= memory.MendedVersion; floor++ {
		c := foundAt(t, floor)
		tighter := policyOn("notes", 2)
		tighter.Policy.MaxTTLSeconds = 1
		for _, call := range []wire.Call{policyOn("notes", 1), tighter, policyOn("notes/work", 2)} {
			c.ok(call)
		}
		c.prefixKeys("notes", "episodic")
		listed := func() string { return string(wire.JSON(c.ok(wire.Call{Verb: wire.GetStatus}).Status.Policies)) }
		before := listed()
		c.upgrade()
		want(t, fmt.Sprint("the policies from floor ", floor), listed(), before)
		want(t, "whether both have today's form", c.bindingOf("notes").Follows != "" && c.bindingOf("notes/work").Follows != "", true)
	}
}

// Version 5 left a confirmed policy to its older rule, at floor 5 or in a raise that waited for another.
func TestAConfirmedPolicyGetsTodaysFormAndKeepsItsReach(t *testing.T) {
	for _, state := range []wire.FloorState{wire.Fencing, wire.Raised} {
		c := foundAt(t, memory.DerivedVersion)
		c.prefixKeys("chat/facts", "facts")
		c.ok(policyOn("chat", 1))
		if state == wire.Fencing {
			c.ok(policyOn("chats/*", 1))
		}
		c.upgradeNodes()
		c.ok(raiseTo5)
		c.ok(naming(policyOn("chat", 1), wire.Naming{Confirm: true}))
		c.settle()
		want(t, "the raise", c.ok(raiseTo5).Floor.State, state)
		c.refusedByLeader(moving("chat", "talk", 1), memory.Unavailable, "restating")
		c.upgrade()
		c.wantReach("chat", "1 [0]")
		c.admitted(moving("chat", "talk", 1))
		revision := c.View().Orders.Policies.Revision
		c.leadATick()
		want(t, "the revision after another tick", c.View().Orders.Policies.Revision, revision)
	}
}

func TestTheAuditTrailTellsWhichRekeysAPolicyOfVersion2Follows(t *testing.T) {
	c := foundAt(t, memory.DerivedVersion)
	operate := func(calls ...wire.Call) {
		for _, call := range calls {
			call.By, c.time = wire.Actor{Name: "operator"}, c.time.Add(time.Hour)
			c.ok(call)
			c.settle()
		}
	}
	rekey := func(from, to string, meanwhile ...wire.Call) {
		start := moving(from, to, 1)
		operate(start)
		operate(append(meanwhile, named(wire.CommitMigration, start.Migration.Name))...)
	}
	tooLongForTheTrail := strings.Repeat(strings.Repeat("x", 120)+"/", 9) + "x"
	operate(policyOn("chat", 1), policyOn("notes", 1))
	rekey("chat/facts", "facts")
	rekey("notes/work", "work")
	operate(policyOn("chat", 1), wire.Call{Verb: wire.DeletePolicy, Policy: policyOn("notes", 1).Policy}, policyOn("notes", 1))
	rekey("turns/old", "past", policyOn("turns", 1))
	operate(policyOn(tooLongForTheTrail, 1))
	c.upgrade()
	c.wantReach("chat", "0 []")
	c.wantReach("notes", "2 []")
	c.wantReach("turns", "2 []")
	c.wantReach(tooLongForTheTrail, "3 []")
	want(t, "what is in doubt", fmt.Sprint(c.inDoubt()), "[notes]")
}

// By version 4's rule it would cap the bare prefix of a later re-key.
func TestTheLeaderRestatesAStoredPolicyThatIsInNoDoubt(t *testing.T) {
	c := foundAt(t, memory.MendedVersion)
	c.migrate(moving("chat", "talk", 1), wire.CommitMigration)
	c.ok(policyOn("chat", 1))
	c.upgradeNodes()
	c.leadATick()
	want(t, "what it follows at floor 4", c.bindingOf("chat").Follows, "")
	c.ok(c.admitted(raiseTo5))
	c.settle()
	c.wantFloor(memory.StoreFleet, wire.Fencing, "restate")
	before := c.View().Orders.Policies.Revision
	c.leadATick()
	c.leadATick()
	c.wantFloor(memory.StoreFleet, wire.Raised, "")
	want(t, "what it follows", fmt.Sprint(c.bindingOf("chat").Follows.Steps(0)), "[0]")
	want(t, "the revision", c.View().Orders.Policies.Revision, before+1)
	want(t, "the one that it restates", c.View().Orders.Policies.Restates, before)
}

func TestARestoreKeepsWhatPoliciesFollow(t *testing.T) {
	c := withBackups(t, memory.StoreVersion, wire.Call{Verb: wire.RestoreBackup, Backup: atTarget})
	c.endTask(wire.ListenTask, wire.TaskResult{})
	plan := &wire.RestorePlan{Waiting: []wire.Policy{*policyOn("chat/later", 2).Policy}}
	plan.Renames = []wire.Rename{{Migration: *moving("chat", "talk", 1).Migration, State: wire.NewNames}}
	for path, follows := range map[string]wire.Follows{"chat": "[[0]]", "chat/now": wire.FollowsNone, "chat/later": "[[0]]", "chat/old": "", "chat/*": ""} {
		p := *policyOn(path, 1).Policy
		if plan.Policies.Bindings = append(plan.Policies.Bindings, wire.Binding{Namespace: p.Namespace, Commits: 1, Proved: follows == "", Follows: follows}); path != "chat/later" {
			plan.Policies.Active = append(plan.Policies.Active, p)
		}
	}
	c.endTask(wire.PlanTask, wire.TaskResult{Plan: plan})
	c.obeyBackups()
	c.endTask(wire.OwnTask, wire.TaskResult{})
	c.obeyBackups()
	want(t, "the restore", c.backups().Restore.State, wire.Restored)
	c.leadATick()
	for path, follows := range map[string]string{"chat": "[0]", "chat/now": "[]", "chat/later": "[0]", "chat/old": "[0]"} {
		want(t, path, fmt.Sprint(c.bindingOf(path).Follows.Steps(0)), follows)
	}
	want(t, "what is in doubt", fmt.Sprint(c.inDoubt()), "[chat/*]")
}
