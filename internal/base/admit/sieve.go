package admit

import (
	"sync"
	"time"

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
	count int
	owner string
	lead  int
}

// Counts are halved once in each span, and a span without a long wait is a lull.
const sieveSpan = 100 * time.Millisecond

// NodeGrace is how long a node has to catch up after a stall or a takeover or, if it is too slow, to give shards
// away. Work with over a second left is not shed meanwhile; its senders' lanes narrow instead.
const NodeGrace = 3 * time.Second

// Sift returns nil for work that may go ahead. A timeout of zero is unknown. It takes no lock unless that has waited long.
func (s *Sieve) Sift(tenant wire.KeyID, owner string, waited, timeout, now time.Duration) *Refusal {
	if waited <= standingWait {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.count(tenant, owner, now)
	switch oneOwner := 2*t.lead > t.count; {
	case now-s.since <= max(burstWait, waited), 2*t.count*len(s.tenants) < s.all, oneOwner && owner != t.owner:
		return nil
	case timeout-waited > standsFor && now-s.since <= NodeGrace:
		return nil
	case oneOwner:
		return &Refusal{Scope: memory.OwnerShare, RetryAfter: leastRetryAfter}
	}
	return &Refusal{Scope: memory.TenantShare, RetryAfter: leastRetryAfter}
}

func (s *Sieve) count(tenant wire.KeyID, owner string, now time.Duration) *crowd {
	if s.tenants == nil || now-s.last > sieveSpan {
		s.since, s.all, s.tenants = now, 0, map[wire.KeyID]*crowd{}
	}
	if s.last = now; now >= s.halveAt {
		s.halveAt, s.all = now+sieveSpan, 0
		for id, t := range s.tenants {
			if t.count, t.lead = t.count/2, t.lead/2; t.count == 0 {
				delete(s.tenants, id)
			}
			s.all += t.count
		}
	}
	if s.tenants[tenant] == nil {
		s.tenants[tenant] = new(crowd)
	}
	t := s.tenants[tenant]
	if t.count, s.all = t.count+1, s.all+1; t.lead == 0 || t.owner == owner {
		t.owner, t.lead = owner, t.lead+1
	} else {
		t.lead--
	}
	return t
}
