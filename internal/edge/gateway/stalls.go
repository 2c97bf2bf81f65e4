package gateway

import (
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/edge/api"
)

// What a stall leaves behind looks like a flood for a while. The calls that were
// under way tell the two apart: a flood holds calls up before the gates, and a stall behind them.
const (
	stallTakes  = 500 * time.Millisecond
	stallEchoes = 3 * time.Second
)

type stalls struct {
	echoUntil atomic.Int64 // on host.Elapsed
}

// note takes in how long a call has taken since it passed the gates.
func (s *stalls) note(c *call, body any, took time.Duration) {
	if took < stallTakes || c.embedded || c.demand.class != admit.Read && c.demand.class != admit.Write {
		return
	}
	switch body.(type) {
	case *api.Search, *api.SearchItems: // may be that slow at any time
	default:
		s.echoUntil.Store(int64(c.arrived + took + stallEchoes))
	}
}

// impatient reports whether a call gets no grace, since it may be one of a flood whose callers soon hang up.
func (s *stalls) impatient(toldTimeout bool, now time.Duration) bool {
	return !toldTimeout && int64(now) >= s.echoUntil.Load()
}
