package replica

import "time"

// A leader that keeps refusing puts for a backlog may be the one slow node, or all may be
// overloaded. Only a trial tells, so it hands over, but not to a node that has failed the same trial.
// If all fail it, each group returns to its preferred leader, and stays there.
const (
	// A spell of backlog goes on across gaps of up to this, since refusals drain the queue.
	spellGap = time.Second
	// After a spell of strainedAfter, the node counts as strained for strainLasts.
	strainedAfter = 2 * time.Second
	strainLasts   = 5 * time.Minute
	// By shedAfter, nodes that are overloaded together have heard so of each other.
	shedAfter = 5 * time.Second
)

// strain is a node's, over all the shards that it leads.
type strain struct {
	since, lastAt time.Duration // of the latest spell
	until         time.Duration
}

func (s *strain) noteBacklog(now time.Duration) {
	if now-s.lastAt > spellGap || s.lastAt == 0 {
		s.since = now
	}
	if s.lastAt = now; now-s.since >= strainedAfter {
		s.until = now + strainLasts
	}
}

func (r *Replica) strained(now time.Duration) bool {
	return r.Budget != nil && now < r.Budget.strain.until
}

func (f *follower) strained(now time.Duration) bool { return now < f.strainedUntil }

// Backlogged is for each tick at which the leader has a queue of writes that makes it, or its clients, refuse more.
func (r *Replica) Backlogged(now time.Duration) {
	s := &r.Budget.strain
	if s.noteBacklog(now); r.leader != nil && now-s.since >= shedAfter {
		r.offer(now, func(f *follower) bool { return now-f.wellSince >= settleFor && !f.strained(now) })
	}
}
