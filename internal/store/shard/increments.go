package shard

import (
	"errors"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

// While the target takes increments, every replica records what its entries change, and hands that to its node
// with the next State. None of it is stored or logged. The state only has the time of the last change, by which increments join up.

// Recording is the order to record changes, and since when the shard has followed one. The zero Recording is off.
type Recording struct {
	wire.IncrementsOrder
	Since memory.Time `json:"since"`
}

// On reports whether the shard records its changes.
func (r Recording) On() bool { return r.Backup != 0 }

// Recording returns what the shard has been ordered.
func (s *State) Recording() Recording { return s.work.Copying.Recording }

// LastChange is the logged time of the last recorded change, or of the start of the Recording.
func (s *State) LastChange() memory.Time { return s.lastChange }

// Recorded returns the changes of the run that led to the State, and the LastChange before them.
func (s *State) Recorded() (changes []byte, after memory.Time) { return s.recorded, s.recordedAfter }

// orderRecording comes before the rest of the order is taken on.
func (st *step) orderRecording(order *wire.BackupOrder) {
	switch r := &st.work.Copying.Recording; {
	case order.Increments.Backup == 0:
		*r, st.lastChange = Recording{}, 0
	case !r.On() || order.Stream != st.work.Journal.Stream:
		*r, st.lastChange = Recording{order.Increments, st.time}, st.time
	default:
		r.IncrementsOrder = order.Increments
	}
}

// record begins to record what the entry does through a view. It returns nil if nothing is recorded.
func (st *step) record(v *barrier.View) *backup.Recorder {
	if !st.work.Copying.Recording.On() || st.trial {
		return nil
	}
	st.scratch.recorder.Begin(st.time)
	v.Observer = &st.scratch.recorder
	return &st.scratch.recorder
}

// keepRecorded is for an entry that has succeeded.
func (st *step) keepRecorded(v *barrier.View) {
	if v.Observer != nil && st.scratch.recorder.Keep() {
		st.lastChange = st.time
	}
}

// breakIncrements is for an entry that changes rows and records nothing. Each replica then lacks a change, so a patch follows.
func (st *step) breakIncrements() {
	if st.work.Copying.Recording.On() {
		st.lastChange = st.time
	}
}

// noteFork is for the entry that begins a repair.
func (st *step) noteFork(repair rules.Repair) {
	if j := &st.work.Journal; st.work.Copying.Recording.On() || st.StoreFence() >= memory.EscortedErases {
		j.Append(st.batch, backup.Note{Time: st.time, Fork: &wire.Fork{Range: st.rules.Range, LostAfter: repair.LostAfter, Repairs: repair.Count}})
		st.work.CatchUp.Fork = j.Last.Note
	}
}

// OwesFork reports whether a restore could still take the changes that the repair under way has lost. The shard must not serve before that has ended.
func (s *State) OwesFork() bool { return s.work.Journal.Shipped < s.work.CatchUp.Fork }

// NewPatch returns the job that gives the shard's increments a new start, after a gap. It is a backup of this
// shard alone, of which the log knows nothing. It reads the snapshot that goes with the State. The nonce is random.
func (s *State) NewPatch(r packed.Reader, nonce uint64) *Job {
	job := s.newBackup(s.Recording().Backup, r, nonce)
	job.Patches = s.lastChange
	return job
}

// AwaitsEvidence reports whether the job is a patch that reflects notes which the target may lack.
func (s *State) AwaitsEvidence(job *Job) bool {
	return job.Patches != 0 && s.work.Journal.Shipped < job.after
}

// patchFailed is Failed for a patch, whose node tells the operator.
func (job *Job) patchFailed(err error) *wire.Entry {
	if job.shared = errors.Is(err, backup.ErrChanged); !job.wrote() {
		return nil
	}
	return &wire.Entry{Kind: wire.TimeEntry}
}

// forRange leaves out the reaches of other shards, since each stores its plan.
func forRange(order wire.BackupOrder, places wire.Range) *wire.BackupOrder {
	if order.Restore == nil || order.Restore.Reach == nil {
		return &order
	}
	all := order.Restore.Reach
	order.Restore = new(*order.Restore)
	order.Restore.Reach = nil
	for _, reach := range all {
		if reach.Range.Overlaps(places) {
			order.Restore.Reach = append(order.Restore.Reach, reach)
		}
	}
	return &order
}
