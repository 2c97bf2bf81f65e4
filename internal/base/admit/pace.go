package admit

import (
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A re-key's default pace takes all of an idle node's time. Beside requests it keeps to a part of what they cost.
const (
	// LeastRowsPerSecond takes 300 nodes through 500 million rows within ten minutes.
	LeastRowsPerSecond = 3200
	// So many rows cost about a sixth of a request.
	rowsPerRequest = 0.4
	// A shorter pause is no idleness: the write-back of what was moved in it would hold up the next requests.
	idleAfter = 10 * time.Second
)

// RekeyPace returns the default: rows a second, or wire.Unthrottled. Portion is how many nodes' part of the shards this one leads.
func (p *Pacer) RekeyPace(portion float64, now time.Duration) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now >= p.idleFrom {
		return wire.Unthrottled
	}
	return int(max(LeastRowsPerSecond*portion, rowsPerRequest*p.requestRate))
}

// noteRequests takes those since the last Observe.
func (p *Pacer) noteRequests(count uint64, now time.Duration) {
	p.requestRate = float64(count) / max(now-p.judgedAt, time.Millisecond).Seconds()
	if count > 0 {
		p.idleFrom = now + idleAfter
	}
}
