package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func waitingPolicy(label string, seconds int64, version memory.Version) wire.Policy {
	return wire.Policy{Namespace: memory.NewNamespace(label), MaxTTLSeconds: seconds, Version: version}
}

// newClusterWithPolicies returns one whose pulse has the policies.
func newClusterWithPolicies(t *testing.T, floor memory.Version, policies ...wire.Policy) (*cluster, *failingTarget) {
	c := newClusterAt(t, floor)
	target := c.setTarget()
	c.until("the first backup is complete", func() bool { return c.backups()[0].Complete })
	for _, p := range policies {
		c.call(wire.Call{Verb: wire.SetPolicy, Policy: &p})
	}
	c.wait(2 * backup.PulseEvery)
	return c, target
}

func (c *cluster) restorePlan() *wire.RestorePlan {
	result, err := backup.Run(c.bucket, &wire.Task{Kind: wire.PlanTask, Rehearsal: true, Floor: memory.MendedVersion}, dawn.Add(c.now), 1)
	if err != nil {
		c.Fatal(err)
	}
	return result.Plan
}

func TestARestoreBringsBackNoWaitingPolicyFromAStalePulse(t *testing.T) {
	tight, loose, other := waitingPolicy("notes", 1, 2), waitingPolicy("notes", 3600, 3), waitingPolicy("turns", 60, 2)
	active := waitingPolicy("notes", 7200, 1)
	for name, story := range map[string]struct {
		before  []wire.Policy
		verb    wire.Verb
		policy  wire.Policy
		waiting []wire.Policy
	}{
		"deleted":    {[]wire.Policy{other, tight}, wire.DeletePolicy, wire.Policy{Namespace: tight.Namespace}, []wire.Policy{other}},
		"the last":   {[]wire.Policy{tight}, wire.DeletePolicy, wire.Policy{Namespace: tight.Namespace}, nil},
		"replaced":   {[]wire.Policy{other, tight}, wire.SetPolicy, loose, []wire.Policy{other, loose}},
		"taken back": {[]wire.Policy{active, other, tight}, wire.SetPolicy, active, []wire.Policy{other}},
		"set again":  {[]wire.Policy{other, tight}, wire.SetPolicy, tight, []wire.Policy{other, tight}},
	} {
		t.Run(name, func(t *testing.T) {
			c, target := newClusterWithPolicies(t, memory.MendedVersion, story.before...)
			c.bucket = &choosyTarget{target, "pulse"}
			c.call(wire.Call{Verb: story.verb, Policy: &story.policy})
			for range 2 {
				c.wait(5 * time.Second)
				if got := c.restorePlan().Waiting; !slices.Equal(got, story.waiting) {
					t.Errorf("a restore waits with %v, want %v", got, story.waiting)
				}
				c.call(wire.Call{Verb: wire.SetPolicy, Policy: new(waitingPolicy("later", 60, 1))})
			}
		})
	}
}

func TestTheDeletionOfAWaitingPolicyWaitsForTheTarget(t *testing.T) {
	for floor := memory.StrictVersion; floor <= memory.StoreVersion; floor++ {
		t.Run(fmt.Sprint("set at floor ", floor), func(t *testing.T) { checkDeletionWaitsForTarget(t, floor) })
	}
}

func checkDeletionWaitsForTarget(t *testing.T, floor memory.Version) {
	tight := waitingPolicy("notes", 1, 2)
	c, target := newClusterWithPolicies(t, floor, tight)
	c.upgrade()
	c.until("the floor has risen", func() bool { return c.storeFloor().Floor >= oldestFloor })
	deleted := func() bool {
		return c.call(wire.Call{Verb: wire.DeletePolicy, Policy: &wire.Policy{Namespace: tight.Namespace}}).Policy.State == wire.PolicyDeleted
	}
	target.down = true
	for range 2 {
		if deleted() {
			t.Fatal("the deletion is confirmed, and the target does not know")
		}
		c.wait(5 * time.Second)
	}
	target.down = false
	c.until("the policy is deleted", deleted)
	if got := c.restorePlan().Waiting; len(got) > 0 {
		t.Errorf("a restore waits with %v", got)
	}
}

func TestTheReplacementOfAWaitingPolicySaysThatTheTargetLacksIt(t *testing.T) {
	loose := waitingPolicy("notes", 3600, 2)
	c, target := newClusterWithPolicies(t, memory.MendedVersion, waitingPolicy("notes", 1, 2))
	waitsOnlyForTheFloor := func() bool {
		return len(c.call(wire.Call{Verb: wire.SetPolicy, Policy: &loose}).Policy.WaitingFor) == 1
	}
	target.down = true
	for range 2 {
		if waitsOnlyForTheFloor() {
			t.Fatal("the replacement seems done, and the target does not know")
		}
		c.wait(5 * time.Second)
	}
	if deleting := c.status().Deleting; len(deleting) > 0 {
		t.Errorf("the status is deleting %v", deleting)
	}
	target.down = false
	c.until("the target has the replacement", waitsOnlyForTheFloor)
	if got := c.restorePlan().Waiting; !slices.Equal(got, []wire.Policy{loose}) {
		t.Errorf("a restore waits with %v", got)
	}
}

func TestAWaitingPolicySaysThatTheTargetLacksTheDeletionBeforeIt(t *testing.T) {
	loose := waitingPolicy("notes", 3600, 2)
	c, target := newClusterWithPolicies(t, memory.MendedVersion, waitingPolicy("notes", 1, 2))
	target.down = true
	c.call(wire.Call{Verb: wire.DeletePolicy, Policy: &wire.Policy{Namespace: loose.Namespace}})
	if reasons := c.call(wire.Call{Verb: wire.SetPolicy, Policy: &loose}).Policy.WaitingFor; len(reasons) < 2 {
		t.Errorf("it waits only for %q", reasons)
	}
}
