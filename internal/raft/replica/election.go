package replica

import (
	"bytes"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/wire"
)

// election is a follower's side of leadership. Its promise is what a leader's
// lease rests on, so it is kept apart from Raft's state: no message ends it.
type election struct {
	promisedTo         wire.NodeID   // zero if unknown
	boundUntil         time.Duration // see promise.go
	promisedUntil      time.Duration // never before that
	suspectsFrom       time.Duration // that the leader is gone
	doubts, reprieved  bool          // see Doubt and Overslept
	early              []earlyRequest
	gaveWay, withdrawn bool // to a rival: once, and in the present campaign
	campaignAt         time.Duration
	campaigns          int // since it last heard from a leader
	setbacks           int // the campaigns that got past the pre-vote, and the ticks that they waited for a sync

	// Of the heartbeat that got the promise.
	claimTerm, leaderApplied uint64
	claimedAt                time.Duration
}

func (e *election) noteClaim(term, applied uint64, now time.Duration) {
	e.claimTerm, e.leaderApplied, e.claimedAt = term, applied, now
}

// Support answers a leader's claim. A replica that has not rejoined has no say.
func (r *Replica) Support(from wire.NodeID, claim wire.Claim, now time.Duration) (wire.Support, bool) {
	r.Wake()
	if claim.Roster > r.Version {
		r.showRoster(from)
	}
	if r.raft == nil || r.ignores(from) {
		return wire.Support{}, false
	}
	r.learnCommit(from, claim)
	r.chase.follow(claim.Applied, r.log.Applied(), now)
	status := r.raft.BasicStatus()
	support := wire.Support{
		Group: r.Group, ClaimTerm: claim.Term, Term: status.GetTerm(), Commit: status.GetCommit(),
		Promised: claim.InTouch && claim.Term == status.GetTerm(),
		CanLead:  r.wouldTakeOver(now),
	}
	if r.Health != Well {
		r.sendStraw(from, wire.Strained)
	}
	if support.Promised {
		r.pledge(from, claim.Pledge, now)
		support.Bound = claim.Pledge.Bound
		r.election.noteClaim(claim.Term, claim.Applied, now)
	}
	return support, true
}

// claimContext marks the Raft heartbeat that stands for a claim. Nobody waits for its answer.
var claimContext = []byte("claim")

func answersClaim(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgHeartbeatResp && bytes.Equal(m.GetContext(), claimContext)
}

// learnCommit commits what the leader has applied, as far as the two logs are sure to
// agree: up to an entry of the leader's own term. So no message need say only that.
func (r *Replica) learnCommit(from wire.NodeID, claim wire.Claim) {
	status, at := r.raft.BasicStatus(), r.log.Position(min(claim.Applied, r.log.Last().Index))
	if r.installing || status.Lead != uint64(from) || status.GetTerm() != claim.Term || at.Term != claim.Term || at.Index <= status.GetCommit() {
		return
	}
	_ = r.raft.Step(&raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(from)), To: new(uint64(r.Self)), Term: new(claim.Term),
		Commit: new(at.Index), Context: claimContext,
	})
}

func (r *Replica) canLead() bool {
	return r.rejoin == nil && !r.leaving && !r.installing && r.diskKeepsUp()
}

// wouldTakeOver is stricter. A voter that is sick or Unable may have the only log that can win, so it
// campaigns, and then hands over. A learner's answer only lets it become a voter.
func (r *Replica) wouldTakeOver(now time.Duration) bool {
	return r.canLead() && !r.behind && r.appliesInTime(now) && (!r.Unable && !r.sick() || !r.Votes(r.Self))
}

// Leader returns who leads as far as this replica knows, or zero.
func (r *Replica) Leader(now time.Duration) wire.NodeID {
	until := r.election.promisedUntil
	if r.Asleep() {
		until, _ = r.promisedUntil()
	}
	switch {
	case r.leader != nil && r.leader.successor != 0:
		return r.leader.successor
	case r.Leading():
		return r.Self
	case now < until:
		return r.election.promisedTo
	}
	return 0
}

// CalmUntil reports whether Tick would find nothing to do before a given time.
func (r *Replica) CalmUntil(at time.Duration) bool {
	if l := r.leader; l != nil {
		return r.Ready() && !l.mustProbe && l.successor == 0 && r.Preferred == r.Self
	}
	return r.rejoin == nil && !r.installing && at < r.election.promisedUntil
}

// admits keeps from Raft the messages that could elect the wrong node.
func (r *Replica) admits(m *raftpb.Message, now time.Duration) bool {
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if r.rejoin.objectsTo(wire.LogPosition{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
			return false
		}
		// Only a transfer's votes have a context. The leader gave up its lease first.
		invited := len(m.GetContext()) > 0
		promisedElsewhere := now < r.forgotUntil || now < r.election.promisedUntil && wire.NodeID(m.GetFrom()) != r.election.promisedTo
		if !invited && (promisedElsewhere || r.Leading()) {
			if m.GetType() == raftpb.MsgPreVote && r.leader == nil {
				r.election.keepEarly(m, now)
			}
			return false
		}
		if m.GetType() == raftpb.MsgPreVote {
			return r.meetsRival(m, now)
		}
		r.awaitElection(now)
	case raftpb.MsgPreVoteResp:
		// It has promised since it asked, and winning would make it vote for itself.
		promised := now < r.election.promisedUntil
		return !promised && !r.election.withdrawn
	case raftpb.MsgVoteResp:
		// Raft would let a candidate win that has become the learner since it asked.
		return r.Votes(r.Self) && m.GetTerm() != r.spoiltTerm
	case raftpb.MsgTimeoutNow:
		r.awaitElection(now)
		return r.canLead()
	default:
	}
	return true
}
