package admit

import (
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Sieve sheds work that has queued where no Gate can order it, as in a socket. Once waits have
// been long for more than a burst, it refuses the long waiters of those who send most, and so
// shortens the queue for all. The zero Sieve is ready, and safe for concurrent use.
type Sieve struct {
	mu          sync.Mutex
	since, last time.Duration // the first and the latest long wait, with no lull between
	halveAt     time.Duration
	all         int
	tenants     map[wire.KeyID]*crowd
}

// A crowd is a tenant's long waiters, with a majority vote among their owners.
type crowd struct {
	count   int
	byOwner map[uint64]int // by a hash, since the name may be part of a large request
	summed  int            // over those, which lose more to rounding
	owner   uint64
	lead    int
}

// isModest reports whether an owner has under half of what the tenant's owners have on average.
func (c *crowd) isModest(owner uint64) bool { return 2*c.byOwner[owner]*len(c.byOwner) < c.summed }

func (c *crowd) halve() {
	c.count, c.lead, c.summed = c.count/2, c.lead/2, 0
	for owner := range c.byOwner {
		if c.byOwner[owner] /= 2; c.byOwner[owner] == 0 {
			delete(c.byOwner, owner)
		}
		c.summed += c.byOwner[owner]
	}
}

// Counts are halved once in each span, and a span without a long wait is a lull.
const sieveSpan = 100 * time.Millisecond

// NodeGrace is how long a node has to catch up after a stall or a takeover or, if it is too slow, to give shards
// away. Work with over a second left is not shed meanwhile; its senders' lanes narrow instead.
const NodeGrace = 3 * time.Second

// Sift returns nil for work that may go ahead. A timeout of zero is unknown. It takes no lock unless that has waited long.
func (s *Sieve) Sift(tenant wire.KeyID, ownerName string, waited, timeout, now time.Duration) *Refusal {
	if waited <= standingWait {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	owner := xxhash.Sum64String(ownerName)
	t := s.count(tenant, owner, now)
	switch oneOwner := 2*t.lead > t.count; {
	case now-s.since <= max(burstWait, waited), 2*t.count*len(s.tenants) < s.all, oneOwner && owner != t.owner, t.isModest(owner):
		return nil
	case timeout-waited > standsFor && now-s.since <= NodeGrace:
		return nil
	case oneOwner:
		return &Refusal{Scope: memory.OwnerShare, RetryAfter: leastRetryAfter}
	}
	return &Refusal{Scope: memory.TenantShare, RetryAfter: leastRetryAfter}
}

func (s *Sieve) count(tenant wire.KeyID, owner uint64, now time.Duration) *crowd {
	if s.tenants == nil || now-s.last > sieveSpan {
		s.since, s.all, s.tenants = now, 0, map[wire.KeyID]*crowd{}
	}
	if s.last = now; now >= s.halveAt {
		s.halveAt, s.all = now+sieveSpan, 0
		for id, t := range s.tenants {
			if t.halve(); t.count == 0 {
				delete(s.tenants, id)
			}
			s.all += t.count
		}
	}
	if s.tenants[tenant] == nil {
		s.tenants[tenant] = &crowd{byOwner: map[uint64]int{}}
	}
	t := s.tenants[tenant]
	t.byOwner[owner]++
	t.summed++
	if t.count, s.all = t.count+1, s.all+1; t.lead == 0 || t.owner == owner {
		t.owner, t.lead = owner, t.lead+1
	} else {
		t.lead--
	}
	return t
}
