package session

import (
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A caller reads an owner's memories, and then saves what it has made of them. If reads and writes were
// shed apart, a flooded node would serve reads whose writes are then refused, and finish little. So while
// calls are held back, each read that is served entitles one write of its owner to be its sequel. A sequel
// owes the retry budget nothing for its first attempt, and goes ahead of new reads in their own lane.
// That lane then bounds whole turns, and refuses them before any work is done.

const (
	// sequelsLast is the least time for which a read is remembered. A model may think between the two calls.
	sequelsLast = 30 * time.Second
	// maxSequelOwners ends that time early.
	maxSequelOwners = 16 << 10
	// maxSequels keeps an owner who mostly reads from saving up for a flood of writes.
	maxSequels = 64

	heldBackLasts = time.Second
)

// sequels counts the served reads that no write has followed yet. It is not used while the session is calm.
type sequels struct {
	mu           sync.Mutex
	newer, older map[memory.Hash]servedReads
	newerFrom    time.Duration
}

type servedReads struct {
	count int
	lane  kind // of the latest
}

func (s *sequels) allow(owner memory.Hash, lane kind, now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.age(now)
	s.newer[owner] = servedReads{min(s.newer[owner].count+1, maxSequels), lane}
}

// claim returns the lane of the read that a write follows, or ungated if there is none.
func (s *sequels) claim(owner memory.Hash, now time.Duration) kind {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.age(now)
	for _, generation := range [...]map[memory.Hash]servedReads{s.older, s.newer} {
		if reads := generation[owner]; reads.count > 0 {
			generation[owner] = servedReads{reads.count - 1, reads.lane}
			return reads.lane
		}
	}
	return ungated
}

func (s *sequels) age(now time.Duration) {
	age := now - s.newerFrom
	if s.newer != nil && age < sequelsLast && len(s.newer) < maxSequelOwners {
		return
	}
	s.older, s.newer, s.newerFrom = s.newer, map[memory.Hash]servedReads{}, now
	if age >= 2*sequelsLast {
		s.older = nil
	}
}

// holdsCallsBack reports whether a call has lately been refused, or has had to wait for its turn.
func (s *Session) holdsCallsBack(now time.Duration) bool {
	return !s.retries.Calm(now) || s.queued.Load() != 0 && s.queued.ago(now) < heldBackLasts
}

// allowSequel follows a reply with content.
func (c *Call) allowSequel() {
	steered := c.demand.kind == shortRead || c.demand.kind == write // a read that renews goes with the writes
	if steered && !c.writes && c.session.holdsCallsBack(c.now) {
		c.session.sequels.allow(c.place, c.demand.kind, c.now)
	}
}

// claimSequel reports whether the call is one.
func (c *Call) claimSequel(address string) bool {
	s := c.session
	if c.writes && c.demand.kind == write && s.holdsCallsBack(c.now) && !s.commitsSlowly(address, c.now) {
		c.follows = s.sequels.claim(c.place, c.now)
	}
	return c.follows != ungated
}

// commitsSlowly reports whether a node's writes take long once their turn has come, as with a slow disk. They would keep reads out of their lane.
func (s *Session) commitsSlowly(address string, now time.Duration) bool {
	writes := s.laneTo(address, write)
	return writes.lastTook(now)-time.Duration(writes.waited.Load()) > patience
}

// gauge tells the lanes of a reply from the node at which the call has its seat.
func (c *Call) gauge(response *wire.Response, took time.Duration) {
	own := c.seat.lane
	if c.follows == shortRead { // the time that a commit takes says nothing of the reads' path
		if response.Timed {
			own.Observe(response.Waited)
		}
		own = c.session.laneTo(c.seat.address, write)
	}
	own.answered(response, took, c.now)
}
