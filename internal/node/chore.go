package node

import (
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// chore logs an entry of the leader's own, and keeps busy set until it is over.
func (s *shardGroup) chore(e *wire.Entry, now time.Duration, busy *bool, done func(*applied)) bool {
	if e == nil {
		return false
	}
	e.Time = s.node.clock.Present(now)
	*busy = e.Time != 0 && s.propose(e, now, proposal{done: func(result *applied) {
		*busy = false
		done(result)
	}})
	return *busy
}
