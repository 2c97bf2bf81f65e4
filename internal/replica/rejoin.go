package replica

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A disk cannot show that it is current: it may be an old copy, or empty, which
// is the oldest copy of all. A replica on such a disk has forgotten votes and
// acknowledgements that others still count on. So it comes back in three steps:
//
//  1. It takes no part in Raft until every other voter has answered. From its
//     answer on, a voter ignores this node's earlier incarnations (package link).
//  2. It takes the highest term that it was told, with its vote spent. From here
//     it follows a leader, but it does not campaign, and does not vote for a log
//     behind the best one reported, which holds all that it ever acknowledged.
//  3. Once its own log is as good as that, it is an ordinary replica again.
//
// A new cluster and a power loss on every machine are the same case. One old
// disk in a group at a time is tolerated.
type rejoin struct {
	round   uint64
	answers map[wire.NodeID]wire.Answer // of this round
	askAt   time.Duration
	best    wire.LogPosition // valid from step 2
}

// askAgainAfter is the pause between rounds in step 2.
const askAgainAfter = 500 * time.Millisecond

// objectsTo reports whether a log that ends here may lack an acknowledged entry.
func (j *rejoin) objectsTo(last wire.LogPosition) bool { return j != nil && last.Behind(j.best) }

// Rejoining reports whether the replica has yet to show that its log is current,
// and the voters whose silence keeps it out of Raft.
func (r *Replica) Rejoining() (rejoining bool, waitsFor []wire.NodeID) {
	if r.raft == nil {
		waitsFor = r.unanswered()
	}
	return r.rejoin != nil, waitsFor
}

func (r *Replica) unanswered() []wire.NodeID {
	return slices.DeleteFunc(r.Peers(), func(id wire.NodeID) bool {
		_, answered := r.rejoin.answers[id]
		return answered || r.env.Lost(id)
	})
}

func (r *Replica) tickRejoin(now time.Duration) error {
	if now < r.rejoin.askAt {
		return nil
	}
	for _, id := range r.unanswered() {
		r.env.Send(id, wire.AskTopic, &wire.Ask{Round: r.rejoin.round})
	}
	return r.closeRound(now)
}

// Answer tells a returning voter where this replica stands, even if it is
// returning too.
func (r *Replica) Answer(to wire.NodeID, ask *wire.Ask) {
	answer := &wire.Answer{Round: ask.Round, Term: r.Term(), Last: r.log.Last()}
	if r.leader != nil {
		answer.Match = r.log.Position(r.progress(to).Match)
	}
	r.env.Send(to, wire.AnswerTopic, answer)
}

// Answered takes a voter's answer.
func (r *Replica) Answered(from wire.NodeID, answer *wire.Answer, now time.Duration) error {
	j := r.rejoin
	if j == nil || answer.Round != j.round {
		return nil
	}
	if j.answers == nil {
		j.answers = map[wire.NodeID]wire.Answer{}
	}
	j.answers[from] = *answer
	return r.closeRound(now)
}

func (r *Replica) closeRound(now time.Duration) error {
	j := r.rejoin
	if len(r.unanswered()) > 0 {
		return nil
	}
	term, best := r.Term(), wire.LogPosition{}
	for _, answer := range j.answers {
		if best.Behind(answer.Last) {
			best = answer.Last
		}
		if !r.holds(answer.Match) {
			// Nothing lowers a leader's Match but a new term.
			answer.Term++
		}
		term = max(term, answer.Term)
	}
	j.round, j.answers, j.askAt = j.round+1, nil, now+askAgainAfter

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

func (r *Replica) vouchIfCaughtUp() error {
	if r.rejoin == nil || r.raft == nil || r.rejoin.objectsTo(r.log.Last()) {
		return nil
	}
	r.rejoin, r.log.Header.Vouched = nil, true
	return r.saveHeader()
}
