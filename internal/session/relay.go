package session

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A relay dates a write that this process makes for another. Counted from the first
// Poll, a request that had waited here would pass for new after its id was forgotten.
type relay struct {
	relayed bool
	start   time.Duration // on Host.Elapsed
	stamp   memory.Time
}

// Relayed has a write's time count from start, unless its sender stamped it with a
// not-after time. It must come before the first Poll.
func (c *Call) Relayed(start time.Duration, stamp memory.Time) *Call {
	switch j := c.job.(type) {
	case *dataJob:
		j.relay = relay{true, start, stamp}
	case *controlJob:
		j.relay = relay{true, start, stamp}
	}
	return c
}

// notAfter returns the last moment at which the call's write may apply.
func (r relay) notAfter(c *Call) memory.Time {
	start := c.started
	if r.relayed {
		start = min(start, r.start)
	}
	return cmp.Or(r.stamp, c.session.clock.at(start).Add(wire.DefaultNotAfter))
}

var errLateRenewal = memory.Errorf(memory.Unavailable, "the read has waited too long to renew what it finds; try again")

// renewBy returns the last moment at which a read's next attempt may renew. One that
// had waited here would lengthen lives, even of records that were put after it was sent.
func (r relay) renewBy(c *Call) (_ memory.Time, inTime bool) {
	now := c.session.clock.at(c.now)
	last := now.Add(wire.RenewWithin)
	if r.relayed {
		last = min(last, r.notAfter(c), c.session.clock.at(r.start).Add(wire.ReadRemembered-wire.ClockSlack))
	}
	return last, last >= now
}

// Changes reports whether the call may change anything.
func (c *Call) Changes() bool {
	j, data := c.job.(*dataJob)
	return c.writes || data && j.attempt.Renews()
}
