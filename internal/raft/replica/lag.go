package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lanternway/lethe/internal/wire"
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

// Follower returns how much of the log a member is known to have, and when it last answered
// a heartbeat. It reports false unless this replica leads that member.
func (r *Replica) Follower(id wire.NodeID) (has uint64, heardAt time.Duration, ok bool) {
	if r.leader == nil || r.leader.follower(id) == nil {
		return 0, 0, false
	}
	return r.progress(id).Match, r.leader.follower(id).heardAt, true
}

// KeepsUp reports whether the replica has a leader and is near it, so that its
// group could do without another voter.
func (r *Replica) KeepsUp(now time.Duration) bool {
	return r.rejoin == nil && !r.installing && !r.MayBearForgotten() &&
		r.Leader(now) != 0 && r.log.Applied()+wire.NearEntries >= r.election.leaderApplied &&
		(r.leader != nil || r.appliesInTime(now))
}

// nearTime is how far a follower may be behind its leader in applying. A count of entries
// says little, since one may be a thousand times the work of another.
const nearTime = 2 * time.Second

// A chase measures that, by one of the leader's claims at a time.
type chase struct {
	goal      uint64 // what the leader had applied
	setAt     time.Duration
	reachedAt time.Duration // when the last goal that it has reached was set
}

func (c *chase) follow(leaderApplied, applied uint64, now time.Duration) {
	if applied >= c.goal {
		*c = chase{goal: leaderApplied, setAt: now, reachedAt: c.setAt}
	}
}

func (r *Replica) appliesInTime(now time.Duration) bool { return r.appliesWithin(nearTime, now) }

func (r *Replica) appliesWithin(limit, now time.Duration) bool {
	c := r.chase
	return now-c.reachedAt < limit || r.log.Applied() >= c.goal && now-c.setAt < limit
}

// Lags reports whether a voter follows a leader, and is at least halfway to not keeping up with it.
func (r *Replica) Lags(now time.Duration) bool {
	return r.leader == nil && r.Votes(r.Self) && r.Leader(now) != 0 && !r.appliesWithin(nearTime/2, now)
}

// Unapplied weighs the entries that the replica has yet to apply, in bytes.
func (r *Replica) Unapplied() int { return r.weight(r.log.Applied(), r.log.Last().Index) }
