package upkeep

import (
	"errors"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// A node backs up one shard at a time, and restores so many.
	restoringAtOnce = 4
	// A step of a backup holds a chunk for each so many bytes of the node's caches.
	cachePerChunk, mostChunks = 48 << 20, 8
	// Its chunks share the link, and a target's call fails after 30 s. So it has only as many bytes as take this long.
	longestStep = 10 * time.Second
)

var errNeedsRoom = errors.New("its node's disk is nearly full, and its snapshot held the room that touches and renewals need; " +
	"until the nodes have more space, no backup may finish")

// A copyJob is a shard's share of a backup or a restore, under way on its leader.
// If it fails, or the leader changes, it begins again from what the log holds.
type copyJob struct {
	*shard.Job
	of       *Replica
	term     uint64
	snapshot packed.Snapshot // nil in a restore
	sent     uint64          // before the step under way
}

// startCopying starts the shard's job, if it has one and the node has room.
func (r *Replica) startCopying(now time.Duration) {
	if r.shard.State().HasJob() {
		r.startJob(now, (*shard.State).NewJob)
	}
}

// startPatch starts one, unless the shard has a job or is under repair, or the node has no room.
func (r *Replica) startPatch(now time.Duration) {
	if state := r.shard.State(); !state.HasJob() && !state.Closed() {
		r.startJob(now, (*shard.State).NewPatch)
	}
}

func (r *Replica) startJob(now time.Duration, newJob func(*shard.State, packed.Reader, uint64) *shard.Job) {
	k, restoring := r.keeper, r.shard.State().Closed()
	if r.copying || now < r.copyAt || k.copying >= restoringAtOnce || !restoring && (k.copying > 0 || k.node.Space().OverBudget) {
		return
	}
	job := &copyJob{of: r}
	job.term, _ = r.shard.Tenure()
	if !restoring {
		job.snapshot = r.snapshot()
	}
	job.Job = newJob(r.shard.State(), job.snapshot, k.cfg.Random.Uint64())
	r.copying, k.copying = true, k.copying+1
	job.step(now)
}

func (job *copyJob) leads() bool {
	term, _ := job.of.group.Replica().Tenure()
	return term == job.term
}

func (job *copyJob) step(began time.Duration) {
	r := job.of
	mended := job.Patches != 0 && !r.owing.lacks()
	if !job.leads() || !r.shard.State().Wants(job.Job) || mended {
		job.end(nil, began, job.release)
		return
	}
	if job.snapshot != nil && r.keeper.node.Space().NeedsRoom {
		job.end(job.Failed(errNeedsRoom), began, job.discard)
		return
	}
	if job.snapshot == nil && r.shard.Space().OutOfSpace(began) || r.shard.State().AwaitsEvidence(job.Job) {
		r.keeper.cfg.Loop.At(began+moment, job.step)
		return
	}
	var e *wire.Entry
	var done bool
	checkRoom := job.roomCheck(began)
	r.keeper.node.AtTarget(job.Location, r.shard.State().TargetIdentity(), func(b backup.Bucket) (err error) {
		if err = checkRoom(b); err == nil {
			e, done, err = job.Step(b)
		}
		return err
	}, func(err error, now time.Duration) {
		switch {
		case err != nil:
			job.end(job.Failed(err), now, job.discard)
		case done && job.Patches != 0:
			if job.closeSnapshot() {
				job.publish()
			}
		case done:
			job.end(e, now, job.release)
		case e == nil:
			job.resize(now - began)
			r.keeper.cfg.Loop.At(r.keeper.cfg.Pacer.Worked(admit.Backup, admit.Unhurried, began, now), job.step)
		default:
			r.keeper.node.UseSpace(len(e.Body))
			next := r.keeper.cfg.Pacer.Worked(admit.Backup, admit.Unhurried, began, now)
			job.log(e, now, func(time.Duration) { r.keeper.cfg.Loop.At(next, job.step) })
		}
	})
}

// resize sets the next step by the pace of the last one. It goes by bytes, since chunks compress unevenly.
func (job *copyJob) resize(took time.Duration) {
	job.Stride.Chunks = int(min(job.of.keeper.cfg.CacheBytes/cachePerChunk, mostChunks))
	job.Stride.Bytes = (job.Sent() - job.sent) * uint64(longestStep) / uint64(max(took, 1))
	job.sent = job.Sent()
}

// roomCheck returns what keeps the job from the target's reserve.
func (job *copyJob) roomCheck(now time.Duration) func(backup.Bucket) error {
	switch k := job.of.keeper; {
	case job.snapshot == nil || !job.of.shard.State().Recording().On(): // without increments, nothing fills it again
		return func(backup.Bucket) error { return nil }
	case job.Patches == 0 && k.node.BackupOrder().Kept.IsOverdue(k.cfg.Clock.Present(now)):
		return backup.CheckRoomForSuccessor
	default:
		return backup.CheckRoom
	}
}

func (job *copyJob) publish() {
	r := job.of
	r.keeper.node.AtTarget(job.Location, r.shard.State().TargetIdentity(), job.Publish, func(err error, now time.Duration) {
		if err != nil {
			job.log(job.Failed(err), now, job.discard)
			return
		}
		patch := job.Dispatch()
		patch.Since = r.owing.corroborated
		r.owing.arrived(job.Patches)
		r.keeper.awaitCorroborator(patch, memory.LastTime, []*Replica{r}, now)
		job.release(now)
	})
}

// log goes on once the entry has applied. Otherwise it ends the job, whose next
// entry would leave a hole.
func (job *copyJob) log(e *wire.Entry, now time.Duration, next func(time.Duration)) {
	r := job.of
	logged := job.leads() && r.shard.Log(e, now, func(result *shard.Outcome, _ time.Duration) {
		if result == nil {
			next = job.release
		}
		r.keeper.cfg.Loop.At(now, next)
	})
	if !logged {
		job.release(now)
	}
}

// end logs the job's last entry, which may be nil, unless the disk has failed a read.
func (job *copyJob) end(e *wire.Entry, now time.Duration, next func(time.Duration)) {
	if job.closeSnapshot() {
		job.log(e, now, next)
	}
}

// closeSnapshot stops the node, and reports false, if a read has failed. Until then that looked like the end of the rows.
func (job *copyJob) closeSnapshot() bool {
	var err error
	if job.snapshot != nil {
		err = job.snapshot.Close()
	}
	return !job.of.keeper.node.Stop(err)
}

// discard frees the room of a failed try, which evidence may need. If that fails too,
// the objects go with their backup.
func (job *copyJob) discard(now time.Duration) {
	if r := job.of; r.shard.State().Outlived(job.Job) {
		r.keeper.node.AtTarget(job.Location, r.shard.State().TargetIdentity(), job.Discard, func(_ error, now time.Duration) { job.release(now) })
	} else {
		job.release(now)
	}
}

func (job *copyJob) release(now time.Duration) {
	r := job.of
	r.copying, r.copyAt, r.keeper.copying = false, now+evidence.Retry, r.keeper.copying-1
}
