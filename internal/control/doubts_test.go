package control_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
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

func (c *cluster) beginRaiseTo5() {
	for _, member := range c.View().Map.Members {
		c.apply(wire.Command{Reports: []wire.NodeReport{{Node: member.ID, StoreVersion: memory.PlainVersion}}})
	}
	c.ok(raiseTo5)
	c.settle()
}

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
