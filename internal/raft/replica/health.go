package replica

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// Health is how a replica's node compares with its peers.
type Health uint8

// The states, from best to worst.
const (
	Well Health = iota
	// A node that is Recovering is handed a group only in need.
	Recovering
	// An Overworked one gives its groups away. Leading may be what slows it, so they go only to nodes
	// that are well, or back to the preferred one. Otherwise a hot shard would go round for ever.
	Overworked
	// One with a SlowDisk gives them to any node that can lead.
	SlowDisk
)

// A sick leader still hears and answers, so nothing would replace it. It hands over instead. But with
// a slow disk it may not vote in time, and a successor that fails to win would end the reads that it
// still serves. So there is then a straw poll first:
//
//  1. The leader asks each follower that could lead whether it would win.
//  2. That one asks the other voters, which answer once they have synced, as for a vote.
//  3. With a majority that leaves the leader out, it says so.
const (
	// A replica whose sync has taken SlowSync does not offer to lead.
	SlowSync = time.Second
	// StalledSync is when a leader gives way, whatever its Health.
	StalledSync = 3 * time.Second
	// An answer in a straw poll counts for this long.
	strawLasts = time.Second
)

func (r *Replica) diskKeepsUp() bool { return r.Syncing < SlowSync }

func (r *Replica) diskIsSlow() bool { return r.Health == SlowDisk || r.Syncing >= StalledSync }

func (r *Replica) sick() bool { return r.Health == Overworked || r.diskIsSlow() }

// willing reports whether a follower would keep the group. One that is moving out would hand it back.
func (r *Replica) willing(f *follower, now time.Duration) bool {
	return now >= f.strainedUntil && (r.Destined == nil || slices.Contains(r.Destined, f.id)) && !slices.Contains(r.Outgoing, f.id)
}

// offer is a transfer that can wait. It may need this replica's vote, and so waits while a sync is overdue.
func (r *Replica) offer(now time.Duration, suitable func(*follower) bool) {
	if r.Syncing < BeatEvery {
		r.transfer(now, suitable)
	}
}

// giveWay runs at each tick of a sick leader.
func (r *Replica) giveWay(now time.Duration) {
	l := r.leader
	polls := r.diskIsSlow() || !r.diskKeepsUp()
	for i := range l.followers {
		if f := &l.followers[i]; polls && f.votes && r.fit(f, now) {
			r.sendStraw(f.id, wire.WouldYouWin)
		}
	}
	wins := func(f *follower) bool { return !polls || now < f.winsUntil }
	r.transfer(now, func(f *follower) bool { return wins(f) && r.willing(f, now) })
	r.transfer(now, func(f *follower) bool { return wins(f) && (f.id == r.Preferred || r.diskIsSlow()) })
}

// A transfer needs the successor's answers, so a sick leader that gets them late may never end one. After
// deafFor it asks for no more promises. It leads on if the others have elected nobody within standsBackFor.
const (
	deafFor       = time.Second
	standsBackFor = 3 * longestBound
)

// standsBack runs at each tick of a leader.
func (r *Replica) standsBack(now time.Duration) bool {
	l := r.leader
	confirmedAt := l.majority(func(f *follower) time.Duration { return f.confirmedAt })
	if now-max(confirmedAt, l.since) <= outOfTouchAfter/2 {
		l.heardWellAt = now
	}
	able := func(id wire.NodeID) bool {
		f := l.follower(id)
		return f != nil && f.offered && now-f.heardAt < standsBackFor && now >= f.strainedUntil
	}
	if confirmedAt >= l.resumesAt && r.Health == Overworked && now-l.heardWellAt >= deafFor && r.HasQuorum(able) {
		l.resumesAt = now + standsBackFor
	}
	return confirmedAt < l.resumesAt
}

func (r *Replica) sendStraw(to wire.NodeID, step wire.StrawStep) {
	r.env.Send(to, wire.StrawTopic, &wire.Straw{Step: step})
}

// TakeStraw takes a step of a straw poll.
func (r *Replica) TakeStraw(from wire.NodeID, straw *wire.Straw, now time.Duration) {
	r.Wake()
	if r.raft == nil || !r.diskKeepsUp() && r.leader == nil {
		return
	}
	switch leader := r.Leader(now); straw.Step {
	case wire.WouldYouWin:
		for _, id := range r.Voters {
			if id != from && id != r.Self {
				r.sendStraw(id, wire.WouldYouVote)
			}
		}
	case wire.WouldYouVote:
		r.env.AfterSync(true, func() { r.sendStraw(from, wire.WouldVote) })
	case wire.WouldVote:
		if r.backers == nil {
			r.backers = map[wire.NodeID]time.Duration{}
		}
		r.backers[from] = now + strawLasts
		wins := r.HasQuorum(func(id wire.NodeID) bool { return id == r.Self || now < r.backers[id] })
		if wins && leader != 0 && leader != r.Self {
			r.env.AfterSync(true, func() { r.sendStraw(leader, wire.WouldWin) })
		}
	case wire.Strained:
		if r.leader != nil && r.leader.follower(from) != nil {
			r.leader.follower(from).strainedUntil = now + SettleFor
		}
	case wire.WouldWin:
		if r.leader != nil && r.leader.follower(from) != nil {
			r.leader.follower(from).winsUntil = now + strawLasts
		}
	}
}
