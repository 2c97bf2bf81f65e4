package node

import (
	"errors"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/node/evidence"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A node backs up one shard at a time, and restores so many.
const restoringAtOnce = 4

var errNeedsRoom = errors.New("its node's disk is nearly full, and its snapshot held the room that touches and renewals need; " +
	"until the nodes have more space, no backup may finish")

// A copyJob is a shard's share of a backup or a restore, under way on its leader.
// If it fails, or the leader changes, it begins again from what the log holds.
type copyJob struct {
	*shard.Job
	shard    *shardGroup
	term     uint64
	snapshot packed.Snapshot // nil in a restore
}

// startCopying starts the shard's job, if it has one and the node has room.
func (s *shardGroup) startCopying(now time.Duration) {
	n, restoring := s.node, s.state.Closed()
	if s.copying || now < s.copyAt || !s.state.HasJob() || n.copying >= restoringAtOnce || !restoring && (n.copying > 0 || n.space.cramped()) {
		return
	}
	job := &copyJob{shard: s, term: s.term}
	if !restoring {
		s.Settle()
		job.snapshot = n.store.SnapshotOfRange(s.state.Range())
	}
	job.Job = s.state.NewJob(job.snapshot, n.nonce())
	s.copying, n.copying = true, n.copying+1
	job.step(now)
}

func (job *copyJob) step(began time.Duration) {
	s := job.shard
	if s.term != job.term || !s.state.Wants(job.Job) {
		job.end(nil, began, job.release)
		return
	}
	if job.snapshot != nil && s.node.reads.NeedsRoom.Load() {
		job.end(job.Failed(errNeedsRoom), began, job.discard)
		return
	}
	if job.snapshot == nil && s.outOfSpace(began) {
		s.node.loop.At(began+TickEvery, job.step)
		return
	}
	var e *wire.Entry
	var done bool
	s.node.atTarget(job.Location, s.state.TargetIdentity(), func(b backup.Bucket) (err error) {
		e, done, err = job.Step(b)
		return err
	}, func(err error, now time.Duration) {
		switch {
		case err != nil:
			job.end(job.Failed(err), now, job.discard)
		case done:
			job.end(e, now, job.release)
		case e == nil:
			s.node.loop.At(s.node.pacer.Worked(admit.Backup, admit.Unhurried, began, now), job.step)
		default:
			s.node.space.logged += int64(len(e.Body))
			next := s.node.pacer.Worked(admit.Backup, admit.Unhurried, began, now)
			job.log(e, now, func(time.Duration) { s.node.loop.At(next, job.step) })
		}
	})
}

// log goes on once the entry has applied. Otherwise it ends the job, whose next
// entry would leave a hole.
func (job *copyJob) log(e *wire.Entry, now time.Duration, next func(time.Duration)) {
	s := job.shard
	s.noteTerm(now)
	logged := s.term == job.term && s.chore(e, now, new(bool), func(result *applied) {
		if result == nil {
			next = job.release
		}
		s.node.loop.At(now, next)
	})
	if !logged {
		job.release(now)
	}
}

// end logs the job's last entry, which may be nil, unless the disk has failed a read.
func (job *copyJob) end(e *wire.Entry, now time.Duration, next func(time.Duration)) {
	if job.snapshot != nil {
		job.shard.node.stop(job.snapshot.Close())
	}
	if job.shard.node.err == nil {
		job.log(e, now, next)
	}
}

// discard frees the room of a failed try, which evidence may need. If that fails too,
// the objects go with their backup.
func (job *copyJob) discard(now time.Duration) {
	if s := job.shard; s.state.Outlived(job.Job) {
		s.node.atTarget(job.Location, s.state.TargetIdentity(), job.Discard, func(_ error, now time.Duration) { job.release(now) })
	} else {
		job.release(now)
	}
}

func (job *copyJob) release(now time.Duration) {
	s := job.shard
	s.copying, s.copyAt, s.node.copying = false, now+evidence.Retry, s.node.copying-1
}
