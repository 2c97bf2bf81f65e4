package node

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A read tells how long ago its owner was erased, and must not make that seem longer than it was.
// But a former leader may have stamped the erase, with a clock that was behind this node's.

const (
	clocksApart = time.Second // at most, of two leaders
	erasesNoted = 64
)

// A sighting is an erase's logged time, and this node's own present when it applied that.
type sighting struct{ stamped, seen memory.Time }

// A takeover is what a leader knows of its predecessors' erases. It is immutable.
type takeover struct {
	at     memory.Time // zero if the node did not know the present
	before []sighting
}

// An eraseClock belongs to the loop, but for byOwnClock.
type eraseClock struct {
	latest   []sighting // in order
	takeover atomic.Pointer[takeover]
}

func (c *eraseClock) applied(stamped, present memory.Time) {
	if present != 0 {
		c.latest = append(c.latest[max(len(c.latest)+1-erasesNoted, 0):], sighting{stamped, present})
	}
}

func (c *eraseClock) tookOver(present memory.Time) {
	c.takeover.Store(&takeover{present, slices.Clone(c.latest)})
}

// byOwnClock returns the latest that this leader's clock can have shown when an erase was stamped.
// That was before the node took over, and before it applied that erase or any later one.
func (c *eraseClock) byOwnClock(stamped memory.Time) memory.Time {
	latest := stamped.Add(clocksApart)
	if t := c.takeover.Load(); t != nil {
		latest = min(latest, cmp.Or(t.at, latest))
		if i := slices.IndexFunc(t.before, func(s sighting) bool { return s.stamped >= stamped }); i >= 0 {
			latest = min(latest, t.before[i].seen)
		}
	}
	return max(stamped, latest)
}

// announceErase has the followers apply an owner's erase now, and not at the next heartbeat. Should one of them
// come to lead, it then refuses no run that began after the erase. Only a further entry tells them all of a commit.
func (s *shardGroup) announceErase(now time.Duration) {
	if s.term != 0 && s.state.StoreFence() >= memory.PlainVersion {
		s.advanceTime(s.node.clock.Present(now), now, func(bool) {})
		s.replica.Hurry()
	}
}
