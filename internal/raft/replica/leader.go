package replica

import (
	"math"
	"math/bits"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lanternway/lethe/internal/wire"
)

const (
	// A leader that has heard from no majority for outOfTouchAfter stops asking
	// for promises, so that those who can hear each other elect another.
	outOfTouchAfter = time.Second
	// SettleFor is how long the preferred leader must have been well to get its group back.
	SettleFor = 3 * time.Second
	// An Unable leader gives way to a follower that has been able for ableFor.
	// Nodes that start together become so less far apart.
	ableFor = time.Second
	// The preferred leader waits up to answersFor more for a moment when the leader is not Answering, and commits no bulk.
	answersFor = 10 * time.Second
	// A transfer ends once its successor has been silent for so long.
	successorGoneAfter = 4 * BeatEvery
)

// leadership is one term as its leader.
type leadership struct {
	term      uint64
	since     time.Duration
	follows   uint64 // the term of the log's last entry then
	self      wire.NodeID
	roster    wire.Roster // that the followers are of
	followers []follower
	proposed  *proposals // that Raft does not have yet
	deferred  uint64     // of those
	caughtUp  bool       // an entry of this term is applied, and so is all before it
	owes      uint64     // and all up to this index, which it had logged when it last lost touch
	inTouch   bool
	changing  bool   // it has logged a roster that it has yet to apply
	changedAt uint64 // the index of the last that it has applied
	due       dueStep
	// gaveUpLease is set by a transfer. The successor may campaign at any later
	// time and gets votes despite promises, so it holds for the rest of the term.
	gaveUpLease   bool
	successor     wire.NodeID   // while a transfer runs
	mustProbe     bool          // some follower lags
	hurried       bool          // see Hurry
	appliedLately [3]uint64     // at the last ticks, oldest first
	heardWellAt   time.Duration // see standsBack
	resumesAt     time.Duration
}

type follower struct {
	id            wire.NodeID
	votes         bool
	offered       bool // to lead, in its last answer
	doubted       bool // a connection to it has ended since then
	commit        uint64
	heardAt       time.Duration
	confirmedAt   time.Duration // it was in this term at some time after this
	leasedUntil   time.Duration // by its promises
	wellSince     time.Duration // it has been able to lead since then; never if it is not
	winsUntil     time.Duration // by a straw poll
	strainedUntil time.Duration // by its own word
	question      *question
	preload       *preload
	feed
}

const (
	longAgo = time.Duration(math.MinInt64 / 2)
	never   = time.Duration(math.MaxInt64 / 2)
)

// noteRole follows Raft into and out of leadership. It runs before any message
// leaves, so a leader stops serving before it can help to elect another.
func (r *Replica) noteRole(now time.Duration) {
	status := r.raft.BasicStatus()
	leads := status.RaftState == raft.StateLeader
	if r.leader != nil && (!leads || r.leader.term != status.GetTerm()) {
		r.election = election{promisedTo: r.leader.successor}
		if r.leader.successor != 0 {
			r.election.promisedUntil = now + campaignRetry // only so that clients are sent there
		}
		r.leader = nil
		r.publish()
		r.awaitElection(now)
	}
	if leads && r.leader == nil {
		r.leader = &leadership{term: status.GetTerm(), self: r.Self, since: now, follows: r.log.Last().Term, inTouch: true, resumesAt: longAgo}
		for i := range r.leader.appliedLately {
			r.leader.appliedLately[i] = r.log.Last().Index
		}
		r.enlist(now)
		r.turnSignpost()
	}
}

// enlist makes the followers those of the roster.
func (r *Replica) enlist(now time.Duration) {
	var followers []follower
	for _, id := range r.Peers() {
		f := follower{id: id, heardAt: now, confirmedAt: longAgo, leasedUntil: longAgo, wellSince: never}
		if known := r.leader.follower(id); known != nil {
			f = *known
		} else if r.Thrift != nil {
			f.peer = r.Thrift.peer(id)
		}
		f.votes = r.Votes(id)
		followers = append(followers, f)
	}
	r.leader.roster, r.leader.followers = r.Roster, followers
}

func (l *leadership) follower(id wire.NodeID) *follower {
	for i := range l.followers {
		if l.followers[i].id == id {
			return &l.followers[i]
		}
	}
	return nil
}

// Leading reports whether the replica leads and hears from a majority.
func (r *Replica) Leading() bool { return r.leader != nil && r.leader.inTouch }

// Tenure returns the term of a leading replica and when it took over.
func (r *Replica) Tenure() (term uint64, since time.Duration) {
	if !r.Leading() {
		return 0, 0
	}
	return r.leader.term, r.leader.since
}

// Mandate is Tenure also for a leader that is out of touch. It adds the term of the entry before this one's first.
func (r *Replica) Mandate() (term uint64, since time.Duration, follows uint64) {
	if l := r.leader; l != nil {
		return l.term, l.since, l.follows
	}
	return 0, 0, 0
}

// Ready reports whether the replica leads, with all that was ever acknowledged
// in its state.
func (r *Replica) Ready() bool { return r.Leading() && r.leader.caughtUp }

// ServesAt reports whether a read that arrived at the given time may be answered
// from any later snapshot of the state: this replica was still the only leader
// after that time, and had applied all that was acknowledged before it.
func (r *Replica) ServesAt(arrived time.Duration) bool {
	return r.servesAsleepAt(arrived) || arrived < time.Duration(r.servesUntil.Load())
}

// A Leadership shows that ServesAt has reported true.
type Leadership struct {
	proven bool
	at     time.Duration
}

// LeadsAt is ServesAt with its proof.
func (r *Replica) LeadsAt(arrived time.Duration) (Leadership, bool) {
	proven := r.ServesAt(arrived)
	return Leadership{proven, arrived}, proven
}

// At returns the arrival that it holds for.
func (l Leadership) At() time.Duration {
	if !l.proven {
		panic("replica: a read has no proof of leadership")
	}
	return l.at
}

func (r *Replica) publish() {
	until := longAgo
	if l := r.leader; l != nil && l.caughtUp {
		until = l.confirmedAt()
		if !l.gaveUpLease && !r.QuorumReads {
			until = max(until, l.majority(func(f *follower) time.Duration { return f.leasedUntil }))
		}
	}
	r.servesUntil.Store(int64(until))
	r.turnSignpost()
}

// confirmedAt returns a time up to which no later leader had been elected.
func (l *leadership) confirmedAt() time.Duration {
	return l.majority(func(f *follower) time.Duration { return f.confirmedAt })
}

// majority returns the latest time that a quorum has reached. The leader
// counts as having reached any.
func (l *leadership) majority(timeOf func(*follower) time.Duration) time.Duration {
	return l.roster.QuorumTime(func(id wire.NodeID) time.Duration {
		if id == l.self {
			return never
		}
		return timeOf(l.follower(id))
	})
}

// Claim returns what the next heartbeat says for this group.
func (r *Replica) Claim() (wire.Claim, bool) {
	if r.leader == nil {
		return wire.Claim{}, false
	}
	return wire.Claim{Group: r.Group, Term: r.leader.term, InTouch: r.leader.inTouch, Roster: r.Version, Applied: r.log.Applied()}, true
}

// Supported takes a follower's answer to the heartbeat sent at sentAt.
func (r *Replica) Supported(from wire.NodeID, support wire.Support, sentAt, now time.Duration) {
	r.Wake()
	l := r.leader
	if l == nil || support.ClaimTerm != l.term || r.ignores(from) {
		return
	}
	f := l.follower(from)
	if f == nil {
		return
	}
	// Each append and heartbeat brings a later commit, unless one was lost.
	keepsUp := support.Commit > f.commit
	if support.Term != l.term || support.Commit < r.log.Last().Index && !keepsUp {
		l.mustProbe = true
	}
	if support.Term != l.term {
		return
	}
	switch {
	case !support.CanLead || now-sentAt > outOfTouchAfter/2 && r.Health != Overworked: // then it may be this end that is slow
		f.wellSince = never
	case f.wellSince == never || now-f.heardAt > outOfTouchAfter:
		f.wellSince = now
	}
	f.heardAt, f.confirmedAt, f.offered, f.doubted = now, max(f.confirmedAt, sentAt), support.CanLead, false
	if f.commit = support.Commit; support.Promised {
		f.leasedUntil = max(f.leasedUntil, sentAt+leaseOf(support.Bound))
	}
	r.publish()
}

// releasePromise is for a follower that rejoins. The process that it replaces may have run
// on elsewhere until now, and promised long after this one's start.
func (r *Replica) releasePromise(of wire.NodeID) {
	if f := r.leader.follower(of); f != nil {
		f.leasedUntil = longAgo
		r.publish()
	}
}

func (r *Replica) tickLeader(now time.Duration) {
	l := r.leader
	r.sendAllHeld(now)
	r.settleSideline()
	r.chase.follow(r.raft.BasicStatus().GetCommit(), r.log.Applied(), now)
	l.appliedLately = [...]uint64{l.appliedLately[1], l.appliedLately[2], r.log.Applied()}
	hears := now-l.majority(func(f *follower) time.Duration { return f.heardAt }) < outOfTouchAfter
	if l.inTouch = !r.standsBack(now) && hears; !l.inTouch {
		r.oweLog()
	}
	if now < l.resumesAt { // a probe would end a campaign
		return
	}
	// Raft would drop writes for a second, waiting for a successor that has died.
	if f := l.follower(l.successor); f != nil && (f.doubted || now-f.heardAt > successorGoneAfter) {
		r.raft.TransferLeader(uint64(r.Self)) // calls it off
	}
	if l.mustProbe || l.successor != 0 {
		l.mustProbe = false
		r.raft.Tick()
		l.successor = wire.NodeID(r.raft.BasicStatus().LeadTransferee)
	}
	switch {
	case r.leaving:
		r.handOver(now)
	case r.Unable && !r.diskIsSlow():
		r.offer(now, func(f *follower) bool { return now-f.wellSince >= ableFor })
	case r.sick():
		r.giveWay(now)
	case r.Preferred != r.Self:
		if r.Sturdier != nil { // it may have had the only log that could win, and should lead no more than its share
			r.offer(now, func(f *follower) bool { return r.Sturdier(f.id) && r.willing(f, now) })
		}
		wait := SettleFor
		if r.Answering || r.commitsBulk() {
			wait += answersFor
		}
		r.offer(now, func(f *follower) bool {
			return f.id == r.Preferred && now-f.wellSince >= wait && r.willing(f, now)
		})
	case l.gaveUpLease && !r.QuorumReads: // in a transfer that failed; only a new term has a lease again
		r.offer(now, func(f *follower) bool { return now-f.wellSince >= SettleFor && r.willing(f, now) })
	}
}

// commitsBulk reports whether a change of leader would have clients send megabytes again.
func (r *Replica) commitsBulk() bool {
	_, bytes := r.log.Size(r.log.Applied(), r.log.Last().Index)
	return bytes > maxAppendBytes
}

// oweLog has a leader that regains touch begin as a new one does. Its node has given
// up on the entries that wait, and would serve reads that miss them and check writes without them.
func (r *Replica) oweLog() {
	l := r.leader
	if l.owes = r.log.Last().Index + l.proposed.len(); r.log.Applied() < l.owes {
		l.caughtUp = false
		r.publish()
	}
}

// Leave gives leadership away, if there is a follower to take it, and keeps the
// replica from leading again.
func (r *Replica) Leave(now time.Duration) {
	r.Wake()
	if r.leaving = true; r.leader != nil {
		r.handOver(now)
	}
}

func (r *Replica) handOver(now time.Duration) {
	r.transfer(now, func(*follower) bool { return true })
}

// transfer starts handing over to a suitable voter that is fit.
func (r *Replica) transfer(now time.Duration, suitable func(*follower) bool) {
	l, first := r.leader, 0
	if r.leaving || r.sick() { // all of its node's shards go, and should not all go to the same few peers
		first = bits.OnesCount64(uint64(r.Group) - 1)
	}
	if r.leaving && r.Group == wire.ControlGroup { // the next voter is likely the next to be restarted
		first = len(l.followers) - 1
	}
	for i := range l.followers {
		f := &l.followers[(first+i)%len(l.followers)]
		// One that does not know that it votes would let the transfer hang.
		if l.successor != 0 || !f.votes || f.commit < l.changedAt || !suitable(f) || !r.fit(f, now) {
			continue
		}
		l.gaveUpLease, l.successor, f.wellSince = true, f.id, never
		r.publish()
		r.submit()
		r.raft.TransferLeader(uint64(f.id))
	}
}

// fit reports whether a follower is well, and could have the whole log in a moment. In a busy
// group none is ever near the log's end, since its appends wait for a heartbeat and a sync.
func (r *Replica) fit(f *follower, now time.Duration) bool {
	const nearEntries = 256
	l := r.leader
	if f.wellSince == never || f.doubted || now-f.heardAt > 3*BeatEvery {
		return false
	}
	progress := r.progress(f.id)
	near := progress.State == tracker.StateReplicate && progress.Match+nearEntries >= l.appliedLately[0]
	// It may have it all, and its acknowledgement be lost. An idle group would never ask again.
	l.mustProbe = l.mustProbe || !near
	return near
}

func (r *Replica) progress(of wire.NodeID) (found tracker.Progress) {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if wire.NodeID(id) == of {
			found = progress
		}
	})
	return found
}
