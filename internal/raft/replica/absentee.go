package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/wire"
)

// Among five voters a rejoin can do without one member, the absentee. Any majority that the returning
// replica was in has two other members, so one of them answers.
//
// That covers only the majorities that were complete by then. The absentee may hold a vote or an
// acknowledgement of the forgotten store, and get its third later, from a member that has answered already.
// But that member's mail first names the new generation (package peers), and the absentee then calls Discount.

// absentAfter is how long a round waits for its last answer. Closing without it may cost an election.
const absentAfter = 3 * BeatEvery

// maySpare reports whether the round could close without the one member that has not answered.
func (r *Replica) maySpare() bool {
	if !r.CanSpare() {
		return false
	}
	peers, answered := r.Peers(), 0
	for _, id := range peers {
		if r.rejoin.answers[id].Fenced {
			answered++
		}
	}
	return answered == len(peers)-1
}

// spares reports whether the round has waited long enough for an absentee.
func (r *Replica) spares(now time.Duration) bool {
	return r.maySpare() && now >= r.rejoin.answeredAt+absentAfter
}

// leaderAnswered reports whether the leader of a term is among those that have answered.
func (j *rejoin) leaderAnswered(term uint64) bool {
	for _, answer := range j.answers {
		if answer.Steady && answer.Term == term {
			return true
		}
	}
	return false
}

// Discount is for a peer that has a new generation of its store, and so may rejoin without this
// replica's answer. Nothing that the peer has said so far may help to make a majority.
func (r *Replica) Discount(peer wire.NodeID, now time.Duration) {
	r.Wake()
	// The peer may go by a roster with one voter more.
	if r.raft == nil || len(r.Voters) < wire.SparingVoters-1 || !r.Has(peer) {
		return
	}
	status := r.raft.BasicStatus()
	if status.RaftState == raft.StateCandidate {
		r.spoiltTerm = status.GetTerm()
	}
	if r.leader == nil || r.leader.follower(peer) == nil {
		return
	}
	r.leader.follower(peer).confirmedAt = longAgo
	r.releasePromise(peer)
	if r.progress(peer).Match > status.GetCommit() {
		// Nothing lowers a leader's Match but a new term.
		r.beginNewTerm(peer, now)
	}
}

// beginNewTerm deposes a leader as a returning replica's answer would, so that it campaigns at once.
func (r *Replica) beginNewTerm(peer wire.NodeID, now time.Duration) {
	r.step(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: new(uint64(peer)), To: new(uint64(r.Self)), Term: new(r.leader.term + 1),
	}, now)
}
