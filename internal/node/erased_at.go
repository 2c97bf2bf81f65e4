package node

import (
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A read tells how long ago its owner or its name was erased, and must not make that seem longer than it was. The erase's
// stamp says that only to within the clocks' error, even on the node that made it. The elapsed clock is exact,
// so each node notes by that when it has applied the latest erases of owners and namespaces.

const (
	erasesNoted = 4096 // at least, and at most twice as many
	driftRatio  = 500  // between a node's elapsed clock and a caller's
)

type ownerErase struct {
	place   memory.Hash
	stamped memory.Time
}

// eraseAges is safe for concurrent use.
type eraseAges struct {
	mu             sync.Mutex
	latest, former map[ownerErase]time.Duration
}

func (a *eraseAges) applied(e ownerErase, now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.latest == nil || len(a.latest) == erasesNoted {
		a.latest, a.former = map[ownerErase]time.Duration{}, a.latest
	}
	a.latest[e] = now
}

// atLeast returns how long ago an erase surely was.
func (a *eraseAges) atLeast(e ownerErase, present memory.Time, now time.Duration) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	at, noted := a.latest[e]
	if !noted {
		at, noted = a.former[e]
	}
	age := max(present.Sub(e.stamped)-clock.MaxSpread, 0)
	if noted {
		age = max(age, lessDrift(now-at))
	}
	return age
}

// A restoreSeen says when a replica learned of a restore. Erases with an earlier stamp are the lost cluster's, and came before that.
type restoreSeen struct {
	stamped memory.Time
	at      time.Duration
}

func (s *shardGroup) noteRestore() {
	if !s.state.Founded() {
		return
	}
	if seen, stamped := s.restoreSeen.Load(), memory.Time(s.state.Rules().RevisionBase); stamped != 0 && (seen == nil || seen.stamped != stamped) {
		s.restoreSeen.Store(&restoreSeen{stamped, s.node.host.Elapsed()})
	}
}

func lessDrift(d time.Duration) time.Duration { return d - d/driftRatio }

// dateErases puts each erase that a response tells of as late as it can have been.
func (req *request) dateErases(resp *wire.Response) {
	date := func(stamp *memory.Time) {
		if *stamp != 0 {
			n := req.shard.node
			now := n.host.Elapsed()
			age := n.eraseAges.atLeast(ownerErase{resp.Place, *stamp}, resp.Now, now)
			if seen := req.shard.restoreSeen.Load(); seen != nil && *stamp < seen.stamped {
				age = max(age, lessDrift(now-seen.at))
			}
			*stamp = resp.Now.Add(-age)
		}
	}
	if date(&resp.OwnerErasedAt); len(resp.Results) == 1 && req.Ops[0].ErasedWithin > 0 {
		date(&resp.Results[0].ExpiresAt)
	}
}

// announceErase has the followers apply an owner's erase now, and not at the next heartbeat. Should one of them
// come to lead, it then refuses no run that began after the erase. Only a further entry tells them all of a commit.
func (s *shardGroup) announceErase(now time.Duration) {
	if s.term != 0 {
		s.advanceTime(s.node.clock.Present(now), now, func(bool) {})
		s.replica.Hurry()
	}
}
