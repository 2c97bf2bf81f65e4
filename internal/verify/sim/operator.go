package sim

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// operate draws a release history for as long as the storm lasts, and then
// finishes what it has begun.
func (w *world) operate() {
	w.must(wire.Call{Verb: wire.GetStatus})
	for w.now < w.calmAt {
		switch {
		case w.oneIn(4):
			w.changePolicy()
		case w.MixedBinaries && !w.upgrading() && w.oneIn(3):
			w.raiseStoreFloor()
		default:
			w.release()
			w.renameStranger()
		}
		w.linger()
	}
}

func (w *world) linger() { w.sleep(w.anyScale(20*time.Millisecond, 2500*time.Millisecond)) }

// release ships the next version, mostly with a re-key, and keeps it or takes it back.
func (w *world) release() {
	old, next, rekey := w.fleet.version, w.fleet.version+1, ""
	if !w.oneIn(6) {
		rekey = w.startRekey(next)
	}
	w.roll(next)
	w.linger()
	if w.oneIn(2) && w.takeBack(old, next, rekey) {
		return
	}
	if w.fleet.version != next {
		w.roll(next)
	}
	if rekey != "" && w.oneIn(3) {
		w.ask(wire.Call{Verb: wire.CommitMigration, Name: rekey})
	}
	w.raise(memory.AppFleet, next)
	// A rollback comes too late now. If it is taken, the checker must see its end.
	if rekey != "" && (w.oneIn(2) || !w.finishRekey(wire.RollBackMigration, rekey)) {
		w.finishRekey(wire.CommitMigration, rekey)
	}
}

// takeBack reports false if the release has turned out to be forward-only.
func (w *world) takeBack(old, next memory.Version, rekey string) bool {
	if w.oneIn(3) {
		w.ask(wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: next, Evict: w.oneIn(2)})
		w.sleep(w.anyScale(time.Millisecond, time.Second))
		if reply := w.ask(wire.Call{Verb: wire.WithdrawRaise, Fleet: memory.AppFleet}); reply.Err != nil || reply.Floor.Floor >= next {
			return false
		}
		w.count(raiseWithdrawn)
	}
	w.roll(old)
	if rekey == "" {
		return true
	}
	ended := w.finishRekey(wire.RollBackMigration, rekey)
	if ended {
		w.eraseWithdrawn()
	}
	return ended
}

// startRekey returns the name of the migration that it has started, or nothing if that was refused.
func (w *world) startRekey(version memory.Version) string {
	var spec wire.Migration
	w.changeReleases(func(r *workload.Releases) { spec = w.records.DrawRekey(r, w.Rand, version) })
	w.openRekey = spec.Name
	get := wire.Call{Verb: wire.GetMigration, Name: spec.Name}
	prepared := func(r wire.Reply) bool { return r.Migration.State != wire.Preparing }
	if w.oneIn(8) {
		if !w.start(wire.Call{Verb: wire.StartMigration, Migration: &spec, DryRun: true}) {
			return ""
		}
		w.poll(get, prepared)
	}
	if !w.startHandingOver(wire.Call{Verb: wire.StartMigration, Migration: &spec, RowsPerSecond: new(pick(w.dice, 0, wire.Unthrottled, 5, 20))}) {
		return ""
	}
	if w.oneIn(8) {
		// The operator hurries on. Someone still watches, or the checker would have
		// to allow for either set of names all along.
		w.after(nil, 0, func() { w.poll(get, prepared) })
	} else {
		w.poll(get, prepared)
	}
	w.searchForPatterns(&spec)
	if w.oneIn(5) {
		w.ask(wire.Call{Verb: wire.PaceMigration, Name: spec.Name, Paused: new(true)})
		w.linger()
		w.ask(wire.Call{Verb: wire.PaceMigration, Name: spec.Name, Paused: new(false)})
	}
	return spec.Name
}

// start reports whether a migration was taken on.
func (w *world) start(call wire.Call) bool {
	reply, justly := w.ask(call), false
	if reply.Err == nil {
		return true
	}
	w.changeReleases(func(r *workload.Releases) { justly = r.Refuse() })
	// The checker demands the cause.
	if justly && reply.Err.Code == memory.Conflict {
		w.count(reuseRefused)
	} else if reply.Err.Code != memory.NeedsFloor && reply.Err.Code != memory.Conflict {
		w.fail("%s was refused: %w", wire.JSON(call), reply.Err)
	}
	w.openRekey = ""
	return false
}

// finishRekey commits or rolls back, and reports whether the migration has ended.
func (w *world) finishRekey(verb wire.Verb, name string) bool {
	call, patientUntil := wire.Call{Verb: verb, Name: name}, w.now+w.patience()
	for ; ; w.sleep(w.between(0, pollEvery)) {
		impatient := w.now >= patientUntil
		call.Evict = impatient && verb == wire.RollBackMigration
		reply := w.ask(call)
		refused := reply.Err != nil
		if refused {
			reply = w.must(wire.Call{Verb: wire.GetMigration, Name: name})
		}
		switch status := reply.Migration; {
		case status.Gap != nil:
			w.fail("a rollback found a gap, though no evidence was removed: %s", *status.Refusal)
		case status.State == wire.Committed, status.State == wire.Refused, status.State == wire.RolledBack:
			w.openRekey = ""
			w.count(Case("re-keys " + status.State))
			if status.Report != nil {
				w.verified(control.VerifyRollback(status.Report))
			}
			return true
		case refused && status.Collision == nil && verb == wire.RollBackMigration:
			return false
		case impatient && (status.Paused || status.RowsPerSecond < 100 && status.RowsPerSecond > 0):
			w.ask(wire.Call{Verb: wire.PaceMigration, Name: name, Paused: new(false), RowsPerSecond: new(0)})
		}
	}
}

// patience is how long the operator waits for holdouts before evicting them.
func (w *world) patience() time.Duration { return pick(w.dice, 0, w.between(0, 5*time.Second)) }

func (w *world) raise(fleet memory.Fleet, version memory.Version) {
	for patientUntil := w.now + w.patience(); ; w.sleep(w.between(0, pollEvery)) {
		reply := w.ask(wire.Call{Verb: wire.RaiseFloor, Fleet: fleet, Version: version, Evict: w.now >= patientUntil})
		if reply.Err == nil && reply.Floor.State == wire.Raised && reply.Floor.Floor >= version {
			w.verified(floor.Verify(reply.Floor.Proof))
			for _, end := range reply.Floor.Proof.Leases {
				w.count(Case("leases " + end.Ended + " in a drain"))
			}
			return
		}
	}
}

func (w *world) verified(err error) {
	if err != nil {
		w.fail("the store's own proof does not verify: %w", err)
	}
}

// raiseStoreFloor upgrades the nodes, but perhaps not the last, and the fleet.
func (w *world) raiseStoreFloor() {
	w.oldestBinary = memory.StoreVersion
	w.roll(w.fleet.version)
	for i, m := range w.machines {
		if m.binary < memory.StoreVersion && (i < w.Nodes-1 || w.lost != nil || w.oneIn(2)) {
			upgrade := func() {
				m.binary = memory.StoreVersion
				w.during(plannedRestart, func() bool { return w.restartGently(m) })
			}
			if w.inTurn(upgrade); m.binary < memory.StoreVersion { // the storm has ended first
				upgrade()
			}
		}
	}
	w.storeRaiseAsked = true
	w.raise(memory.StoreFleet, memory.StoreVersion)
	w.count(storeFloorRaised)
	w.floorRaisedAt = memory.Time(w.time())
}

// changePolicy sets or deletes one. A policy for the next version is left waiting.
func (w *world) changePolicy() {
	call := wire.Call{Verb: wire.SetPolicy}
	if len(w.policies) > 0 && w.oneIn(2) {
		call.Verb, call.Policy = wire.DeletePolicy, &wire.Policy{Namespace: w.policies[0]}
		w.policies = w.policies[1:]
	} else {
		call.Policy = new(w.records.DrawPolicy(w.releases, w.Rand, w.fleet.version+pick[memory.Version](w.dice, 0, 0, 1)))
		w.policies = append(w.policies, call.Policy.Namespace)
	}
	switch err := w.ask(call).Err; {
	case err == nil:
	case err.Code == memory.NeedsFloor, err.Code == memory.Conflict:
		return // the checker demands the cause
	case err.Code == memory.NotFound && call.Verb == wire.DeletePolicy && !w.hasSetPolicy(call.Policy.Namespace):
		return
	}
	if call.Policy.Version > w.fleet.version {
		w.must(call)
		return
	}
	for {
		switch reply := w.ask(call); {
		case reply.Err != nil && reply.Err.Code == memory.Conflict && call.Verb == wire.DeletePolicy:
			return // as above
		case reply.Err != nil:
			w.fail("%s was refused: %w", wire.JSON(call), reply.Err)
			w.suspend()
		case reply.Policy.State != wire.PolicyWaiting:
			return
		}
		w.sleep(w.between(0, pollEvery))
	}
}

// hasSetPolicy reports whether a policy on the namespace was ever confirmed.
func (w *world) hasSetPolicy(ns memory.Namespace) bool {
	return slices.ContainsFunc(w.history.Steps, func(step check.Step) bool {
		return step.Call.Verb == wire.SetPolicy && step.Call.Policy.Namespace == ns && step.Reply.Err == nil
	})
}

const reuseRefused Case = "re-keys refused for reusing a name"

const pollEvery = 400 * time.Millisecond

func (w *world) poll(call wire.Call, done func(wire.Reply) bool) {
	for !done(w.must(call)) {
		w.sleep(w.between(0, pollEvery))
	}
}

// must makes a call that the store has no cause to refuse.
func (w *world) must(call wire.Call) wire.Reply {
	reply := w.ask(call)
	if reply.Err != nil {
		w.fail("%s was refused: %w", wire.JSON(call), reply.Err)
		w.suspend()
	}
	return reply
}

// ask repeats a call until the control group has answered, and records each try.
func (w *world) ask(call wire.Call) wire.Reply {
	for {
		at := len(w.history.Steps)
		w.history.Steps = append(w.history.Steps, check.Step{
			Start: w.time(), End: check.Never, Call: call, Reply: wire.Reply{Err: &memory.Error{Code: memory.OutcomeUnknown}},
		})
		var reply wire.Reply
		err := w.operator.await(func(wake func()) *session.Call { return w.operator.Control(&call, &reply, wake) }).Err()
		reply.Err = err
		step := &w.history.Steps[at]
		step.End, step.Reply = w.time(), reply
		w.traceStep(step)
		w.confirmedStep(&reply)
		if reply.Migration != nil && reply.Migration.Name == w.openRekey {
			w.changeReleases(func(r *workload.Releases) { r.Observe(reply.Migration) })
		}
		if err == nil || err.Code != memory.Unavailable && err.Code != memory.OutcomeUnknown {
			return reply
		}
	}
}

// changeReleases leaves the old copy with the apps that have not heard yet.
func (w *world) changeReleases(change func(*workload.Releases)) {
	w.releases = &workload.Releases{Rekeys: slices.Clone(w.releases.Rekeys)}
	change(w.releases)
}

// askNode returns a node's account of itself, or nil.
func (w *world) askNode(m *machine, call wire.NodeCall) *wire.NodeReply {
	var reply wire.NodeReply
	if w.operator.await(func(wake func()) *session.Call { return w.operator.AskNode(m.name, &call, &reply, wake) }).Err() != nil {
		return nil
	}
	return &reply
}
