package check_test

import (
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// script returns steps that follow each other, a second apart.
func script(steps ...check.Step) []check.Step {
	for i := range steps {
		steps[i].Start = check.Time(i+1) * 1000 * ms
		steps[i].End = steps[i].Start + ms
	}
	return steps
}

// expect demands a violation of the promise with these words, or none if there are no words.
func expect(t *testing.T, history check.History, promise check.Promise, words string) {
	t.Helper()
	report := check.Judge(&history, check.Options{})
	if err := report.Wrong(); words == "" && err != nil {
		t.Errorf("a false alarm: %v", err)
	} else if words != "" && (report.Broken[promise] == 0 || !strings.Contains(err.Error(), words)) {
		t.Errorf("want %s broken by %q, got: %v", promise, words, err)
	}
}

var raise = wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: 2}

func TestDrainProofs(t *testing.T) {
	for name, test := range map[string]struct {
		spoil func(*wire.FloorStatus)
		words string
	}{
		"sound":               {func(*wire.FloorStatus) {}, ""},
		"none":                {func(f *wire.FloorStatus) { f.Proof = nil }, "no proof"},
		"a silent shard":      {func(f *wire.FloorStatus) { f.Proof.Shards = f.Proof.Shards[:1] }, "hash space"},
		"a hole":              {func(f *wire.FloorStatus) { f.Proof.Shards[1].Range.First++ }, "hash space"},
		"an old fence":        {func(f *wire.FloorStatus) { f.Proof.Shards[1].Version = 1 }, "shard 2"},
		"a lease with no end": {func(f *wire.FloorStatus) { f.Proof.Leases = nil }, "lease 4"},
		"a lease cut short":   {func(f *wire.FloorStatus) { f.Proof.Leases[0].LastTick = 8 }, "lease 4"},
		"a fence too soon":    {func(f *wire.FloorStatus) { f.Proof.FenceTick = 7 }, "lease 4"},
		"a holdout left out":  {func(f *wire.FloorStatus) { f.Proof.OldLeases = nil }, "held up the raise"},
		"too high a floor":    {func(f *wire.FloorStatus) { *f = *raised(3).Floor }, "unasked"},
	} {
		t.Run(name, func(t *testing.T) {
			draining := &wire.FloorStatus{Fleet: memory.AppFleet, State: wire.Draining, Floor: 1, Target: 2, Holdouts: []wire.Holder{{Lease: 4}}}
			done := raised(2)
			test.spoil(done.Floor)
			steps := script(check.Step{Call: raise, Reply: wire.Reply{Floor: draining}}, check.Step{Call: raise, Reply: done})
			expect(t, check.History{Steps: steps}, check.Fenced, test.words)
		})
	}
}

func TestFloorNeverFalls(t *testing.T) {
	status := wire.Reply{Status: &wire.Status{Floors: memory.Versions{App: 1, Store: 1}}}
	steps := script(check.Step{Call: raise, Reply: raised(2)}, check.Step{Call: wire.Call{Verb: wire.GetStatus}, Reply: status})
	expect(t, check.History{Steps: steps}, check.Fenced, "fell")
}

func TestFenceCutsOffContentButNotAcknowledgements(t *testing.T) {
	for _, fleet := range memory.Fleets {
		const floor = memory.StoreVersion
		step := check.Step{Call: raise, Reply: raised(floor)}
		step.Call.Fleet, step.Call.Version, step.Reply.Floor.Fleet = fleet, floor, fleet
		call := check.Call{Version: floor, StoreVersion: floor - 1, Owner: "o", End: 2000 * ms, Ops: []check.Op{{Kind: wire.EraseOwner}}, Results: []check.Result{{Epoch: 1}}}
		if fleet == memory.AppFleet {
			call.Version, call.StoreVersion = floor-1, floor
		}
		expect(t, check.History{Steps: script(step), Calls: []check.Call{call}}, check.Fenced, "")
		call.Ops, call.Results = []check.Op{{Kind: wire.Get, Key: "k"}}, []check.Result{{}}
		expect(t, check.History{Steps: script(step), Calls: []check.Call{call}}, check.Fenced, "served after")
	}
}

func TestRollbackDecisions(t *testing.T) {
	m := wire.Migration{Name: "m", Version: 2, From: wire.Pattern{Key: new("{id}")}, To: wire.Pattern{Key: new("v2:{id}")}}
	step := func(verb wire.Verb, state wire.MigrationState, ranges ...wire.Range) check.Step {
		status := &wire.MigrationStatus{Migration: m, State: state, Report: &wire.RollbackReport{AppFence: 1}}
		for _, r := range ranges {
			status.Report.Shards = append(status.Report.Shards, wire.ShardRollback{Range: r})
		}
		return check.Step{Call: wire.Call{Verb: verb, Name: m.Name}, Reply: wire.Reply{Migration: status}}
	}
	var (
		start      = step(wire.StartMigration, wire.Moving)
		commit     = step(wire.CommitMigration, wire.Committed)
		rollBack   = step(wire.RollBackMigration, wire.RolledBack, wire.Everywhere)
		partly     = step(wire.RollBackMigration, wire.RolledBack, wire.Range{Last: 7})
		refuse     = check.Step{Call: rollBack.Call, Reply: wire.Reply{Err: &memory.Error{Code: memory.RollbackRefused}}}
		fence      = check.Step{Call: raise, Reply: raised(2)}
		noEvidence = []check.Fault{{Kind: check.EvidenceRemoved, Start: 1500 * ms, End: check.Never}}
	)
	for name, test := range map[string]struct {
		history check.History
		promise check.Promise
		words   string
	}{
		"rolled back":                  {check.History{Steps: script(start, rollBack)}, "", ""},
		"refused after the fence":      {check.History{Steps: script(start, fence, refuse, commit)}, "", ""},
		"refused without evidence":     {check.History{Steps: script(start, refuse), Faults: noEvidence}, "", ""},
		"refused for nothing":          {check.History{Steps: script(start, refuse)}, check.Available, "without cause"},
		"rolled back after the fence":  {check.History{Steps: script(start, fence, rollBack)}, check.ProvenRollback, "fence"},
		"rolled back without evidence": {check.History{Steps: script(start, rollBack), Faults: noEvidence}, check.ProvenRollback, "evidence"},
		"rolled back in part":          {check.History{Steps: script(start, partly)}, check.ProvenRollback, "hash space"},
		"committed and rolled back":    {check.History{Steps: script(start, fence, commit, rollBack)}, check.ProvenRollback, "after it was"},
		"committed below the floor":    {check.History{Steps: script(start, commit)}, check.ProvenRollback, "below its floor"},
	} {
		t.Run(name, func(t *testing.T) { expect(t, test.history, test.promise, test.words) })
	}
}

// A call without an end is excused only if the history ends soon after its start.
func TestAStoreThatFallsSilentIsNotLive(t *testing.T) {
	get := check.Call{Version: 1, Owner: "o", End: ms, Ops: []check.Op{{Kind: wire.Get, Key: "k"}}, Results: []check.Result{{}}}
	calls := []check.Call{get}
	for get.End, get.Results, get.Err = check.Never, nil, memory.OutcomeUnknown; len(calls) < 60; calls = append(calls, get) {
		get.Start += 1000 * ms
	}
	expect(t, check.History{Calls: calls}, check.Available, "outside faults failed")
}

func TestOnlyLostEvidenceLetsAKeysEraseFailIfOwnerEpoch(t *testing.T) {
	put := callOn(wire.Put, 30*ms, 31*ms, check.Result{}, "a")
	put.Ops[0].IfOwnerEpoch, put.Results, put.Err = new(uint64(0)), nil, memory.StaleEpoch
	calls := []check.Call{callOn(wire.EraseKey, 10*ms, 11*ms, check.Result{Epoch: 1}, "a"), put}
	removed := func(owner string, at check.Time) check.History {
		return check.History{Calls: calls, Faults: []check.Fault{{Kind: check.EvidenceRemoved, Target: owner, Start: at, End: at + ms}}}
	}
	expect(t, removed("o", 20*ms), check.Linearizable, "")
	for _, history := range []check.History{{Calls: calls}, removed("o", 5*ms), removed("o", 40*ms), removed("another", 20*ms)} {
		expect(t, history, check.Linearizable, "nothing can have caused that")
	}
}
