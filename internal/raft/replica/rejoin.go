package replica

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A disk cannot show that it is current: it may be an old copy, or empty, which
// is the oldest copy of all. A replica on such a disk has forgotten votes and
// acknowledgements that others still count on. So it comes back in three steps:
//
//  1. It takes no part in Raft until every other member has answered, of the
//     newest roster that any answer holds. From its answer on, a member ignores
//     this node's earlier incarnations (package link).
//  2. It takes the highest term that it was told, with its vote spent. From here
//     it follows a leader, but it does not campaign, and does not vote for a log
//     behind the best one reported, which holds all that it ever acknowledged.
//  3. Once its own log is as good as that, it is an ordinary replica again.
//
// A new cluster and a power loss on every machine are the same case. One old
// disk in a group at a time is tolerated.
//
// A learner is asked too, since it may have been a voter one roster ago or be
// one in the next. A newcomer need not wait for all; see neverVoted. Nor need one of
// five voters (absentee.go), or one of three whose group has a sidelined node (sideline.go).
type rejoin struct {
	round      uint64
	answers    map[wire.NodeID]wire.Answer // of this round
	answeredAt time.Duration               // when the last member first answered
	confirmed  wire.Confirmation           // the latest
	askAt      time.Duration
	best       wire.LogPosition // valid from step 2
	stuck      bool             // in step 2, there is no leader and the round does not close
	held       bool             // see Config.Held
}

// askAgainAfter is the pause between rounds in step 2.
const askAgainAfter = 500 * time.Millisecond

// Rejoin is for a running replica whose disk turns out to be old.
func (r *Replica) Rejoin(now time.Duration) error {
	r.Wake()
	r.Close()
	r.forgetPromises(now)
	return r.beginRejoin()
}

func (r *Replica) beginRejoin() error {
	r.rejoin, r.log.Header.Vouched = &rejoin{round: uint64(r.env.Jitter(never))}, false
	return r.saveHeader()
}

// objectsTo reports whether a log that ends here may lack an acknowledged entry.
func (j *rejoin) objectsTo(last wire.LogPosition) bool { return j != nil && last.Behind(j.best) }

// Rejoining reports whether the replica has yet to show that its log is current,
// and the members whose silence keeps it out of Raft, or keeps it from electing a leader.
func (r *Replica) Rejoining() (rejoining bool, waitsFor []wire.NodeID) {
	if r.raft == nil || r.rejoin != nil && r.rejoin.stuck {
		waitsFor = r.unanswered()
	}
	return r.rejoin != nil, waitsFor
}

func (r *Replica) unanswered() []wire.NodeID {
	if r.neverVoted() {
		return nil
	}
	excused, _ := r.excused()
	return slices.DeleteFunc(r.Peers(), func(id wire.NodeID) bool {
		return r.rejoin.hasAnswer(id) || r.env.Lost(id) || id == excused
	})
}

func (j *rejoin) hasAnswer(from wire.NodeID) bool {
	_, answered := j.answers[from]
	return answered
}

func (r *Replica) tickRejoin(now time.Duration) error {
	r.rejoin.stuck = now > r.rejoin.askAt+askAgainAfter && r.Leader(now) == 0
	if now < r.rejoin.askAt {
		return nil
	}
	if j := r.rejoin; !r.Votes(r.Self) && now > j.askAt+askAgainAfter && r.answeredByMajority(math.MaxUint64) {
		// The round may be waiting for a dead voter, and the leader may say more now.
		j.round, j.answers, j.askAt = j.round+1, nil, now
	}
	asked := r.unanswered()
	if len(asked) > 0 && r.Joining(r.Self) {
		asked = r.Peers() // the leader confirms only a question that it has had before
	}
	if len(asked) > 0 && r.raft == nil && len(r.Voters) == sideliningVoters && r.env.Ruling() != nil {
		asked = r.Peers() // a voter's testimony may suffice by now
	}
	for _, id := range asked {
		r.env.Send(id, wire.AskTopic, &wire.Ask{Round: r.rejoin.round})
	}
	return r.closeRound(now)
}

// Answer tells a returning replica where this replica stands, even if it is
// returning too.
func (r *Replica) Answer(to wire.NodeID, ask *wire.Ask, now time.Duration) {
	r.Wake()
	answer := &wire.Answer{Round: ask.Round, Term: r.Term(), Last: r.log.Last(), Roster: r.Roster, Steady: r.mayChange(), Fenced: r.env.Fenced(memory.SparingRejoins)}
	answer.Testimony = r.testimony(now)
	if r.leader != nil {
		answer.Match = r.log.Position(r.progress(to).Match)
		r.releasePromise(to)
		r.confirm(to, ask.Round, now)
	}
	r.expectVoter(now)
	r.env.Send(to, wire.AnswerTopic, answer)
}

// A question is when a leader first heard of a newcomer's round.
type question struct {
	round uint64
	at    time.Duration
}

// confirm speaks for the voters that a newcomer may not reach. It goes by their
// answers to later heartbeats, and not by the lease, so it rests on no clock.
func (r *Replica) confirm(to wire.NodeID, round uint64, now time.Duration) {
	switch l, f := r.leader, r.leader.follower(to); {
	case f == nil || !r.Joining(to):
	case f.question == nil || f.question.round != round:
		f.question = &question{round, now}
	case l.confirmedAt() > f.question.at:
		r.env.Send(to, wire.ConfirmationTopic, &wire.Confirmation{Round: round, Term: l.term})
	}
}

// Confirmed takes a leader's word. Its answer follows.
func (r *Replica) Confirmed(said *wire.Confirmation) {
	if r.rejoin != nil {
		r.rejoin.confirmed = *said
	}
}

// Answered takes a peer's answer.
func (r *Replica) Answered(from wire.NodeID, answer *wire.Answer, now time.Duration) error {
	j := r.rejoin
	if j == nil || answer.Round != j.round {
		return nil
	}
	if j.answers == nil {
		j.answers = map[wire.NodeID]wire.Answer{}
	}
	if _, again := j.answers[from]; !again {
		j.answeredAt = now
	}
	j.answers[from] = *answer
	if err := r.Adopt(answer.Roster); err != nil {
		return err
	}
	return r.closeRound(now)
}

// neverVoted reports whether the answers show that this replica has not been a
// voter since it joined: a leader has logged no such roster, and a majority know of
// no later leader, by their word or that leader's. It then has no vote to forget, and the
// dead voter whose place it takes cannot hold it up.
func (r *Replica) neverVoted() bool {
	return r.Joining(r.Self) && slices.ContainsFunc(r.Voters, func(id wire.NodeID) bool {
		answer := r.rejoin.answers[id]
		confirmed := r.rejoin.confirmed == wire.Confirmation{Round: r.rejoin.round, Term: answer.Term}
		return answer.Steady && answer.Roster.Version == r.Version && (confirmed || r.answeredByMajority(answer.Term))
	})
}

// answeredByMajority reports whether most voters have answered, with no higher term.
func (r *Replica) answeredByMajority(term uint64) bool {
	return r.HasQuorum(func(id wire.NodeID) bool {
		answer, answered := r.rejoin.answers[id]
		return answered && answer.Term <= term
	})
}

func (r *Replica) closeRound(now time.Duration) error {
	j := r.rejoin
	if !r.Has(r.Self) {
		return nil // until it is added, or deleted
	}
	if j.held || r.lacksSideline() || r.Stranded() {
		return nil
	}
	silent := r.unanswered()
	incomplete := len(silent) > 0
	if incomplete && !r.spares(now) {
		return nil
	}
	absent, mayLead := r.excused()
	if incomplete {
		absent, mayLead = silent[0], true
	} else if j.hasAnswer(absent) {
		absent, mayLead = 0, false
	}
	r.learnSettlement()
	term, best := r.Term(), wire.LogPosition{}
	for _, id := range r.Peers() {
		answer := j.answers[id]
		// A learner's log is no bound, since it could not lead the others there. Any quorum
		// that has counted it had most of these voters too, so another has what it helped to commit.
		if r.Votes(id) && best.Behind(answer.Last) {
			best = answer.Last
		}
		if !r.holds(answer.Match) {
			// Nothing lowers a leader's Match but a new term.
			answer.Term++
		}
		term = max(term, answer.Term)
	}
	if mayLead && !j.leaderAnswered(term) {
		term++ // the absent member may lead, with a Match that this log does not hold
	}
	j.round, j.answers, j.askAt, j.stuck = j.round+1, nil, now+askAgainAfter, false

	if r.raft != nil {
		// The best log may have ended in entries that were never committed and
		// have since been lost. Then nobody could meet it, so the question is put
		// again until this replica has caught up. Any whole round is a safe bound.
		if best.Behind(j.best) {
			j.best = best
		}
		return nil
	}
	j.best = best
	if absent != 0 {
		r.env.Spared(absent)
	}
	if r.Joining(r.Self) || incomplete {
		r.forgetPromises(now) // of the replica that this node had before, which a leader that was not asked counts on
	}
	if absent != 0 && !best.Behind(r.log.Last()) {
		r.letPeersCampaign(now)
	}
	r.log.Header.Doubted = max(r.log.Header.Doubted, best.Index)
	r.log.Header.Term, r.log.Header.Vote = term, uint64(r.Self)
	if err := r.saveHeader(); err != nil {
		return err
	}
	return r.startRaft()
}

// holds reports whether the log has this very entry. Being as long is not
// enough: an old copy may end in a deposed leader's entries.
func (r *Replica) holds(entry wire.LogPosition) bool {
	return entry.Index <= r.log.Applied() || entry.Term != 0 && r.log.Position(entry.Index) == entry
}

// vouchIfCaughtUp ends the rejoin once the disk says so. Until then a kill would start it
// again, so nobody may count on this replica in place of another.
func (r *Replica) vouchIfCaughtUp() error {
	if r.raft == nil || r.log.Header.Vouched || r.rejoin.objectsTo(r.log.Last()) {
		return nil
	}
	r.log.Header.Vouched = true
	ended, err := r.rejoin, r.saveHeader()
	r.env.AfterSync(false, func() {
		if r.rejoin == ended {
			r.rejoin = nil
		}
	})
	return err
}
