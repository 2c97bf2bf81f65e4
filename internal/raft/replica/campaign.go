package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/wire"
)

// When a leader is gone, its followers' promises end within a moment of each other. Three rules
// have the first campaign win all the same, since a split vote costs campaignRetry:
//
//  1. The voters campaign in turn.
//  2. A request for a pre-vote that comes before the promise has ended is answered then.
//  3. Of two that cross, the better log goes on, and then the lower id.
//
// Rule 3 holds only for the first campaign, so a node that cannot win holds up no other for long.
const (
	turnFor = 10 * time.Millisecond
	// Without a leader to go by, candidates spread out over campaignSpread. They try again after campaignRetry.
	campaignSpread = 300 * time.Millisecond
	campaignRetry  = 300 * time.Millisecond
)

// turn returns how long after its promise the replica campaigns.
func (r *Replica) turn() (wait time.Duration) {
	switch {
	case r.Preferred == r.Self && r.Health == Well:
	case r.election.promisedTo == 0:
		wait = BeatEvery + r.env.Jitter(campaignSpread)
	default:
		wait = turnFor * time.Duration(r.placeInLine())
	}
	if r.sick() {
		wait += campaignSpread + BeatEvery // after any other
	}
	return wait
}

// placeInLine differs from group to group, so that a dead node's groups go to several peers.
func (r *Replica) placeInLine() int {
	leader := r.election.promisedTo
	place, others := 0, 0
	for _, id := range r.Voters {
		if id == leader {
			continue
		}
		if others++; id < r.Self {
			place++
		}
	}
	place = (place + int(r.Group%1024)) % max(others, 1)
	if r.Preferred != leader {
		place++
	}
	if r.Health != Well {
		place += others
	}
	return place
}

// letPeersCampaign is for a replica that restores a majority after a reboot. Its node has cold caches and no connections,
// and the calls of the whole outage wait. So a peer that has stayed up gets a campaign first, if its log can win.
func (r *Replica) letPeersCampaign(now time.Duration) {
	r.election.campaignAt = max(now, r.freeAt()) + 2*campaignRetry + BeatEvery
}

// expectVoter is that peer's side: one that has found no majority tries again at once.
func (r *Replica) expectVoter(now time.Duration) {
	if e := &r.election; e.campaigns > 0 && e.setbacks == 0 {
		e.campaignAt = min(e.campaignAt, now+turnFor)
	}
}

// freeAt is when the replica may help to elect any node.
func (r *Replica) freeAt() time.Duration { return max(r.election.promisedUntil, r.forgotUntil) }

// WakeAt is when Campaign has something to do, unless a heartbeat comes first.
func (r *Replica) WakeAt() time.Duration {
	switch e := &r.election; {
	case r.leader != nil || r.raft == nil || r.Asleep():
		return never
	case len(e.early) > 0:
		return r.freeAt()
	case !r.canLead() || r.canvassing > 0:
		return never
	default:
		// A candidate votes for itself, so its own promise binds it too.
		return max(e.campaignAt, r.freeAt())
	}
}

// Campaign takes the steps of an election that are due. Tick does too, but up to BeatEvery later.
func (r *Replica) Campaign(now time.Duration) {
	r.Wake()
	e := &r.election
	if now < r.WakeAt() {
		return
	}
	early := e.early
	e.early = nil
	for _, asked := range early {
		if now-asked.at < campaignRetry {
			r.Step(asked.request, now)
		}
	}
	if now < r.WakeAt() {
		return
	}
	// A pre-vote disturbs nobody, and a late answer to one still counts. So only an
	// election backs off, and a group that has waited long for a voter is quick once it is back.
	e.campaignAt = now + campaignRetry + r.env.Jitter(campaignRetry)
	e.campaigns++
	e.withdrawn = false
	for _, id := range r.Peers() {
		r.showRoster(id)
	}
	_ = r.raft.Campaign() // does nothing at a replica that is no voter
}

// An earlyRequest is for a pre-vote, and came while the replica was promised to another node.
type earlyRequest struct {
	request *raftpb.Message
	at      time.Duration
}

func (e *election) keepEarly(m *raftpb.Message, now time.Duration) {
	e.early = slices.DeleteFunc(e.early, func(old earlyRequest) bool { return old.request.GetFrom() == m.GetFrom() })
	e.early = append(e.early, earlyRequest{m, now})
}

// meetsRival takes another's request for a pre-vote, and reports whether it is to be answered.
func (r *Replica) meetsRival(m *raftpb.Message, now time.Duration) bool {
	e := &r.election
	ours, theirs := r.log.Last(), wire.LogPosition{Term: m.GetLogTerm(), Index: m.GetIndex()}
	if e.campaigns > 1 || e.gaveWay || m.GetTerm() != r.Term()+1 || theirs.Behind(ours) {
		return true
	}
	stands := r.raft.BasicStatus().RaftState == raft.StatePreCandidate && r.canLead()
	if stands && e.campaigns == 1 && ours == theirs && uint64(r.Self) < m.GetFrom() {
		return false
	}
	e.gaveWay, e.withdrawn = true, true
	r.awaitElection(now)
	return true
}

// awaitElection leaves time for an election to finish: more after each one that
// did not, since the network or the disks may be slow.
func (r *Replica) awaitElection(now time.Duration) {
	wait := campaignRetry << min(r.election.setbacks/3, 3)
	r.election.campaignAt = max(r.election.campaignAt, now+wait+r.env.Jitter(wait))
}

// canvass asks for votes once the candidate's term is synced. Raft would ask at once, and
// can win without its own vote. Killed then, it could lead that term again with another log.
func (r *Replica) canvass(requests []*raftpb.Message, now time.Duration) {
	r.election.setbacks++
	r.awaitElection(now)
	r.canvassing++
	r.env.AfterSync(false, func() {
		r.canvassing--
		r.deliver(requests)
	})
}

// awaitOwnVote keeps a voter from campaigning against its own choice, while a slow disk holds that vote up.
func (r *Replica) awaitOwnVote() {
	r.canvassing++
	r.env.AfterSync(false, func() { r.canvassing-- })
}

func (r *Replica) tickFollower(now time.Duration) {
	if r.canvassing > 0 {
		// The election waits for this disk, and the others' may be as slow as this one.
		r.election.setbacks++
		r.awaitElection(now)
	}
	r.Campaign(now)
}
