package check_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

const ms check.Time = 1000

// A run drives the workload and a release history against a store, in made-up
// time, with skewed clocks and lost requests and replies.
type run struct {
	*store
	check.History
	rng      *rand.Rand
	world    *workload.World
	releases workload.Releases
	version  memory.Version
	clock    check.Time
	events   []event
	left     int        // calls
	horizon  check.Time // when the last reply that is under way will have arrived
	faulty   check.Time // until when messages are lost
}

type event struct {
	at check.Time
	do func()
}

func record(seed uint64, calls int, f flaw, cfg workload.Config) *check.History {
	cfg.Seed = seed
	r := &run{
		store: &store{flaw: f, owners: map[string]*owner{}, outcomes: map[string]outcome{}, policies: map[memory.Namespace]policy{}},
		rng:   rand.New(rand.NewPCG(seed, 1)), world: workload.New(cfg), version: 1, clock: 1_800_000_000_000 * ms, left: calls,
	}
	for i := range 6 {
		p := r.world.Process(fmt.Sprint("p", i), 1)
		p.Derives = slices.Contains(withSources, f)
		p.Guards, p.AsksErases = p.Derives, p.Derives
		r.call(p)
	}
	if slices.Contains(withSources, f) {
		r.at(r.clock+1000*ms, r.raiseStoreFloor)
	}
	r.after(2000*ms, r.release)
	r.after(5000*ms, r.policy)
	r.after(9000*ms, r.crash)
	for len(r.events) > 0 {
		next := r.events[0]
		r.events, r.clock = r.events[1:], next.at
		skewed := memory.Time(r.clock + r.upTo(1000*ms) - 500*ms)
		if r.now = max(r.now, skewed); f == timeGoesBack {
			r.now = skewed
		}
		next.do()
	}
	return &r.History
}

func (r *run) upTo(d check.Time) check.Time { return 1 + check.Time(r.rng.Int64N(int64(d))) }

// after does something within a delay, unless the calls have run out.
func (r *run) after(d check.Time, do func()) {
	if r.left > 0 {
		r.at(r.clock+r.upTo(d), do)
	}
}

func (r *run) at(t check.Time, do func()) {
	r.events = slices.Insert(r.events, sort.Search(len(r.events), func(i int) bool { return r.events[i].at > t }), event{t, do})
}

func (r *run) call(p *workload.Process) {
	if r.left--; r.rng.IntN(12) == 0 {
		p.Version = r.version
	}
	call, start := p.Next(&r.releases, r.clock), r.clock
	finish := func(results []check.Result, err error) {
		r.Calls = append(r.Calls, p.Finish(call, start, r.clock, results, err))
		r.after(200*ms, func() { r.call(p) })
	}
	if r.clock < r.faulty && r.rng.IntN(3) == 0 {
		r.at(r.clock+300*ms, func() { finish(nil, memory.OutcomeUnknown) })
		if version := p.Version; r.rng.IntN(2) == 0 {
			r.at(r.clock+r.upTo(2000*ms), func() { _, _ = r.do(call, version) })
		}
		return
	}
	r.at(r.clock+r.upTo(30*ms), func() {
		results, err := r.do(call, p.Version)
		end := r.clock + r.upTo(60*ms)
		if slices.ContainsFunc(call.Ops, func(op wire.Op) bool { return op.Kind.Erases() }) && r.flaw != eraseSkipsHorizon {
			end = max(end, r.horizon)
		}
		if err == nil && r.flaw == deniesWrites && r.rng.IntN(20) == 0 {
			err = memory.Overloaded
		}
		r.horizon = max(r.horizon, end)
		r.at(end, func() { finish(results, err) })
	})
}

func (r *run) crash() {
	r.faulty = r.clock + 1500*ms
	r.Faults = append(r.Faults, check.Fault{Kind: check.PowerLoss, Start: r.clock + 200*ms, End: r.faulty},
		check.Fault{Kind: "lost messages", Start: r.clock, End: r.faulty})
	before, renames := r.copyOwners(), slices.Clone(r.renames)
	r.at(r.clock+200*ms, func() {
		if !slices.EqualFunc(renames, r.renames, func(a, b wire.Rename) bool { return a.State == b.State }) {
			return
		}
		switch r.flaw {
		case losesLastWrites:
			r.owners = before
		case losesRows:
			for _, o := range r.owners {
				o.rows = o.rows[:len(o.rows)/2]
			}
		case readsFromOldLeader:
			current := r.owners
			r.owners = before
			r.at(r.clock+40*ms, func() { r.owners = current })
		default:
		}
	})
	r.after(20_000*ms, r.crash)
}

// step makes an admin call, whose change takes hold somewhere between it and its reply.
func (r *run) step(call wire.Call, change func() wire.Reply, then func()) {
	start := r.clock
	r.after(300*ms, func() {
		reply := change()
		r.at(max(r.horizon, r.clock+r.upTo(300*ms)), func() {
			r.Steps = append(r.Steps, check.Step{Start: start, End: r.clock, Call: call, Reply: reply})
			r.releases.Observe(reply.Migration)
			r.after(3000*ms, then)
		})
	})
	if call.Migration != nil {
		r.releases.Observe(&wire.MigrationStatus{Migration: *call.Migration, State: wire.Preparing})
	}
	r.Steps = append(r.Steps, check.Step{Start: start, End: start + 1, Call: call})
}

// A long run stops changing the rules, since the sound store is slow with many.
func (r *run) isLong() bool { return r.version > 16 }

func (r *run) release() {
	if r.isLong() {
		return
	}
	r.version++
	m := r.world.DrawRekey(&r.releases, r.rng, r.version)
	status := func(state wire.MigrationState) wire.Reply {
		return wire.Reply{Migration: &wire.MigrationStatus{Migration: m, State: state}}
	}
	opened := false
	r.step(wire.Call{Verb: wire.StartMigration, Migration: &m}, func() wire.Reply {
		if opened = r.open(m); !opened {
			return status(wire.Refused)
		}
		return status(wire.Moving)
	}, func() {
		end := func(verb wire.Verb, names wire.RenameState, state wire.MigrationState) {
			r.step(wire.Call{Verb: verb, Name: m.Name}, func() wire.Reply { r.close(names); return status(state) }, r.release)
		}
		switch {
		case !opened:
			r.release()
		case r.rng.IntN(2) == 0:
			end(wire.RollBackMigration, wire.OldNames, wire.RolledBack)
		default:
			r.step(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: m.Version}, func() wire.Reply {
				r.floor = m.Version
				return raised(m.Version)
			}, func() { end(wire.CommitMigration, wire.NewNames, wire.Committed) })
		}
	})
}

func (r *run) raiseStoreFloor() {
	r.step(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.StoreFleet, Version: memory.WholeVersion}, func() wire.Reply {
		reply := raised(memory.WholeVersion)
		r.tellsErases, reply.Floor.Fleet, reply.Floor.Proof.Fleet = true, memory.StoreFleet, memory.StoreFleet
		return reply
	}, func() {})
}

func raised(version memory.Version) wire.Reply {
	fence := wire.Fence{Version: version, Index: 9}
	return wire.Reply{Floor: &wire.FloorStatus{
		Fleet: memory.AppFleet, State: wire.Raised, Floor: version, Target: version,
		Proof: &wire.DrainProof{
			Fleet: memory.AppFleet, From: version - 1, Version: version, ClosedTick: 3, FenceTick: 8, RaisedTick: 9,
			OldLeases: []wire.LeaseID{4}, Leases: []wire.LeaseEnd{{Lease: 4, LastTick: 7, Ended: wire.Lapsed, AtTick: 8}},
			Shards: []wire.ShardFence{
				{Shard: 1, Range: wire.Range{Last: 99}, Fence: fence},
				{Shard: 2, Range: wire.Range{First: 100, Last: wire.Everywhere.Last}, Fence: fence},
			},
		},
	}}
}

func (r *run) policy() {
	if r.isLong() {
		return
	}
	policy := r.world.DrawPolicy(&r.releases, r.rng, 1)
	r.step(wire.Call{Verb: wire.SetPolicy, Policy: &policy}, func() wire.Reply {
		if !r.setPolicy(policy) {
			return wire.Reply{Err: &memory.Error{Code: memory.InvalidRequest}} // the causes have tests of their own
		}
		return wire.Reply{Policy: &wire.PolicyStatus{State: wire.PolicyActive}}
	}, func() {
		r.after(8000*ms, func() {
			r.step(wire.Call{Verb: wire.DeletePolicy, Policy: &policy}, func() wire.Reply {
				for _, o := range r.owners {
					r.expire(o)
				}
				delete(r.policies, policy.Namespace)
				return wire.Reply{Policy: &wire.PolicyStatus{State: wire.PolicyDeleted}}
			}, r.policy)
		})
	})
}
