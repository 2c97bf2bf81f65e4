package admit

import (
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A re-key lasts for hours, and should go unnoticed. So it gives way to shorter waits than other chores
// do, and has only the node's leisure. Its batches also cost every voter as much as their leader.
// So each node divides its share among the leaders that it follows, and tells them their allowance.

// Calls notice a longer wait for the loop than this, or for a core than noticedCoreWait on average.
const (
	NoticedWait     = 2 * time.Millisecond
	noticedCoreWait = 200 * time.Microsecond
	noticedPart     = 100 // one request in so many may
)

const (
	// A row's write-back costs about as much again as its entry.
	writtenBack = 2
	// An entry costs the same whatever it carries, and puts wait behind it.
	batchWork = 2 * time.Millisecond
	batchRows = 2048
)

// An Allowance is how much of a node one leader's re-key may take, in millionths of a core.
type Allowance uint32

const wholeAllowance = 1_000_000

type voter struct {
	allowance Allowance
	since     time.Duration // when it last began a batch
	work      time.Duration // of that
}

func (s *Signs) noticed() bool {
	return s.Noticed*noticedPart > s.Requests || s.Requests > 0 && s.CoreWait > noticedCoreWait
}

// Allowance returns this node's, for a leader who may have so many cores at leisure. It is zero while moved rows wait for write-back.
func (p *Pacer) Allowance(cores float64, now time.Duration) Allowance {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.movedBehind {
		return 0
	}
	return Allowance(p.share(Rekey, Unhurried, now) * wholeAllowance * cores)
}

// Allows takes note of a node's Allowance for this one.
func (p *Pacer) Allows(node wire.NodeID, a Allowance) {
	p.mu.Lock()
	defer p.mu.Unlock()
	v := p.voters[node]
	v.allowance = a
	p.voters[node] = v
}

// AllowedAt returns when a shard with these voters may log its re-key's next batch.
func (p *Pacer) AllowedAt(voters []wire.NodeID) (at time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range voters {
		v := p.voters[id]
		at = max(at, v.since+min(scale(v.work, wholeAllowance/float64(max(v.allowance, 1))), LongestRest))
	}
	return at
}

// coresAllowed returns the least Allowance among some voters, and at most the one core that applies a batch.
func (p *Pacer) coresAllowed(voters []wire.NodeID) float64 {
	least := Allowance(wholeAllowance)
	for _, id := range voters {
		if v, told := p.voters[id]; told {
			least = min(least, v.allowance)
		}
	}
	return float64(least) / wholeAllowance
}

// workOf is what so many rows cost each voter.
func (p *Pacer) workOf(rows int) time.Duration {
	return writtenBack * time.Duration(rows) * p.chores[Rekey].leastPerRow
}

// Charge takes note of a batch.
func (p *Pacer) Charge(voters []wire.NodeID, rows int, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range voters {
		if v, told := p.voters[id]; told {
			p.voters[id] = voter{v.allowance, now, p.workOf(rows)}
		}
	}
}

// RekeyRows returns the size of a re-key's next batch, in one of so many shards that the node leads and that have work left.
// A shard has only one batch under way. So where the log is slow and few shards are left, batches grow until they use the Allowance.
func (p *Pacer) RekeyRows(least int, voters []wire.NodeID, shards int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	ch, cores := &p.chores[Rekey], p.coresAllowed(voters)
	if ch.begin(least); ch.perRow == 0 {
		return least
	}
	perRow := p.workOf(1)
	wanted := max(batchWork/ch.leastPerRow, scale(ch.queues, cores/float64(shards))/perRow)
	allowed := scale(LongestRest, cores) / perRow // more would outrun it, since a rest has its limit
	return max(min(int(wanted), int(allowed), 2*ch.rows, batchRows), least)
}
