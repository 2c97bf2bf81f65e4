package session

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A copy of a large write would take a follower's link from the very append that the call waits
// for. So while an attempt is under way, scouts ask the other replicas instead. A scout is a small
// read, which only a leader serves, and the write follows it there.
const (
	largeBytes = 64 << 10
	// resendPerByte allows for a write's way to the leader and on to a follower, at 16 Mbit/s each.
	resendPerByte = time.Microsecond
)

// A node that refuses a scout with one of these would not take the write now either.
var notNow = []memory.Code{wire.NotLeader, wire.Misrouted, wire.RateLimited, memory.Overloaded, memory.Unavailable}

// scouting is a Call's. Scouts are no flights, since they leave nothing in doubt.
type scouting struct {
	needed bool
	next   time.Duration // none leaves before
	sentTo []string      // the arrival of the first has the attempt -1, and so on
	found  string        // an address that the next attempt may go to
}

// mustScout reports whether a scout goes to the address in place of an attempt.
func (c *Call) mustScout(address string) bool {
	return c.scouting.needed && len(c.flights) > 0 && address != c.scouting.found &&
		!slices.ContainsFunc(c.flights, func(f flight) bool { return f.address == address })
}

func (c *Call) sendScouts(g *group) {
	s := &c.scouting
	j, data := c.job.(*dataJob)
	if !data || !s.needed || c.now < s.next {
		return
	}
	s.next = c.now + patience/2
	question := j.recall(j.attempt.Lease, j.attempt.Cluster, j.attempt.Shard, c.place)
	frame := question.AppendFrame(c.appendKey(nil), &j.coder)
	for _, address := range g.addresses {
		if c.mustScout(address) {
			s.sentTo = append(s.sentTo, address)
			c.sender.Send(address, frame, c.deliverer(-len(s.sentTo)))
		}
	}
}

func (c *Call) receiveScout(a arrival) {
	from := c.scouting.sentTo[-a.attempt-1]
	var response wire.Response
	if !c.mustScout(from) || a.err != nil || codec.Decode(a.reply, &response) != nil {
		return
	}
	if response.Err == nil || !slices.Contains(notNow, response.Err.Code) {
		c.tried = slices.DeleteFunc(c.tried, func(address string) bool { return address == from })
		c.scouting.found, c.next = from, c.now
	}
}
