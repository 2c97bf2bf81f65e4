package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/wire"
)

// backups is the target, and what is at it. Shards do their share by the order.
// The rest is tasks, which the leader does and then logs the results of.
type backups struct {
	Order  wire.BackupOrder `json:"order"`
	State  wire.TargetState `json:"state"` // empty for none
	Target wire.Target      `json:"target"`
	Stream uint64           `json:"stream"`
	Key    string           `json:"key,omitzero"` // the id of an encrypted target's

	KeysSaved uint64 `json:"keys_saved,omitzero"` // the revision of the API keys at the target

	Identified bool `json:"identified,omitzero"` // see adopt.go
	Adopting   bool `json:"adopting,omitzero"`
	Unproven   bool `json:"unproven,omitzero"` // the next seal finds out which backups an adopted target can restore

	Seen  memory.Time `json:"seen,omitzero"` // the time of a recent entry
	Leaps []leap      `json:"leaps,omitempty"`

	Kept  []wire.Backup `json:"kept"`
	Prune memory.Time   `json:"prune"` // the backups up to this one are being deleted
	// FirstTry is kept from store floor 6, until a backup is complete.
	FirstTry memory.Time `json:"first_try,omitzero"`
	// Gone are the complete ones that the target lacked at the last look, from store floor 6. They may come back.
	Gone []memory.Time `json:"gone,omitempty"`

	Retentions wire.FormerRetentions `json:"retentions,omitempty"` // see retention.go

	Problem string `json:"problem"` // of the last task
	Silence string `json:"silence"` // of the last pulse

	Restore *restore `json:"restore"`
}

// Limits on a target.
const (
	maxLocation = 1000
	maxKept     = 1000
)

// saveBackups also tells the shards how far back the backups go.
func (m *Machine) saveBackups() {
	b := &m.backups
	m.reviseIncrements()
	if kept := b.keeping(); kept != b.Order.Kept {
		b.order(func(o *wire.BackupOrder) { o.Kept = kept })
	}
	m.save(layout.ControlBackups.Key(), b)
}

// order changes what shards are told.
func (b *backups) order(change func(*wire.BackupOrder)) {
	change(&b.Order)
	b.Order.Step++
}

func checkBackupCall(call *wire.BackupCall) *memory.Error {
	if call == nil || call.Location == "" || len(call.Location) > maxLocation {
		return invalid("location must be an absolute path or s3://BUCKET/PREFIX, of at most %d bytes", maxLocation)
	}
	t := call.Target
	if strings.HasPrefix(t.Location, "s3://") && strings.Contains(t.Location, "@") {
		return invalid("a location is stored and shown, so it holds no credentials; put them in each node's environment")
	}
	if min(t.EverySeconds, t.RetentionSeconds) < 0 || max(t.EverySeconds, t.RetentionSeconds) > maxTTLSeconds {
		return invalid("every_seconds and retention_seconds must be from 1 to %d", maxTTLSeconds)
	}
	if t.LagSeconds < wire.NoIncrements || t.LagSeconds > wire.MaxLagSeconds {
		return invalid("lag_seconds must be from 1 to %d, or %d for no increments", wire.MaxLagSeconds, wire.NoIncrements)
	}
	if call.Until != 0 && call.UndoLeap {
		return invalid("wrong clocks have dated the lost cluster's writes, so clocks_were_ahead takes a backup, and no time to restore until")
	}
	return nil
}

func (m *Machine) answerBackups(call *wire.Call) wire.Reply {
	var err *memory.Error
	switch b := &m.backups; {
	case call.Verb == wire.GetBackups:
		return wire.Reply{Backups: m.backupsStatus()}
	case m.time == 0:
		err = ErrNoTime
	case call.Verb == wire.SetTarget:
		err = m.setTarget(call.Backup)
	case call.Verb == wire.RestoreBackup:
		err = m.startRestore(call.Backup)
	case call.Verb == wire.StopBackups:
		m.stopBackups(call.Backup != nil && call.Backup.TargetLost)
	case call.Verb == wire.AdoptTarget && b.Order.Stream.ID != 0:
		if err = m.checkAdoption(); err == nil {
			b.Adopting = true
		}
	case b.State != wire.TargetActive:
		err = memory.Errorf(memory.Conflict, "the cluster has no backup target; give one, as in `lethe backup /mnt/backups`")
	case b.Order.Take != 0 && !m.SealFails(): // the one under way will do
	case len(b.Kept) >= maxKept:
		err = memory.Errorf(memory.TooLarge, "there are %d backups, which is the limit; shorten the retention", maxKept)
	default:
		if m.SealFails() {
			b.Problem = ""
		}
		m.takeBackup()
	}
	if err != nil {
		return refuse(err)
	}
	m.saveBackups()
	return wire.Reply{Backups: m.backupsStatus()}
}

func (m *Machine) setTarget(call *wire.BackupCall) *memory.Error {
	b, t := &m.backups, call.Target
	if b.State == "" && call.OnlyPeriods {
		return memory.Errorf(memory.Conflict, "backups were stopped meanwhile")
	}
	if b.State != "" && (b.Target.Location != t.Location || b.State == wire.TargetStopping) {
		return memory.Errorf(memory.Conflict, "the cluster still has the target %s; let `lethe backup stop` finish first", b.Target.Location)
	}
	t.RetentionSeconds = cmp.Or(t.RetentionSeconds, b.Target.RetentionSeconds, int64(wire.DefaultRetention/time.Second))
	t.EverySeconds = cmp.Or(t.EverySeconds, b.Target.EverySeconds, min(int64(wire.DefaultBackupEvery/time.Second), max(t.RetentionSeconds/2, 1)))
	t.LagSeconds = cmp.Or(t.LagSeconds, b.Target.LagSeconds)
	switch {
	case t.RetentionSeconds < 2*t.EverySeconds:
		return invalid("a retention of %v could leave no backup between two that are %v apart; make it at least twice that", t.Retention(), t.Every())
	case t.RetentionSeconds/t.EverySeconds >= maxKept:
		return invalid("a backup every %v for %v makes more than %d; take fewer, or keep them for less long", t.Every(), t.Retention(), maxKept)
	}
	m.changeRetention(t.Retention())
	if b.Target = t; b.State == "" {
		b.State, b.Stream, b.Problem = wire.TargetSetting, cmp.Or(b.Stream, m.newStream()), ""
		b.Key = call.Key
	}
	return nil
}

func (m *Machine) newStream() uint64 { return (m.cluster.Cluster() + 2*uint64(m.time)) | 1 }

// stopBackups keeps the evidence flowing until the backups that need it are gone,
// unless the operator vouches for that.
func (m *Machine) stopBackups(targetLost bool) {
	b := &m.backups
	switch {
	case b.State == "":
	case targetLost:
		b.dropTarget()
	default:
		b.State = wire.TargetStopping
		b.order(func(o *wire.BackupOrder) { o.Take = 0 })
	}
}

func (b *backups) dropTarget() {
	*b = backups{Order: wire.BackupOrder{Step: b.Order.Step + 1}, Restore: b.Restore}
}

func (m *Machine) takeBackup() {
	b, at := &m.backups, m.time
	if len(b.Kept) > 0 {
		at = max(at, b.Kept[len(b.Kept)-1].Time+1)
	}
	b.Kept = append(b.Kept, wire.Backup{Time: max(at, b.Prune+1)})
	if m.mendsBackups() && b.lastComplete() == 0 {
		b.FirstTry = cmp.Or(b.FirstTry, b.Kept[0].Time)
	}
	b.order(func(o *wire.BackupOrder) {
		o.Take = b.Kept[len(b.Kept)-1].Time
		o.Increments = m.incrementsOrder(o.Take)
	})
}

// advanceBackups keeps to the schedule and the retention.
func (m *Machine) advanceBackups() {
	b := &m.backups
	if m.advanceRestore(); b.State != wire.TargetActive || m.time == 0 || m.restoring() {
		return
	}
	step, prune, changed := b.Order.Step, b.Prune, m.mendsBackups() && m.followLeaps()
	spared, _ := b.spared()
	for _, kept := range b.Kept {
		if kept.Time < spared && m.time >= kept.Time.Add(b.retentionOf(kept.Time)) {
			b.Prune = max(b.Prune, kept.Time)
		}
	}
	if m.mendsBackups() && len(b.Kept) >= maxKept {
		changed = b.unlistDue() || changed
	}
	due := len(b.Kept) == 0 || len(b.Kept) < maxKept && m.time >= b.nextBackupAt()
	due = due || len(b.Kept) < maxKept && m.awaitsIncrements()
	switch {
	case b.Order.Take != 0 && b.Order.Take <= b.Prune:
		b.order(func(o *wire.BackupOrder) { o.Take = 0 })
	case b.Order.Take == 0 && due:
		m.takeBackup()
	}
	if changed || b.Order.Step != step || b.Prune != prune {
		m.saveBackups()
	}
}

// unlistDue makes room for the backup that a prune waits for. The prune goes by what the target has, and receipts by the oldest.
func (b *backups) unlistDue() (changed bool) {
	count, needed := len(b.Kept), []memory.Time{b.Kept[0].Time, b.lastComplete(), b.Kept[len(b.Kept)-1].Time}
	b.Kept = slices.DeleteFunc(b.Kept, func(kept wire.Backup) bool { return kept.Time <= b.Prune && !slices.Contains(needed, kept.Time) })
	return len(b.Kept) != count
}

func (b *backups) hasPart(s *wire.ShardReport) bool { return s.Backup.Part.Backup == b.Order.Take }

// parts returns those that are finished of the backup under way, by range. The
// halves of a shard that split after its snapshot report the same one.
func (m *Machine) parts() (parts []wire.Part) {
	for i := range m.shards {
		if m.backups.hasPart(&m.shards[i]) {
			parts = append(parts, m.shards[i].Backup.Part)
		}
	}
	slices.SortFunc(parts, func(a, b wire.Part) int { return cmp.Compare(a.Range.First, b.Range.First) })
	return slices.Compact(parts)
}

// Task returns the work at the target that the state waits for, or nil.
func (m *Machine) Task() *wire.Task {
	b := &m.backups
	e := &wire.Task{Target: b.Target, Stream: b.Stream, Identity: b.Order.Identity}
	switch {
	case m.restoring():
		return m.restoreTask()
	case b.State == "":
		return nil
	case b.State == wire.TargetSetting:
		e.Kind, e.Key = wire.OwnTask, b.Key
	case b.Adopting:
		e.Kind, e.Identity, e.Adoption = wire.AdoptTask, e.Identity.OfAnyCopy(), b.Order.Adoptions+1
	case b.State == wire.TargetStopping:
		if !floor.Everywhere(m.shards, b.obeyed) { // one may still be writing its part
			return nil
		}
		e.Kind, e.Unused = wire.VacateTask, b.Order.Stream.ID == 0
		if old := m.oldNodes(memory.StrictVersion); len(old) > 0 && !e.Unused {
			e.Obstacle = fmt.Errorf("node %d runs store version %d, which could still write to a deleted backup; upgrade it", old[0].Node, old[0].Versions.Store)
		}
	case b.Prune != 0:
		e.Kind, e.Backup, e.Last, e.Successor = wire.PruneTask, b.Prune, b.lastIfDue(), m.sealTask()
		e.NoneKnown = !slices.ContainsFunc(b.Kept, func(kept wire.Backup) bool { return kept.Complete })
	case !b.Identified && m.knowsIdentities(): // a full target needs the prune first, and a node at a copy fails every seal
		e.Kind = wire.AdoptTask
	default:
		return m.sealTask()
	}
	return e
}

// sealTask is nil until every part of the backup under way is written.
func (m *Machine) sealTask() *wire.Task {
	b := &m.backups
	if b.Order.Take == 0 || !floor.Everywhere(m.shards, b.hasPart) {
		return nil
	}
	e := &wire.Task{
		Kind: wire.SealTask, Target: b.Target, Stream: b.Stream, Identity: b.Order.Identity,
		Backup: b.Order.Take, Parts: m.parts(), Places: m.cluster.Placer(), ProveEarlier: b.Unproven, APIKeys: m.keysToSave(),
	}
	for _, kept := range b.Kept {
		if kept.Complete && m.mendsBackups() {
			e.Complete = append(e.Complete, kept.Time)
		}
	}
	return e
}

// SealFails reports whether the backup under way may never end. A part that went to a clone of the target is not written again.
func (m *Machine) SealFails() bool {
	if m.floors.Store.Version < memory.BackupsBeginAnew || m.backups.Problem == "" {
		return false
	}
	task := m.Task()
	return task != nil && task.Kind == wire.SealTask
}

// RestsOn reports whether a backup is the last to have begun.
func (m *Machine) RestsOn(backup memory.Time) bool {
	kept := m.backups.Kept
	return len(kept) > 0 && kept[len(kept)-1].Time == backup
}

// lastIfDue returns the last complete backup if its retention has ended, or else zero.
func (b *backups) lastIfDue() memory.Time {
	if last := b.lastComplete(); last <= b.Prune {
		return last
	}
	return 0
}

func (b *backups) lastComplete() memory.Time {
	for _, kept := range slices.Backward(b.Kept) {
		if kept.Complete {
			return kept.Time
		}
	}
	return 0
}

// Pulse returns the task to repeat for as long as there is a target, or nil.
func (m *Machine) Pulse() *wire.Task {
	b := &m.backups
	if b.State != wire.TargetActive {
		return nil
	}
	e := &wire.Task{Kind: wire.PulseTask, Target: b.Target, Stream: b.Stream, Waiting: slices.Clone(m.policies.Waiting), Ordered: m.policies.Ordered}
	e.Identity, e.Tick, e.Leaps = b.Order.Identity, m.Tick(), b.recentLeaps()
	e.Templates, e.KeysSaved, e.ProofKeys = m.templates, b.KeysSaved, m.signing.Public
	e.Records, e.CertificateFloor, e.Retentions = m.wantsIncrements(), m.cluster.CertificateFloor, b.Retentions
	e.Reserves = e.Records || m.floors.Store.Version >= memory.EscortedErases
	if m.owesKeys() {
		e.APIKeys = m.keysToSave()
	}
	if last := b.lastComplete(); last > b.Prune {
		e.Newest = last
	}
	if r := b.Restore; r != nil && r.Stream == b.Stream {
		e.Base = r.Backup
	}
	return e
}

// TaskNews reports whether a result would change the state.
func (m *Machine) TaskNews(r *wire.TaskResult) bool {
	b, wanted := &m.backups, m.Task
	if r.Task.Kind == wire.PulseTask {
		wanted = m.Pulse
	}
	if e := wanted(); e == nil || e.Kind != r.Task.Kind || e.Stream != r.Task.Stream || e.Backup != r.Task.Backup {
		return false
	}
	if r.Task.Kind == wire.PulseTask {
		return r.Problem != b.Silence || b.isNews(r.Keys) || r.KeysSaved > b.KeysSaved
	}
	return r.Problem == "" || r.Problem != b.Problem
}

func (m *Machine) taskDone(r *wire.TaskResult) {
	if !m.TaskNews(r) {
		return
	}
	defer m.saveBackups()
	b := &m.backups
	if r.Task.Kind == wire.PulseTask {
		b.Silence, b.KeysSaved = r.Problem, max(b.KeysSaved, r.KeysSaved)
		b.learnKeys(r.Keys)
		return
	}
	switch b.Problem = r.Problem; {
	case m.restoring():
		m.restoreTaskDone(r)
	case r.Problem != "" && b.State == wire.TargetSetting:
		// The claim may have been written all the same, so the next try keeps its stream.
		b.State, b.Target, b.Key = "", wire.Target{}, ""
		b.Problem = fmt.Sprintf("%s cannot be the backup target: %s", r.Task.Target.Location, r.Problem)
	case r.Problem != "":
	case r.Task.Kind == wire.OwnTask:
		b.State = wire.TargetActive
		b.learnKeys(r.Keys)
		b.order(func(o *wire.BackupOrder) { o.Stream = wire.Stream{Location: b.Target.Location, ID: b.Stream} })
	case r.Task.Kind == wire.AdoptTask:
		m.adopted(r.Identity)
		b.learnKeys(r.Keys)
	case r.Task.Kind == wire.VacateTask:
		b.dropTarget()
	case r.Task.Kind == wire.PruneTask:
		b.Kept, b.Prune = slices.DeleteFunc(b.Kept, func(kept wire.Backup) bool { return kept.Time <= b.Prune }), 0
		b.dropRetentions(func(f wire.FormerRetention) bool { return len(b.Kept) == 0 || f.RaisedAt < b.Kept[0].Time })
	default:
		last := &b.Kept[len(b.Kept)-1]
		*last = wire.BackupOf(last.Time, m.parts())
		last.Complete, b.FirstTry = true, 0
		b.proved(r.Kept)
		if r.Gone != nil {
			b.Gone = r.Gone
		}
		b.order(func(o *wire.BackupOrder) { o.Take = 0 })
	}
}

func (m *Machine) backupsStatus() *wire.Backups {
	b := &m.backups
	status := &wire.Backups{State: cmp.Or(b.State, wire.NoTarget), Kept: append([]wire.Backup{}, b.Kept...), WaitingFor: []string{}, Adopting: b.Adopting, FirstTry: b.FirstTry}
	if b.State != "" {
		status.Target, status.Key = new(b.Target), b.Key
		status.LagSeconds = int64(b.Order.Increments.Lag / time.Second)
	}
	if b.Order.Take != 0 {
		status.Kept[len(b.Kept)-1] = wire.BackupOf(b.Order.Take, m.parts())
		status.WaitingFor = m.waitForShards(b.hasPart, "write its part of the backup")
	}
	for i := range status.Kept {
		if kept := &status.Kept[i]; kept.Time <= b.Prune || b.State == wire.TargetStopping || slices.Contains(b.Gone, kept.Time) {
			kept.Complete = false // it has been deleted, or may be at any moment
		}
	}
	if b.Restore != nil {
		m.describeRestore(status)
	}
	var problems []string
	for i := range m.shards {
		if s := &m.shards[i]; s.Backup.Problem != "" && len(problems) < maxLines {
			problems = append(problems, fmt.Sprintf("shard %d, which fails and tries again: %s", s.Shard, s.Backup.Problem))
		}
	}
	status.WaitingFor = append(status.WaitingFor, problems...)
	problem := cmp.Or(b.Problem, b.Silence)
	if problem == "" && b.State != "" && len(problems) > 0 {
		problem = problems[0]
	}
	if m.SealFails() {
		problem += "; if that lasts, see that no node has a clone of the target, and then run `lethe backup` to begin anew"
	}
	if problem != "" {
		status.Problem = &problem
	}
	return status
}
