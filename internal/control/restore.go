package control

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/wire"
)

// A restore takes a new cluster through these steps:
//
//	closing   Every shard shows that it never held a record, and stops serving.
//	checking  The leader listens for the target's cluster, claims the target, and
//	          only then shows that the backup is whole, and its evidence too.
//	loading   The cluster takes on the lost one's rules, and shards prove and load their rows.
//	opening   The target has been taken over, and shards serve.
//
// It can be refused in the first two, and has given its claim back by then. After
// those it waits for whatever is in its way.
type restore struct {
	wire.RestoreStatus
	Stream uint64 `json:"stream"`

	LaterCommits int `json:"later_commits,omitzero"` // as in its plan

	Answers *wire.RestoreAnswers `json:"answers,omitempty"`

	UndoLeap bool   `json:"undo_leap,omitzero"`
	Claiming bool   `json:"claiming,omitzero"` // from here on the target may hold its claim
	Refusing string `json:"refusing,omitzero"` // the refusal, until the claim is given back
}

var errCannotClaim = fmt.Errorf("below a store floor of %d a cluster cannot claim the target, so it could miss an erase; "+
	"restore into a new cluster of this binary, or raise the floor", memory.StrictVersion)

// restoring reports whether the cluster is closed, or has yet to open.
func (m *Machine) restoring() bool { return m.backups.Restore != nil && m.backups.Restore.Running() }

func (m *Machine) startRestore(call *wire.BackupCall) *memory.Error {
	b := &m.backups
	if r := b.Restore; r != nil && r.State != wire.RestoreRefused {
		if r.Location == call.Location && r.Rehearsal == call.Rehearsal && (call.Time == 0 || call.Time == r.Backup) && call.Until == r.Until {
			return nil
		}
		return memory.Errorf(memory.Conflict, "this cluster is %s from %s; restore into a new one", r.State, r.Location)
	}
	if b.State != "" || len(m.migrations) > 0 || m.policies.Ordered.Revision > 0 || len(m.policies.Waiting) > 0 ||
		m.floors.App.Raise != nil || m.floors.Store.Raise != nil {
		return memory.Errorf(memory.Conflict, "this cluster has had a backup target, a migration or a policy, or is raising a floor; restore into a new one")
	}
	b.Problem, b.Restore = "", &restore{Stream: m.newStream(), RestoreStatus: wire.RestoreStatus{
		State: wire.RestoreClosing, Location: call.Location, Backup: call.Time, Until: call.Until, Rehearsal: call.Rehearsal, StartedAt: m.time,
	}}
	b.Restore.UndoLeap = call.UndoLeap && m.mendsBackups()
	b.Restore.Answers = call.Answers
	b.order(func(o *wire.BackupOrder) { o.Closed = true })
	return nil
}

// checkSameBackup is the leader's, before it logs a call. startRestore cannot tell a repeat from a call that adds or drops
// the backup's name, since the plan puts its choice in place of what was asked for. The audit trail still has that.
func (m *Machine) checkSameBackup(call *wire.BackupCall) *memory.Error {
	r := m.backups.Restore
	if call == nil || r == nil || r.State == wire.RestoreRefused {
		return nil
	}
	for _, entry := range slices.Backward(m.trail) {
		if entry.Action != wire.RestoreBackup || entry.Outcome != "ok" {
			continue
		}
		var accepted wire.Call
		err := json.Unmarshal(entry.Details, &accepted)
		if err != nil || accepted.Backup == nil || accepted.Backup.Time == call.Time {
			return nil
		}
		asked := "without --backup"
		if named := accepted.Backup.Time; named != 0 {
			asked = fmt.Sprint("with --backup ", named)
		}
		return memory.Errorf(memory.Conflict, "this cluster's restore from %s was started %s; repeat that command, or restore into a new cluster", r.Location, asked)
	}
	return nil
}

// admitWhileRestoring keeps other changes of the rules from crossing the restore's.
func (m *Machine) admitWhileRestoring(verb wire.Verb) *memory.Error {
	changesRules := []wire.Verb{wire.RaiseFloor, wire.StartMigration, wire.CommitMigration, wire.RollBackMigration,
		wire.SetPolicy, wire.DeletePolicy, wire.SetTarget, wire.TakeBackup, wire.AdoptTarget, wire.StopBackups}
	if m.restoring() && slices.Contains(changesRules, verb) {
		return memory.Errorf(memory.Conflict, "the cluster is being restored from a backup; wait for that to end")
	}
	return nil
}

func (b *backups) obeyed(s *wire.ShardReport) bool { return s.Backup.Step == b.Order.Step }

func (b *backups) loaded(s *wire.ShardReport) bool { return b.obeyed(s) && s.Backup.Loaded }

func (m *Machine) advanceRestore() {
	if !m.restoring() {
		return
	}
	b, r := &m.backups, m.backups.Restore
	used := func(s wire.ShardReport) bool { return b.obeyed(&s) && !s.Backup.Closed }
	switch {
	case r.State == wire.RestoreClosing && slices.ContainsFunc(m.shards, used):
		b.refuseRestore("this cluster has held records; restore into a new one")
	case r.State == wire.RestoreClosing && floor.Everywhere(m.shards, b.obeyed):
		r.State = wire.RestoreChecking
	case r.State == wire.RestoreLoading && r.Rehearsal && floor.Everywhere(m.shards, b.loaded):
		b.forgetKeys()
		m.open()
	case r.State == wire.RestoreOpening && floor.Everywhere(m.shards, m.opened):
		if r.State = wire.Restored; b.State == wire.TargetActive {
			m.takeBackup() // so that the next restore need not go through two clusters' evidence
		}
	default:
		return
	}
	m.saveBackups()
}

func (b *backups) refuseRestore(why string) {
	if r := b.Restore; r.Claiming {
		r.Refusing, b.Problem = why, ""
		return
	}
	b.Restore.State, b.Restore.Refusal, b.Problem = wire.RestoreRefused, &why, ""
	b.order(func(o *wire.BackupOrder) { o.Closed = false })
}

// restoreTask takes the target over only once every shard's journal has begun
// there. From then on a restore of any older backup needs those journals too.
func (m *Machine) restoreTask() *wire.Task {
	switch b, r := &m.backups, m.backups.Restore; {
	case r.State == wire.RestoreChecking:
		e := &wire.Task{Kind: wire.PlanTask, Target: wire.Target{Location: r.Location}, Stream: r.Stream, Backup: r.Backup, Rehearsal: r.Rehearsal}
		e.Answers, e.Until = m.answers(), r.Until
		switch e.Floor, e.UndoLeap = m.floors.Store.Version, r.UndoLeap; {
		case r.Rehearsal:
		case e.Floor < memory.StrictVersion:
			e.Obstacle = errCannotClaim
		case r.Refusing != "":
			e.Kind = wire.ReleaseTask
		case !r.Claiming:
			e.Kind, e.Since = wire.ListenTask, r.StartedAt
		}
		return e
	case r.State == wire.RestoreLoading && floor.Everywhere(m.shards, b.loaded):
		plan := b.Order.Restore
		e := &wire.Task{
			Kind: wire.OwnTask, Target: plan.Target, Stream: r.Stream, After: plan.After, Base: plan.Backup, Unclaimed: plan.Claim == 0, Identity: b.Order.Identity,
			Waiting: slices.Clone(m.policies.Waiting), Ordered: m.policies.Ordered, Templates: m.templates, ProofKeys: m.signing.Public, Floor: m.floors.Store.Version,
			CertificateFloor: m.cluster.CertificateFloor, Retentions: b.Retentions,
		}
		if m.mendsBackups() {
			e.Discard, e.Ceiling = b.datedAhead(), plan.Ceiling
		}
		return e
	}
	return nil
}

func (m *Machine) restoreTaskDone(result *wire.TaskResult) {
	b, plan := &m.backups, result.Plan
	switch {
	case result.Task.Kind == wire.OwnTask && result.Problem == "":
		b.State, b.Target, b.Stream = wire.TargetActive, result.Task.Target, result.Task.Stream
		m.inheritKeys(result.APIKeys)
		m.dropKeylessTemplates()
		if ahead := b.datedAhead(); m.mendsBackups() {
			b.Kept = slices.DeleteFunc(b.Kept, func(kept wire.Backup) bool { return slices.Contains(ahead, kept.Time) })
			b.Seen = b.Restore.Backup // this cluster's clocks may be ahead too
		}
		m.open()
	case result.Task.Kind == wire.ListenTask && result.Problem == "":
		b.Restore.Claiming = true
	case result.Task.Kind == wire.ReleaseTask && result.Problem == "":
		b.Restore.Claiming = false
		b.refuseRestore(b.Restore.Refusing)
	case result.Task.Kind == wire.OwnTask, result.Task.Kind == wire.ReleaseTask:
	case plan == nil:
		b.refuseRestore(result.Problem)
	case len(m.oldNodes(plan.Fences.Store)) > 0:
		b.refuseRestore(fmt.Sprintf("the backup's cluster had a store floor of %d; upgrade every node first", plan.Fences.Store))
	default:
		r, plan := b.Restore, m.SealPlan(plan)
		r.State, r.Backup, r.Rows, r.LaterCommits = wire.RestoreLoading, plan.Backup, plan.Rows, plan.LaterCommits
		r.Extent, r.Proven = plan.Extent, plan.LastWrite != 0 && m.floors.Store.Version >= memory.ProvenExtents
		m.inherit(plan)
		b.learnKeys(result.Keys)
		plan = m.inheritTemplates(plan)
		plan = m.inheritProofKeys(plan)
		b.order(func(o *wire.BackupOrder) { o.Restore = plan })
		if !r.Rehearsal {
			b.Kept, b.Order.Stream = result.Kept, wire.Stream{Location: r.Location, ID: r.Stream}
			b.inheritRetentions(plan)
		}
	}
}

// inherit takes on the rules of the lost cluster. A fence that any of its shards
// had logged followed a finished drain, so it is the floor here.
func (m *Machine) inherit(plan *wire.RestorePlan) {
	for _, fleet := range memory.Fleets {
		f := m.floors.Of(fleet)
		f.Version = max(f.Version, *plan.Fences.Of(fleet))
		m.saveFloor(f)
		for _, l := range m.leases.Where(f.Shuts) {
			m.leases.End(l)
			m.ended(l, wire.Evicted)
		}
	}

	m.policies.Ordered = wire.Policies{Revision: plan.Policies.Revision, Bindings: plan.Policies.Bindings}
	for _, p := range plan.Policies.Active {
		p.Version = m.floors.App.Version
		m.policies.Ordered.Active = append(m.policies.Ordered.Active, p)
	}
	if m.policies.Waiting = slices.Clone(plan.Waiting); m.floors.Store.Version < memory.MendedVersion {
		m.policies.Waiting = slices.DeleteFunc(m.policies.Waiting, func(p wire.Policy) bool { return p.Version <= m.floors.App.Version })
	}
	m.save(layout.ControlPolicies.Key(), &m.policies)

	var ownerRenames []wire.Rename
	for i, rename := range plan.Renames {
		g := &migration{Order: plan.Order(i), StartedAt: m.time, Inherited: m.mendsBackups(), Active: true, Finished: rename.State != wire.BothNames}
		g.Goal = map[wire.RenameState]wire.MigrationState{wire.NewNames: wire.Committed, wire.OldNames: wire.RolledBack}[rename.State]
		m.migrations = append(m.migrations, g)
		m.saveMigration(g)
		if renamesOwners(g) {
			ownerRenames = append(ownerRenames, rename)
		}
	}
	m.changeMap(func(next *wire.Map) { next.Places, next.OwnerRenames = &plan.Places, ownerRenames })
	if m.bindsPlainly() {
		m.bindWaiting()
	}
}

func (m *Machine) open() {
	b := &m.backups
	b.Restore.State = wire.RestoreOpening
	m.addProgress(&b.Restore.RestoreStatus)
	b.order(func(o *wire.BackupOrder) { o.Closed, o.Restore = false, nil })
}

// addProgress adds what the shards have reported to a status that has none of it.
func (m *Machine) addProgress(status *wire.RestoreStatus) {
	status.Lacks = slices.Clone(status.Lacks)
	for i := range m.shards {
		progress := &m.shards[i].Backup
		status.Add(progress.Tally)
		status.AddLacks(progress.Lack)
		status.Replayed += progress.Replayed
	}
}

func (m *Machine) describeRestore(status *wire.Backups) {
	b := &m.backups
	status.Restore = new(b.Restore.RestoreStatus)
	status.Restore.Extent = b.Restore.Certain()
	for i := range m.shards {
		status.Restore.FallBack(m.shards[i].Backup.Lack, b.Restore.Backup)
	}
	switch b.Restore.State {
	case wire.RestoreClosing:
		status.WaitingFor = m.waitForShards(b.obeyed, "close")
	case wire.RestoreChecking:
		status.WaitingFor = []string{"the check that the backup's cluster has stopped, and that its evidence has no gap"}
		if why := b.Restore.Refusing; why != "" {
			status.WaitingFor = []string{"the target to take its claim back, since the restore is refused: " + why}
		}
	case wire.RestoreLoading:
		m.addProgress(status.Restore)
		status.WaitingFor = m.waitForShards(b.loaded, "load its rows")
	case wire.RestoreOpening:
		status.WaitingFor = m.waitForShards(m.opened, "open")
	case wire.Restored, wire.RestoreRefused:
	}
}
