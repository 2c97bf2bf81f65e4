package admit

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

func TestARekeysDefaultPaceGoesByTheRequests(t *testing.T) {
	p, now := NewPacer(), time.Duration(0)
	for _, c := range []struct {
		requests uint64 // in a tenth of a second
		portion  float64
		want     int
	}{
		{0, 1, wire.Unthrottled},
		{1, 1, LeastRowsPerSecond},
		{1000, 3, 3 * LeastRowsPerSecond},
		{5000, 3, 20_000},
		{0, 1, LeastRowsPerSecond},
	} {
		now += 100 * time.Millisecond
		p.Observe(Signs{Requests: c.requests}, now)
		if got := p.RekeyPace(c.portion, now); got != c.want {
			t.Errorf("beside %d requests the pace is %d, and not %d", c.requests, got, c.want)
		}
	}
	if got := p.RekeyPace(1, now+idleAfter); got != wire.Unthrottled {
		t.Errorf("on a node that is idle again the pace is %d", got)
	}
}
