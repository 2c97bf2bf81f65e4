package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Settled reports whether the replica leads a group that has no learner, and no
// change of roster in its log that it has yet to apply.
func (r *Replica) Settled() bool { return r.mayChange() && r.Learner == 0 }

func (r *Replica) mayChange() bool { return r.Ready() && !r.leader.changing }

// Pursue has a leader take the next step of a move, if the group is ready for it.
// The step is stamped with the present, which dates a replica's leaving.
func (r *Replica) Pursue(move *wire.Relocation, present memory.Time, now time.Duration) {
	if !r.mayChange() || r.Version >= wire.After(move.ID) {
		return
	}
	if due := &r.leader.due; due.move != move.ID || due.from != r.Version {
		*due = dueStep{move.ID, r.Version, now}
	}
	next, possible := step(r.Roster, move, func(id wire.NodeID) bool { return r.keepsMajorityWithout(id, now) })
	switch {
	case !possible:
	case !next.Votes(r.Self):
		r.offer(now, func(f *follower) bool { return slices.Contains(move.Voters, f.id) })
	case !next.Votes(r.Learner) || r.fit(r.leader.follower(r.Learner), now):
		e := wire.JSONEntry(wire.RosterEntry, wire.RosterChange{From: r.Roster, To: next})
		e.Time = present
		r.submit()
		// Raft needs only to know that this is a change; reconfigure tells it which.
		r.leader.changing = r.raft.ProposeConfChange(&raftpb.ConfChange{Context: codec.Append(nil, e)}) == nil
	}
}

// step returns the next roster on the way. A newcomer votes before anyone leaves,
// even a voter that seems dead: with only two, one more loss would be the end.
func step(from wire.Roster, move *wire.Relocation, mayLeave func(wire.NodeID) bool) (next wire.Roster, possible bool) {
	wanted := func(id wire.NodeID) bool { return slices.Contains(move.Voters, id) }
	next = wire.Roster{Version: from.Version.Toward(move.ID), Voters: slices.Clone(from.Voters)}
	missing := slices.IndexFunc(move.Voters, func(id wire.NodeID) bool { return !from.Votes(id) })
	surplus := slices.IndexFunc(from.Voters, func(id wire.NodeID) bool { return !wanted(id) && mayLeave(id) })
	switch {
	case from.Joining(from.Learner) && wanted(from.Learner):
		next.Voters = append(next.Voters, from.Learner)
	case from.Learner != 0: // it goes
	case missing >= 0:
		next.Learner, next.JoinedAt = move.Voters[missing], next.Version
	case surplus >= 0:
		next.Learner, next.Voters = from.Voters[surplus], slices.Delete(next.Voters, surplus, surplus+1)
	case len(from.Voters) > len(move.Voters):
		return from, false
	}
	if next.Learner == 0 && slices.Equal(slices.Sorted(slices.Values(next.Voters)), slices.Sorted(slices.Values(move.Voters))) {
		next.Version, next.Voters = wire.After(move.ID), move.Voters
	}
	return next, true
}

// A dueStep is since when a leader has had a move's next step to take.
type dueStep struct {
	move  wire.MoveID
	from  wire.RosterVersion
	since time.Duration
}

// keepsMajorityWithout reports whether most of the other voters are up. Three of five are a majority, but if one
// of those leaves, the four can never take another step. So only answers from after the step came due count.
// In an even roster the step's own commit shows it, and a wait would only prolong the time in which half can stop the group.
func (r *Replica) keepsMajorityWithout(leaver wire.NodeID, now time.Duration) bool {
	l := r.leader
	answers := func(id wire.NodeID) bool {
		f := l.follower(id)
		return id == r.Self || f.confirmedAt >= l.due.since && !f.doubted && now-f.heardAt < outOfTouchAfter
	}
	rest := slices.DeleteFunc(slices.Clone(r.Voters), func(id wire.NodeID) bool { return id == leaver })
	return len(r.Voters)%2 == 0 || wire.HasMajority(rest, answers)
}

func (r *Replica) applyChange(entry *raftpb.Entry, mark func(kv.Batch), now time.Duration) error {
	change, plain, err := readChange(entry)
	if err != nil {
		return err
	}
	if err := r.adopt(change.To); err != nil {
		return err
	}
	if r.leader != nil {
		r.leader.changing, r.leader.changedAt = false, entry.GetIndex()
		r.enlist(now)
		r.publish()
	}
	if err := r.env.Apply(plain, mark); err != nil {
		return err
	}
	// A newcomer starts from a snapshot, and never replays the group's past.
	return r.log.DropFirst()
}
