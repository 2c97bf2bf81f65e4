package control_test

import (
	"fmt"
	"strings"
	"testing"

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
		c.apply(wire.Command{Reports: []wire.NodeReport{{Node: member.ID, StoreVersion: memory.PlainVersion}}})
	}
}

func (c *cluster) beginRaiseTo5() {
	c.upgradeNodes()
	despite := raiseTo5
	despite.DespiteDoubts = true
	want(c.t, "the logged raise", string(wire.JSON(c.admitted(despite))), string(wire.JSON(raiseTo5)))
	c.ok(raiseTo5)
	c.leadATick()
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

func TestAtFloor4APolicyIsLoggedOnlyIfVersion4AgreesWithTheRule(t *testing.T) {
	c := foundAt(t, memory.MendedVersion)
	c.leaveATwinlessName()
	c.refusedByLeader(policyOn("a/v", 1), memory.Conflict, "a/v to a")
	c.refusedByLeader(naming(policyOn("a/v", 1), wire.Naming{CurrentNames: true}), memory.NeedsFloor, "store 5")
	want(t, "the logged binding", c.admitted(policyOn("b", 1)).Binding, nil)
}

// Store version 3 took chat for retired here.
func TestANamespaceThatAPatternFillsTakesAPolicyAtEachFloor(t *testing.T) {
	for floor := memory.MendedVersion; floor <= memory.StoreVersion; floor++ {
		c := foundAt(t, floor)
		all := moving("x", "v2", 1)
		all.Migration.From.Namespace = &[]string{}
		c.migrate(all, wire.CommitMigration)
		c.migrate(moving("{r}/turns", "chat/{r}", 1), wire.CommitMigration)
		c.ok(c.admitted(policyOn("chat", 1)))
	}
}

func TestTheRaiseToFloor5WaitsForEachPolicyInDoubt(t *testing.T) {
	for name, answer := range map[string]struct {
		call    wire.Call
		follows wire.Follows
	}{
		"confirmed": {naming(policyOn("a/v", 1), wire.Naming{Confirm: true}), ""},
		"set anew":  {naming(policyOn("a/v", 1), wire.Naming{CurrentNames: true}), wire.FollowsNone},
		"deleted":   {wire.Call{Verb: wire.DeletePolicy, Policy: policyOn("a/v", 1).Policy}, ""},
	} {
		for floor := memory.DerivedVersion; floor <= memory.MendedVersion; floor++ {
			t.Run(fmt.Sprint(name, " from floor ", floor), func(t *testing.T) {
				c := foundAt(t, floor)
				c.leaveATwinlessName()
				c.ok(policyOn("a/v", 1)) // as an older leader logs them
				c.ok(policyOn("notes", 1))
				c.beginRaiseTo5()
				status := c.ok(raiseTo5).Floor
				if status.State != wire.Fencing || len(status.WaitingFor) != 1 || !strings.Contains(status.WaitingFor[0], `policy on ["a", "v"]`) {
					t.Fatalf("the raise is %s", wire.JSON(status))
				}
				listed := c.ok(wire.Call{Verb: wire.GetStatus}).Status.Policies
				want(t, "what is in doubt", [2]bool{listed[0].InDoubt, listed[1].InDoubt}, [2]bool{true, false})

				before := c.View().Orders.Policies.Revision
				c.ok(c.admitted(answer.call))
				c.settle()
				want(t, "the raise", c.ok(raiseTo5).Floor.State, wire.Raised)
				want(t, "whether shards hear of it", c.View().Orders.Policies.Revision != before, name != "confirmed")
				if answer.follows != "" {
					want(t, "what it follows", c.bindingOf("a/v").Follows, answer.follows)
				}
			})
		}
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
	c.beginRaiseTo5()
	want(t, "the raise beside a stored one", c.ok(raiseTo5).Floor.State, wire.Fencing)
}

func TestARaiseNamesThePoliciesInDoubtBeforeItBegins(t *testing.T) {
	c := foundAt(t, memory.MendedVersion)
	c.ok(policyOn("notes", 1))
	c.ok(policyOn("a/v", 1))
	c.admitted(raiseTo5)
	c.leaveATwinlessName()
	c.ok(policyOn("chats/*", 1))
	want(t, "what is in doubt at floor 4", fmt.Sprint(c.inDoubt()), "[a/v chats/*]")
	for _, words := range []string{`policy on ["a", "v"]`, `policy on ["chats", "*"]`, "--despite-doubts"} {
		c.refusedByLeader(raiseTo5, memory.Conflict, words)
	}

	c.upgradeNodes() // only now, since their reports may come between the leader's check and the log
	old := grant("old", 1)
	old.Lease.Versions.Store = memory.MendedVersion
	c.ok(old)
	c.ok(raiseTo5) // as a leader of version 4 logs it
	c.wantFloor(memory.StoreFleet, wire.Draining, `policy on ["a", "v"]`)
	c.ok(wire.Call{Verb: wire.WithdrawRaise, Fleet: memory.StoreFleet})
	for _, path := range c.inDoubt() {
		c.ok(wire.Call{Verb: wire.DeletePolicy, Policy: policyOn(path, 1).Policy})
	}
	c.admitted(raiseTo5)
}

func TestAStoredPolicyThatCapsABarePrefixIsInDoubtUntilItIsSetAgain(t *testing.T) {
	c := foundAt(t, memory.MendedVersion)
	c.ok(policyOn("notes", 1))
	c.prefixKeys("notes", "episodic")
	c.ok(c.admitted(policyOn("episodic", 1)))
	c.ok(policyOn("notes/work", 1)) // by a leader of version 4
	want(t, "what is in doubt", fmt.Sprint(c.inDoubt()), "[notes notes/work]")
	c.beginRaiseTo5()
	for path, follows := range map[string]string{"notes": "[]", "notes/work": "[0]"} {
		c.wantFloor(memory.StoreFleet, wire.Fencing, "bare or doubled prefix")
		commits := c.bindingOf(path).Commits
		c.ok(c.admitted(policyOn(path, 1)))
		if b := c.bindingOf(path); b.Follows == "" || fmt.Sprint(b.Follows.Steps(0)) != follows || b.Commits != commits {
			t.Errorf("the policy on %s has %+v", path, b)
		}
	}
	c.settle()
	c.wantFloor(memory.StoreFleet, wire.Raised, "")
}

// Version 4's replicas would cap a memory with the bare key m: too.
func TestBelowFloor5NoPolicyComesToFollowAPrefix(t *testing.T) {
	policy, rekey := policyOn("notes", 1), prefixing("notes", "episodic")
	for name, story := range map[string]struct {
		first func(*cluster)
		then  wire.Call
	}{
		"a re-key under a policy":         {func(c *cluster) { c.ok(c.admitted(policy)) }, rekey},
		"a re-key under a waiting policy": {func(c *cluster) { c.ok(c.admitted(policyOn("notes", 9))) }, rekey},
		"a policy beside the re-key":      {func(c *cluster) { c.ok(rekey) }, policy},
		"a policy after the re-key":       {func(c *cluster) { c.migrate(rekey, wire.CommitMigration) }, policy},
	} {
		t.Run(name, func(t *testing.T) {
			old := foundAt(t, memory.MendedVersion)
			story.first(old)
			old.refusedByLeader(story.then, memory.NeedsFloor, "just that prefix")
			old.admitted(policyOn("episodic", 1))

			c := foundAt(t, memory.StoreVersion)
			story.first(c)
			c.admitted(story.then)
		})
	}
}

func TestAPolicyInDoubtFollowsNoFurtherPrefix(t *testing.T) {
	c := foundAt(t, memory.MendedVersion)
	c.ok(policyOn("notes", 1))
	c.prefixKeys("notes/a", "episodic") // by a leader of version 4
	further := prefixing("notes/b", "semantic")
	c.refusedByLeader(further, memory.NeedsFloor, "just that prefix")
	for _, harmless := range []wire.Call{prefixing("chat", "talk"), moving("notes/c", "other", 1), moving("episodic", "past", 1)} {
		c.migrate(c.admitted(harmless), wire.CommitMigration)
	}
	c.beginRaiseTo5()
	c.refusedByLeader(further, memory.NeedsFloor, "just that prefix")
	c.ok(c.admitted(policyOn("notes", 1)))
	c.admitted(further)
}

func TestAPolicyThatHasWaitedSinceFloor3FollowsNoPrefix(t *testing.T) {
	c := foundAt(t, memory.StrictVersion)
	c.ok(policyOn("notes", 2))
	c.upgradeNodes()
	c.ok(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: memory.MendedVersion})
	c.leadATick()
	c.refusedByLeader(prefixing("notes", "episodic"), memory.NeedsFloor, "just that prefix")
	c.admitted(moving("notes", "episodic", 1))
}

func TestBelowFloor5APrefixMayBeAddedBesideOtherPolicies(t *testing.T) {
	c := foundAt(t, memory.MendedVersion)
	c.ok(c.admitted(policyOn("chat", 1)))
	c.ok(c.admitted(prefixing("notes", "episodic")))
	c.ok(c.admitted(policyOn("episodic", 1)))
	for _, rekey := range []wire.Call{prefixing("notes", "episodic"), moving("chat", "talk", 1), renaming("tenant", "{id}", "acme:{id}")} {
		c.migrate(c.admitted(rekey), wire.CommitMigration)
	}
	want(t, "what is in doubt", fmt.Sprint(c.inDoubt()), "[]")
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
	c.wantFloor(memory.StoreFleet, wire.Fencing, "uphold")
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
