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
		if has := cmp.Or(progress.Match, r.log.Base()); !progress.IsLearner && has < applied {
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

// NearTime is how far a follower may be behind its leader in applying. A count of entries
// says little, since one may be a thousand times the work of another.
const NearTime = 2 * time.Second

// A chase measures that, by the leader's claims.
type chase struct {
	goals     []goal        // that it has yet to reach, oldest first
	reachedAt time.Duration // when the last that it has reached was set
	ledAt     time.Duration // when it last heard of a goal
}

// A goal is an index that was due at some time.
type goal struct {
	index uint64
	setAt time.Duration
}

const maxGoals = 32

func (c *chase) follow(due, applied uint64, now time.Duration) {
	if gap := now - c.ledAt; gap > outOfTouchAfter { // it had no leader, and so no way to catch up
		for i := range c.goals {
			c.goals[i].setAt += gap
		}
	}
	c.ledAt = now
	if c.reach(applied); due <= applied && len(c.goals) == 0 {
		c.reachedAt = now
		return
	}
	if len(c.goals) == maxGoals {
		for i := range maxGoals / 2 {
			c.goals[i] = c.goals[2*i]
		}
		c.goals = c.goals[:maxGoals/2]
	}
	c.goals = append(c.goals, goal{due, now})
}

func (c *chase) reach(applied uint64) {
	for len(c.goals) > 0 && c.goals[0].index <= applied {
		c.reachedAt, c.goals = c.goals[0].setAt, c.goals[1:]
	}
}

func (r *Replica) appliesInTime(now time.Duration) bool {
	r.chase.reach(r.log.Applied())
	return now-r.chase.reachedAt < NearTime || r.Asleep()
}

// Overdue returns for how long a voter has left something unapplied: what its leader has applied, or,
// if it leads, what is committed.
func (r *Replica) Overdue(now time.Duration) time.Duration {
	if r.chase.reach(r.log.Applied()); len(r.chase.goals) == 0 || !r.Votes(r.Self) || r.Leader(now) == 0 || now-r.chase.ledAt > outOfTouchAfter {
		return 0
	}
	return now - r.chase.goals[0].setAt
}

// Unapplied weighs the entries that the replica has yet to apply, in bytes.
func (r *Replica) Unapplied() int { return r.weight(r.log.Applied(), r.log.Last().Index) }
