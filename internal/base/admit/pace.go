package admit

import (
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A re-key's default pace takes all the time in which no request comes. Beside requests it keeps to a part of what they cost.
const (
	// LeastRowsPerSecond takes 300 nodes through 500 million rows within ten minutes.
	LeastRowsPerSecond = 3000
	// So many rows cost about a sixth of a request.
	rowsPerRequest = 0.4
)

// RekeyPace returns the default: rows a second, or wire.Unthrottled. Portion is how many nodes' part of the shards this one leads.
func (p *Pacer) RekeyPace(portion float64) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.requestRate == 0 {
		return wire.Unthrottled
	}
	return int(max(LeastRowsPerSecond*portion, rowsPerRequest*p.requestRate))
}

func perSecond(count uint64, over time.Duration) float64 {
	return float64(count) / max(over, time.Millisecond).Seconds()
}
