package control_test

import (
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var atTarget = &wire.BackupCall{Target: wire.Target{Location: "/backups"}}

// withBackups returns a cluster whose nodes run the version that it was founded at.
func withBackups(t *testing.T, floor memory.Version, call wire.Call) *cluster {
	g := genesis(3, 3, 1)
	g.StoreVersion = floor
	c := found(t, g)
	for _, member := range g.Members {
		c.apply(wire.Command{Reports: []wire.NodeReport{{Node: member.ID, StoreVersion: floor}}})
	}
	c.time = 1
	c.ok(call)
	c.obeyBackups()
	return c
}

func (c *cluster) obeyBackups() {
	s, order := c.follow(0, true), c.View().Orders.Backup
	s.Backup = wire.BackupProgress{Step: order.Step, Closed: order.Closed, Loaded: order.Restore != nil, Part: wire.Part{Backup: order.Take, Range: s.Range}}
	c.report(s)
}

func (c *cluster) endTask(kind wire.TaskKind, result wire.TaskResult) {
	c.t.Helper()
	result.Task = *c.Task()
	want(c.t, "the task", result.Task.Kind, kind)
	c.apply(wire.Command{Tasks: []wire.TaskResult{result}})
	c.Machine = load(c.t, c.store) // as a new leader would
}

func (c *cluster) backups() *wire.Backups { return c.ok(wire.Call{Verb: wire.GetBackups}).Backups }

func TestARestoreIsRefusedOnlyOnceItsClaimIsGivenBack(t *testing.T) {
	tooNew := &wire.RestorePlan{Rules: wire.Rules{Fences: memory.Versions{Store: newest}}}
	for _, planned := range []wire.TaskResult{{Problem: "a gap"}, {Plan: tooNew}} {
		c := withBackups(t, memory.StrictVersion, wire.Call{Verb: wire.RestoreBackup, Backup: atTarget})
		c.endTask(wire.ListenTask, wire.TaskResult{})
		c.endTask(wire.PlanTask, planned)
		c.endTask(wire.ReleaseTask, wire.TaskResult{Problem: "the target is down"})
		want(t, "with the claim", c.backups().Restore.State, wire.RestoreChecking)
		c.endTask(wire.ReleaseTask, wire.TaskResult{})
		want(t, "without it", c.backups().Restore.State, wire.RestoreRefused)
	}
}

func TestBelowItsStoreFloorOnlyARehearsalIsPlanned(t *testing.T) {
	for _, rehearsal := range []bool{false, true} {
		c := withBackups(t, memory.DerivedVersion, wire.Call{Verb: wire.RestoreBackup, Backup: &wire.BackupCall{Target: atTarget.Target, Rehearsal: rehearsal}})
		want(t, "it may succeed", c.Task().Obstacle == nil, rehearsal)
		c.endTask(wire.PlanTask, wire.TaskResult{Problem: "refused"})
		want(t, "the state", c.backups().Restore.State, wire.RestoreRefused)
	}
}

func TestAStopWaitsForOldBinariesAndListsNoBackupAsComplete(t *testing.T) {
	for _, version := range []memory.Version{memory.DerivedVersion, memory.StrictVersion} {
		c := withBackups(t, version, wire.Call{Verb: wire.SetTarget, Backup: atTarget})
		c.endTask(wire.OwnTask, wire.TaskResult{})
		c.obeyBackups()
		c.endTask(wire.SealTask, wire.TaskResult{})
		want(t, "complete", c.backups().Kept[0].Complete, true)
		c.ok(wire.Call{Verb: wire.StopBackups})
		c.obeyBackups()
		want(t, "complete in a stop", c.backups().Kept[0].Complete, false)
		want(t, "the stop may end", c.Task().Obstacle == nil, version == memory.StrictVersion)
	}
}

func TestARestoreTakesTheTargetOverByItsPlan(t *testing.T) {
	for _, claim := range []uint64{0, 5} { // store version 2 took none
		c := withBackups(t, memory.StrictVersion, wire.Call{Verb: wire.RestoreBackup, Backup: atTarget})
		c.endTask(wire.ListenTask, wire.TaskResult{})
		c.endTask(wire.PlanTask, wire.TaskResult{Plan: &wire.RestorePlan{Backup: 7, Claim: claim}})
		c.obeyBackups()
		want(t, "its base", c.Task().Base, 7)
		want(t, "it lacks a claim", c.Task().Unclaimed, claim == 0)
		c.endTask(wire.OwnTask, wire.TaskResult{})
		want(t, "the base in its pulses", c.Pulse().Base, 7)
	}
}

func TestARestoreOrdersAPolicyWhoseFloorWasBeingRaised(t *testing.T) {
	turns := wire.Policy{Namespace: memory.NewNamespace("turns"), MaxTTLSeconds: 60, Version: 2}
	for floor, ordered := range map[memory.Version]int{memory.StrictVersion: 0, memory.MendedVersion: 1} {
		c := withBackups(t, floor, wire.Call{Verb: wire.RestoreBackup, Backup: atTarget})
		c.endTask(wire.ListenTask, wire.TaskResult{})
		want(t, "the floor that the plan goes by", c.Task().Floor, floor)
		c.endTask(wire.PlanTask, wire.TaskResult{Plan: &wire.RestorePlan{Rules: wire.Rules{Fences: memory.Versions{App: 2}}, Waiting: []wire.Policy{turns}}})
		c.obeyBackups()
		want(t, "the policies that are ordered", len(c.View().Orders.Policies.Active), ordered)
		c.endTask(wire.OwnTask, wire.TaskResult{})
		c.obeyBackups()
		want(t, "those in the next pulse", len(c.Pulse().Ordered.Active), ordered)
	}
}
