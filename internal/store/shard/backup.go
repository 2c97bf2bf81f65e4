package shard

import (
	"encoding/json"
	"errors"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/migrate"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard/journal"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// copying is how far the shard has come with a backup or a restore.
type copying struct {
	wire.BackupProgress
	Take      memory.Time         `json:"take,omitzero"`
	Plan      *wire.RestorePlan   `json:"plan,omitzero"`
	From      memory.Hash         `json:"from,omitzero"`  // where loading goes on
	Reach     wire.Reach          `json:"reach,omitzero"` // of the range that it is loading
	Recording Recording           `json:"recording,omitzero"`
	Kept      wire.Keeping        `json:"kept,omitzero"`
	Identity  wire.TargetIdentity `json:"identity,omitzero"`
	Adoptions uint64              `json:"adoptions,omitzero"`
	// Terms outlast the restores that brought them. The pointer keeps work comparable.
	Terms *wire.PolicyTerms `json:"policy_terms,omitzero"`
}

func (c *copying) terms() wire.PolicyTerms {
	if c.Terms == nil {
		return nil
	}
	return *c.Terms
}

// job names the backup or the restore that has been ordered, or is zero.
func (c *copying) job() memory.Time {
	if c.Plan != nil {
		return c.Plan.Time
	}
	return c.Take
}

var errRestoring = memory.Errorf(memory.Unavailable, "the cluster is being restored from a backup, and serves nothing until it is whole")

// A backupChange is the body of a BackupEntry: an order, or what the leader has
// done about one. That is ignored if the job or the range has changed since.
type backupChange struct {
	Order   *wire.BackupOrder `json:"order,omitzero"`
	Shipped uint64            `json:"shipped,omitzero"`
	Stream  uint64            `json:"stream,omitzero"` // of Shipped

	Job     memory.Time        `json:"job,omitzero"`
	Range   wire.Range         `json:"range,omitzero"`
	Part    *wire.Part         `json:"part,omitzero"`
	After   uint64             `json:"after,omitzero"` // the last note that Part reflects
	Loaded  *backup.Checkpoint `json:"loaded,omitzero"`
	Parted  []backup.Note      `json:"parted,omitempty"` // beside Loaded, from store floor 6
	Problem string             `json:"problem,omitzero"`

	items []byte // of Loaded; they follow the JSON
}

func (c *backupChange) entry() *wire.Entry {
	head, body := wire.JSON(c), codec.Encoder(nil)
	codec.Bytes(&body, &head)
	return &wire.Entry{Kind: wire.BackupEntry, Body: append(body.Buffer(), c.items...)}
}

func (st *step) applyBackup(body []byte) error {
	var head []byte
	var change backupChange
	c := codec.Decoder(body)
	codec.Bytes(&c, &head)
	if err := json.Unmarshal(head, &change); err != nil || !st.Founded() {
		return err
	}
	switch w := &st.work.Copying; {
	case change.Order != nil:
		return st.orderBackup(change.Order)
	case change.Shipped != 0:
		if change.Stream == st.work.Journal.Stream.ID {
			st.work.Journal.Arrived(st.batch, change.Shipped)
		}
	case change.Job != w.job() || change.Range != st.rules.Range:
	case change.Part != nil:
		w.Part, w.Problem, st.work.Journal.Part = *change.Part, "", change.After
	case change.Loaded != nil && w.Plan != nil:
		w.From, w.Tally, w.Loaded, w.Problem = change.Loaded.Place, change.Loaded.Tally, change.Loaded.Done, ""
		w.Reach, w.Replayed, w.Lack = change.Loaded.Reach, change.Loaded.Replayed, change.Loaded.Lack
		st.noteParted(change.Parted)
		v := st.edit()
		return errors.Join(backup.Store(st.batch, v, c.Buffer()), v.Err())
	default:
		w.Problem = change.Problem
	}
	return nil
}

func (st *step) noteParted(notes []backup.Note) {
	for _, note := range notes {
		if note.Time = st.time; st.work.Journal.On() {
			st.work.Journal.Append(st.batch, note)
		}
		if note.Reach != nil {
			st.work.Journal.Part = st.work.Journal.Last.Note
		}
	}
}

func (st *step) orderBackup(order *wire.BackupOrder) error {
	w, j := &st.work.Copying, &st.work.Journal
	if order.Step <= w.Step {
		return nil
	}
	st.orderRecording(order)
	if order.Stream != j.Stream {
		j.Forget(st.batch, j.Last.Note)
		*j = journal.Journal{Journal: backup.Journal{Stream: order.Stream, Last: backup.Position{Shard: st.id}}}
	} else if order.Adoptions != w.Adoptions {
		st.noteEra() // in a copy that lacks earlier notes, this one shows a restore the gap
	}
	w.Identity, w.Adoptions = order.Identity, order.Adoptions
	w.Step, w.Take, w.Kept, w.Problem = order.Step, order.Take, order.Kept, ""
	w.Closed = order.Closed && (w.Closed || st.neverUsed())
	if !w.Closed {
		w.Plan = nil
	} else if w.Plan == nil && order.Restore != nil {
		return st.beginRestore(order.Restore)
	}
	return nil
}

func (st *step) neverUsed() bool {
	for range st.batch.Scan(layout.Owners(st.rules.Range)) {
		return false
	}
	return true
}

// beginRestore takes on the lost cluster's rules. The writes that it made after
// the backup are unknown, so revisions go on from the time in microseconds, which
// no owner's count of writes can have reached.
func (st *step) beginRestore(plan *wire.RestorePlan) error {
	st.work.Copying.Plan, st.time = plan, max(st.time, plan.Time+1)
	if len(plan.Terms) > 0 && max(st.StoreFence(), plan.Fences.Store) >= memory.StrictVersion {
		st.work.Copying.Terms = new(plan.Terms.EndedBy(plan.Time))
	}
	err := st.amend(func(r *rules.Rules) {
		r.Hasher, r.RevisionBase, r.Renames = plan.Places, uint64(st.time), plan.Renames
		r.PolicyRevision, r.Policies = plan.Policies.Revision, barrier.PoliciesOf(plan.Policies)
		r.UntracedUntil = plan.UntracedUntil
		if len(plan.Renames) > 0 {
			order := plan.Order(len(plan.Renames) - 1)
			r.TakeMigration(&order)
			st.work.Migration = migrate.Run{Progress: wire.Progress{Seq: order.Seq, Step: order.Step, Done: true}, Phase: order.Phase}
			st.work.Migration.Copyless = max(st.StoreFence(), plan.Fences.Store) >= memory.PlainVersion
		}
	})
	err = errors.Join(err, st.fence(&plan.Fences), st.restoreMarks(plan))
	st.convertRestoredThreads(plan)
	return err
}

// Shipped returns the entry which says that the target has the journal up to a note.
func (s *State) Shipped(note uint64) *wire.Entry {
	return (&backupChange{Shipped: note, Stream: s.work.Journal.Stream.ID}).entry()
}

// TargetIdentity is zero if the shard knows none.
func (s *State) TargetIdentity() wire.TargetIdentity { return s.work.Copying.Identity }

// Watch returns what the target must have of the shard's journal, as far as the caller knows that.
func (s *State) Watch(j backup.Journal) *backup.Watch {
	return &backup.Watch{Journal: j, Identity: s.TargetIdentity(), Adoptions: s.work.Copying.Adoptions, Repairs: s.Repaired().Count, Unserved: s.work.Copying.Closed}
}

// Closed reports whether the shard serves nothing because of a restore or a repair.
func (s *State) Closed() bool { return s.work.Copying.Closed || s.Repairing() }

// A Job is the shard's share of a backup or a restore. Its leader runs it off the
// loop, one step at a time, and logs each step's entry before it takes the next.
type Job struct {
	Location string
	// Patches is zero unless the job is a patch, which stands in for the changes up to that time.
	Patches memory.Time
	Stride  backup.Stride // of a backup's next step

	stamp   backupChange
	problem string
	writer  *backup.Writer
	after   uint64
	loader  *backup.Loader
	shared  bool // another leader has used the name of its patch
}

// HasJob reports whether a backup or a restore waits for the shard.
func (s *State) HasJob() bool {
	w := &s.work.Copying
	return w.Plan != nil && !w.Loaded || w.Take != 0 && w.Take != w.Part.Backup && !s.Repairing()
}

// NewJob returns the job that HasJob has reported. A backup reads the snapshot
// that goes with the State until its last step. The nonce is random.
func (s *State) NewJob(r packed.Reader, nonce uint64) *Job {
	w := &s.work.Copying
	var job *Job
	if w.Plan != nil {
		job = s.newRestore(w.Plan)
	} else {
		job = s.newBackup(w.Take, r, nonce)
	}
	job.stamp, job.problem = backupChange{Job: w.job(), Range: s.rules.Range}, w.Problem
	return job
}

func (s *State) newRestore(plan *wire.RestorePlan) *Job {
	w := &s.work.Copying
	loader := backup.NewLoader(plan, s.rules.Range, backup.Checkpoint{Place: w.From, Tally: w.Tally, Reach: w.Reach, Replayed: w.Replayed, Lack: w.Lack})
	loader.Trial = plan.Claim == 0 && !s.work.Journal.On()
	loader.Version2 = s.StoreFence() < memory.StrictVersion
	loader.Version5 = s.StoreFence() < memory.WholeVersion
	loader.Version7 = s.StoreFence() < memory.MisdatedErases
	return &Job{Location: plan.Target.Location, loader: loader}
}

func (s *State) newBackup(take memory.Time, r packed.Reader, nonce uint64) *Job {
	w, j := &s.work.Copying, &s.work.Journal
	job := &Job{Location: j.Stream.Location, after: j.Last.Note}
	ordered := s.rules.Ordered()
	ordered.Terms, ordered.Marks = w.terms(), s.marksForBackup()
	ordered.Unmended = s.work.Threads.unmended()
	job.writer = backup.NewWriter(take, r, s.rules.Barrier(), ordered, s.time, &j.Journal, nonce)
	job.writer.Part.Repairs = s.rules.Repair.Count
	return job
}

// Wants reports whether the job's entries would still count.
func (s *State) Wants(job *Job) bool {
	if job.Patches != 0 {
		return s.Recording().On() && s.Recording().Since <= job.Patches
	}
	return s.HasJob() && job.stamp.Job == s.work.Copying.job() && job.stamp.Range == s.rules.Range
}

// Step returns the entry to log, if there is one, and whether the job is done.
func (job *Job) Step(b backup.Bucket) (_ *wire.Entry, done bool, _ error) {
	change := job.stamp
	if job.loader != nil {
		load, err := job.loader.Step(b)
		change.Loaded, change.Parted, change.items = &load.Next, load.Parted, load.Items
		return change.entry(), load.Next.Done, err
	}
	done, err := job.writer.Step(b, job.Stride)
	if !done || job.Patches != 0 {
		return nil, done, err
	}
	change.Part, change.After = &job.writer.Part, job.after
	return change.entry(), true, err
}

// Sent returns the bytes of a backup's chunks so far.
func (job *Job) Sent() uint64 { return job.writer.Part.Bytes }

// Publish lets restores begin from a patch that is done. Its snapshot must have closed without an error.
func (job *Job) Publish(b backup.Bucket) error { return job.writer.Publish(b) }

// Dispatch describes a patch that is done.
func (job *Job) Dispatch() wire.Dispatch { return job.writer.Dispatch() }

// Failed returns the entry that tells the operator why the job has failed, or nil
// if that is no news. A part is named by the logged time, so once a try has used
// its name, the entry is needed to move that on.
func (job *Job) Failed(err error) *wire.Entry {
	if job.Patches != 0 {
		return job.patchFailed(err)
	}
	change := job.stamp
	if change.Problem = err.Error(); change.Problem == job.problem && !job.wrote() {
		return nil
	}
	return change.entry()
}

func (job *Job) wrote() bool { return job.writer != nil && job.writer.Began() }

// Outlived reports whether a job that has failed may have left objects which no backup
// can come to hold: the shard has no part yet, and any later one has a later name.
func (s *State) Outlived(job *Job) bool {
	return job.wrote() && !job.shared && s.Wants(job) && s.time > job.writer.Part.Time
}

// Discard deletes those objects, and what other tries have left.
func (job *Job) Discard(b backup.Bucket) error { return job.writer.Discard(b) }

// Journal returns the shard's journal, which is off unless there is a target.
func (s *State) Journal() backup.Journal { return s.work.Journal.Journal }
