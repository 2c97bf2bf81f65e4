package replica

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// Lag returns how many applied entries the slowest voter is not known to have.
// Only a replica that is Ready can tell.
func (r *Replica) Lag() (entries uint64) {
	applied := r.log.Applied()
	r.raft.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
		// A voter that has not answered in this term may lack all that the log still has.
		if has := cmp.Or(progress.Match, r.log.Last().Index-uint64(r.log.Len())); !progress.IsLearner && has < applied {
			entries = max(entries, applied-has)
		}
	})
	return entries
}
