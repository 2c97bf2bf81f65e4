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

// Settled reports whether the replica leads a group whose roster is at rest, with no
// change of it in its log that it has yet to apply.
func (r *Replica) Settled() bool { return r.mayChange() && r.AtRest() }

func (r *Replica) mayChange() bool { return r.Ready() && !r.leader.changing }

// Pursue has a leader take the next step of a move, if the group is ready for it. The fence is the store
// version that the group's own log has. The step is stamped with the present, which dates a replica's leaving.
func (r *Replica) Pursue(move *wire.Relocation, fence memory.Version, present memory.Time, now time.Duration) {
	if !r.mayChange() || r.Version >= wire.After(move.ID) {
		return
	}
	if due := &r.leader.due; due.move != move.ID || due.from != r.Version {
		*due = dueStep{move.ID, r.Version, now}
	}
	next, possible := r.nextRoster(move, fence, now)
	unfit := func(id wire.NodeID) bool { return next.Votes(id) && !r.fit(r.leader.follower(id), now) }
	switch {
	case !possible:
	case !next.Votes(r.Self):
		r.offer(now, func(f *follower) bool { return slices.Contains(move.Voters, f.id) && next.Votes(f.id) })
		r.offer(now, func(f *follower) bool { return r.Swapping() && next.Votes(f.id) }) // a later order may name none that can
	case !slices.ContainsFunc(r.Learners(), unfit):
		e := wire.JSONEntry(wire.RosterEntry, wire.RosterChange{From: r.Roster, To: next})
		e.Time = present
		r.submit()
		// Raft needs only to know that this is a change; reconfigure tells it which.
		r.leader.changing = r.raft.ProposeConfChange(&raftpb.ConfChange{Context: codec.Append(nil, e)}) == nil
	}
}

// nextRoster returns the next on the way. A newcomer votes before anyone leaves,
// even a voter that seems dead: with only two, one more loss would be the end.
func (r *Replica) nextRoster(move *wire.Relocation, fence memory.Version, now time.Duration) (next wire.Roster, possible bool) {
	next = wire.Roster{Version: r.Version.Toward(move.ID), Voters: r.Voters}
	missing, surplus := wire.Without(move.Voters, r.Voters), wire.Without(r.Voters, move.Voters)
	switch {
	case r.Swapping():
		// It only goes forward, whatever has been ordered since. A step to any other voters could have a quorum that meets none of the swap's.
		next.Voters, possible = r.VotersAfter(), true
		next.SetLearners(r.Outgoing)
	case fence >= memory.JointSwaps && len(r.Voters) >= 3 && len(r.Voters)%2 == 1:
		possible = r.stepJointly(&next, missing, surplus, now)
	default: // an even roster is best left at once, and a repaired one outlives no zone yet
		possible = r.stepSingly(&next, missing, surplus, now)
	}
	if next.AtRest() && sameNodes(next.Voters, move.Voters) {
		next.Version, next.Voters = wire.After(move.ID), move.Voters
	}
	return next, possible
}

func sameNodes(a, b []wire.NodeID) bool { return len(a) == len(b) && len(wire.Without(a, b)) == 0 }

// stepJointly has all newcomers learn together, and then begins one swap. The group thus counts only by its former
// voters and by the move's, and never by a mixture, of which one zone could have half.
func (r *Replica) stepJointly(next *wire.Roster, missing, surplus []wire.NodeID, now time.Duration) (possible bool) {
	switch {
	case r.Learner != 0 && (r.JoinedAt == 0 || !sameNodes(r.Learners(), missing)): // they go
	case r.Learner == 0 && len(missing) > 0:
		next.SetLearners(missing)
		next.JoinedAt = next.Version
	case len(missing)+len(surplus) > 0:
		next.Voters, next.Incoming, next.Outgoing = slices.Concat(r.Voters, missing), missing, surplus
		return r.mostAnswer(next.VotersAfter(), now)
	}
	return true
}

// stepSingly adds or drops one node.
func (r *Replica) stepSingly(next *wire.Roster, missing, surplus []wire.NodeID, now time.Duration) (possible bool) {
	switch {
	case r.Joining(r.Learner) && slices.Contains(missing, r.Learner):
		next.Voters = append(slices.Clone(r.Voters), r.Learner)
	case r.Learner != 0: // it goes
	case len(missing) > 0:
		next.Learner, next.JoinedAt = missing[0], next.Version
	default:
		for i, leaver := range surplus {
			// In an even roster the step's own commit shows who is up, and a wait would only prolong the time in which half can stop the group.
			if rest := wire.Without(r.Voters, surplus[i:i+1]); len(r.Voters)%2 == 0 || r.mostAnswer(rest, now) {
				next.Learner, next.Voters = leaver, rest
				return true
			}
		}
		return len(surplus) == 0
	}
	return true
}

// A dueStep is since when a leader has had a move's next step to take.
type dueStep struct {
	move  wire.MoveID
	from  wire.RosterVersion
	since time.Duration
}

// mostAnswer reports whether most of the voters that a step leads to are up. Three of five are a majority, but if one
// of those leaves, the four can never take another step. So only answers from after the step came due count.
func (r *Replica) mostAnswer(voters []wire.NodeID, now time.Duration) bool {
	l := r.leader
	return wire.HasMajority(voters, func(id wire.NodeID) bool {
		f := l.follower(id)
		return id == r.Self || f.confirmedAt >= l.due.since && !f.doubted && now-f.heardAt < outOfTouchAfter
	})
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
