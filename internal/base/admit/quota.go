package admit

import (
	"sync"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Quota shares room that cannot be waited for, such as the memory of requests that have arrived.
// A party takes more only while it holds less than a multiple of what is still free, as in a switch's
// shared buffer. So however many are greedy or stuck, some is left for one that holds little.
//
// It is safe for concurrent use.
type Quota struct {
	limit     int64
	ownerPart int64
	held      atomic.Int64

	mu      sync.Mutex
	parties map[holder]int64
}

// A Claim is what one piece of work holds of a Quota.
type Claim struct {
	Class  Class
	Shard  wire.GroupID
	Tenant wire.KeyID
	Owner  string
	Cost   int64

	named   bool // it counts for its parties
	reserve bool // it counts for its shard's reserve, in place of the shares of its tenant and its shard
}

type holder struct {
	scope  memory.Scope
	class  Class
	shard  wire.GroupID
	tenant wire.KeyID
	owner  string
}

func (c *Claim) holders() [4]holder {
	return [...]holder{
		{memory.OwnerShare, c.Class, c.Shard, c.Tenant, c.Owner},
		{memory.TenantShare, c.Class, c.Shard, c.Tenant, ""},
		{memory.ShardShare, c.Class, c.Shard, "", ""},
		{memory.NodeShare, c.Class, 0, "", ""},
	}
}

func (c *Claim) shardsReserve() holder { return holder{class: c.Class, shard: c.Shard} }

// NewQuota returns one in which a lone owner may hold one part in ownerPart of what is free.
func NewQuota(limit, ownerPart int64) *Quota {
	return &Quota{limit: limit, ownerPart: ownerPart, parties: map[holder]int64{}}
}

// TakeIdle takes room if that leaves the Quota under a quarter full, in one atomic step. Such room is nobody's.
func (q *Quota) TakeIdle(c *Claim) bool {
	for held := q.held.Load(); held+c.Cost <= q.limit/4; held = q.held.Load() {
		if q.held.CompareAndSwap(held, held+c.Cost) {
			return true
		}
	}
	return false
}

// Take returns nil if it has taken the room. Work of any size can be taken: the last may pass the limit,
// and bulk work counts for at most half of what is free, so that one large request shuts out no small one.
func (q *Quota) Take(c *Claim) *Refusal {
	q.mu.Lock()
	defer q.mu.Unlock()
	free, holders, reserved := q.limit-q.held.Load(), c.holders(), q.parties[c.shardsReserve()]
	// Each may hold a part of what its siblings leave of their parent's share, so that no crowd of them uses that up.
	ofSiblings := func(i int) int64 { return q.parties[holders[i+1]] - q.parties[holders[i]] }
	ofShard := 2 * (free + reserved)
	ofTenant := (ofShard - ofSiblings(1)) / 2
	ofOwner := (ofTenant - ofSiblings(0)) / q.ownerPart
	if ofSiblings(0) > 0 { // if each one's last claim passed its share, a few would use up their tenant's
		ofOwner -= c.Cost - 1
	}
	most := [len(holders)]int64{ofOwner, ofTenant, ofShard, q.limit}
	if c.Class == Bulk { // which would otherwise take the last room in one piece
		most[len(most)-1] = 8 * (free - c.Cost)
	}
	// Large first claims can still use up a share. So there is a reserve, of which each leaves as much as it takes.
	fitsReserve := c.Class == Bulk && q.parties[holders[0]] == 0 && reserved+2*c.Cost <= free/8
	c.reserve = false
	for i, h := range holders {
		if held := q.parties[h]; held > 0 && held >= most[i] || h.scope == memory.NodeShare && free <= 0 {
			if c.reserve = fitsReserve && h.scope != memory.NodeShare; !c.reserve {
				return &Refusal{Scope: h.scope, RetryAfter: leastRetryAfter}
			}
		}
	}
	if c.Class == Bulk {
		c.Cost = min(c.Cost, (free+1)/2)
	}
	c.named = true
	q.charge(c, c.Cost)
	q.held.Add(c.Cost)
	return nil
}

// Release gives back what a Claim has taken.
func (q *Quota) Release(c *Claim) {
	if q.held.Add(-c.Cost); !c.named {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.charge(c, -c.Cost)
}

func (q *Quota) charge(c *Claim, cost int64) {
	all := c.holders()
	holders := all[:]
	if c.reserve {
		holders = []holder{all[0], c.shardsReserve(), all[len(all)-1]}
	}
	for _, h := range holders {
		if q.parties[h] += cost; q.parties[h] == 0 {
			delete(q.parties, h)
		}
	}
}

// Held returns what all claims hold.
func (q *Quota) Held() int64 { return q.held.Load() }

// Stats returns its limit, and what is held. Nothing waits for a Quota.
func (q *Quota) Stats() Stats { return Stats{Limit: q.limit, Held: q.Held()} }
