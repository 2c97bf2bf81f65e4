package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/lanternway/lethe/internal/wire"
)

// A replica with nothing to do sleeps: it gets no Tick, and heartbeats do not visit it. Its claim, or the
// answer to that, still travels in each heartbeat, so its peers cannot tell. But all that sleep towards
// one peer share a single promise and a single lease (sleepers.go), and take their part as they wake.
//
// Every method that could act on a promise or a lease, or change what a heartbeat says, first calls Wake.

// A nap is one sleep. It never changes, so that other goroutines may read it.
type nap struct {
	leads bool
	links []*link // to its followers, or to its leader
	woke  func()
}

// Asleep reports whether the replica sleeps.
func (r *Replica) Asleep() bool { return r.nap.Load() != nil }

// Idle reports whether only a call, a letter or a heartbeat that differs from the last could give the replica work.
func (r *Replica) Idle(now time.Duration) bool {
	if r.raft == nil || r.Sleepers == nil {
		return false
	}
	last := r.log.Last().Index
	applying := r.log.Applied() != last || len(r.committed) > 0 || r.behind || r.backlog > 0
	joining := r.rejoin != nil || r.installing || !r.AtRest() || now < r.forgotUntil
	owesMail := r.holding || r.withheld != nil || r.inLine || r.canvassing > 0 || r.invitation.message != nil
	well := r.Health == Well && r.canLead() && !r.Unable
	r.chase.reach(r.log.Applied())
	if applying || joining || owesMail || !well || len(r.chase.goals) > 0 {
		return false
	}
	if r.latestSideline().Order != 0 { // asleep, it would share promises with that peer
		return false
	}
	status := r.raft.BasicStatus()
	if status.GetCommit() != last || r.raft.HasReady() {
		return false
	}
	if r.leader != nil {
		return r.leadsIdly(now)
	}
	return status.RaftState == raft.StateFollower && r.followsIdly(status.GetTerm())
}

func (r *Replica) leadsIdly(now time.Duration) bool {
	l := r.leader
	keepsOffice := r.Preferred == r.Self && l.successor == 0 && now >= l.resumesAt
	leased := !l.gaveUpLease && !r.QuorumReads
	lags := func(f follower) bool { return f.commit != r.log.Applied() || !f.offered || f.wellSince == never }
	return r.Ready() && keepsOffice && leased && !l.changing && !l.mustProbe && l.proposed == nil && !slices.ContainsFunc(l.followers, lags)
}

func (r *Replica) followsIdly(term uint64) bool {
	e := &r.election
	electing := e.doubts || e.reprieved || e.gaveWay || e.campaigns > 0 || len(e.early) > 0
	return !electing && e.claimTerm == term && e.leaderApplied == r.log.Applied()
}

// Sleep is for a replica that is Idle. It refuses unless the replica had its part in the latest
// heartbeats, so sleep gives it no promise or lease that it lacks. Woke is called as the sleep ends.
func (r *Replica) Sleep(now time.Duration, woke func()) (sleeps bool) {
	links := make([]*link, 0, len(r.Voters)-1)
	if r.leader == nil {
		k := r.Sleepers.link(r.election.promisedTo)
		if r.election.claimedAt != k.claimedAt || k.leaderIsLate(now) {
			return false
		}
		k.followed.add(r, r.election.claimTerm)
		r.nap.Store(&nap{links: append(links, k), woke: woke})
		return true
	}
	for i := range r.leader.followers {
		f := &r.leader.followers[i]
		k := r.Sleepers.link(f.id)
		if f.confirmedAt != k.confirmedAt || f.leasedUntil < k.leasedUntil.load() || k.followerIsLate(now) {
			return false
		}
		links = append(links, k)
	}
	for _, k := range links {
		k.led.add(r, r.leader.term)
	}
	r.nap.Store(&nap{leads: true, links: links, woke: woke})
	return true
}

// Wake ends a sleep, and leaves the replica as if it had had each heartbeat.
func (r *Replica) Wake() {
	n := r.nap.Load()
	if n == nil {
		return
	}
	for i, k := range n.links {
		if n.leads {
			k.led.remove(r.Group)
			r.takeLease(&r.leader.followers[i], k)
		} else {
			k.followed.remove(r.Group)
			r.takePromise(k)
		}
	}
	if n.leads {
		applied := r.log.Applied()
		r.leader.appliedLately = [...]uint64{applied, applied, applied}
		r.publish()
	}
	r.nap.Store(nil)
	n.woke()
}

func (r *Replica) takeLease(f *follower, k *link) {
	f.heardAt, f.confirmedAt, f.leasedUntil = k.answeredAt, k.confirmedAt, max(f.leasedUntil, k.leasedUntil.load())
	r.leader.heardWellAt = max(r.leader.heardWellAt, k.answeredAt)
	r.chase.follow(0, r.log.Applied(), k.answeredAt)
}

func (r *Replica) takePromise(k *link) {
	term := r.election.claimTerm
	r.election.boundUntil = max(r.election.boundUntil, k.boundUntil)
	r.pledge(k.peer, k.pledge, k.claimedAt)
	r.election.noteClaim(term, r.log.Applied(), k.claimedAt)
	r.chase.follow(0, r.log.Applied(), k.claimedAt)
}

// servesAsleepAt is ServesAt by the shared leases.
func (r *Replica) servesAsleepAt(arrived time.Duration) bool {
	n := r.nap.Load()
	if n == nil || !n.leads {
		return false
	}
	votes := 1
	for _, k := range n.links {
		if arrived < k.leasedUntil.load() {
			votes++
		}
	}
	// Once it has woken, those leases go on without it.
	return votes >= wire.Majority(len(n.links)+1) && r.nap.Load() == n
}

// promisedUntil is safe for concurrent use.
func (r *Replica) promisedUntil() (until, suspectsFrom time.Duration) {
	if n := r.nap.Load(); n != nil && !n.leads {
		return n.links[0].promisedUntil.load(), n.links[0].suspectsFrom.load()
	}
	return time.Duration(r.signpost.until.Load()), time.Duration(r.signpost.suspectsFrom.Load())
}

// A sharedTime is written on the loop, and read anywhere.
type sharedTime struct{ nanoseconds atomic.Int64 }

func (t *sharedTime) load() time.Duration    { return time.Duration(t.nanoseconds.Load()) }
func (t *sharedTime) store(at time.Duration) { t.nanoseconds.Store(int64(at)) }
