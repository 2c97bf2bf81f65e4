package control_test

import (
	"fmt"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func restoreWith(answers wire.RestoreAnswers) wire.Call {
	return wire.Call{Verb: wire.RestoreBackup, Backup: &wire.BackupCall{Target: atTarget.Target, Answers: &answers}}
}

func TestARestoredPolicyReachesAsFarAsTheOperatorSays(t *testing.T) {
	policy := *policyOn("chat", 1).Policy
	chat := []memory.Namespace{policy.Namespace}
	for setAfter, answers := range []wire.RestoreAnswers{{Follows: chat}, {Stays: chat}} {
		c := withBackups(t, memory.StoreVersion, restoreWith(answers))
		c.endTask(wire.ListenTask, wire.TaskResult{})
		plan := &wire.RestorePlan{}
		plan.Renames = []wire.Rename{{Migration: *moving("chat/facts", "facts", 1).Migration, State: wire.NewNames}}
		plan.Policies.Active = []wire.Policy{policy}
		c.endTask(wire.PlanTask, wire.TaskResult{Plan: plan})
		c.obeyBackups()
		c.endTask(wire.OwnTask, wire.TaskResult{})
		c.obeyBackups()
		c.leadATick()
		want(t, "the re-keys that came first", c.bindingOf("chat").Commits, setAfter)
		want(t, "what is in doubt", fmt.Sprint(c.inDoubt()), "[]")
	}
}

func TestAnswersAreNotLoggedAtFloor6(t *testing.T) {
	c := withBackups(t, memory.WholeVersion, wire.Call{Verb: wire.GetBackups})
	if _, err := c.Admit(new(restoreWith(wire.RestoreAnswers{LostAt: 1}))); err == nil || err.Code != memory.NeedsFloor {
		t.Errorf("the call gets %v", err)
	}
}

func TestTheFenceOfVersion7SaysWhenTheClusterLeftFloor5(t *testing.T) {
	for began, left := range map[memory.Version]memory.Time{memory.PlainVersion: 5, memory.WholeVersion: 0} {
		c := foundAt(t, began)
		c.upgradeNodes()
		for floor := began + 1; floor <= memory.ImportsAsk; floor++ {
			want(t, "the time below that fence", c.View().Orders.LeftFloor5, 0)
			c.time = memory.Time(floor - 1)
			c.ok(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: floor, Evict: true})
			c.settle()
			want(t, "the floor", c.StoreFloor(), floor)
		}
		want(t, "the time", c.View().Orders.LeftFloor5, left)
	}
}
