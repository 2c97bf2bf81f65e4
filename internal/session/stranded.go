package session

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Nothing tells a shard that is about to serve again from one that is gone for good. So a call for a silent shard,
// which is stranded, waits for as long as it has time. It does so in a room of its own, where it keeps out no call
// for another shard. As the last quarter of that room fills, the oldest give up, since they have the least to hope for.

var errNoRoomToWait = memory.Errorf(memory.Unavailable,
	"the owner's shard is not answering, and too many calls wait for such shards; check that a majority of its nodes are up, and try again")

// A pulse is what calls have found of one shard.
type pulse struct {
	served  lately
	missed  lately // by a call that had waited out its patience
	probed  lately
	vacancy vacancy
	asking
}

// silent reports whether calls wait in vain for the shard, which serves none.
func (p *pulse) silent(now time.Duration) bool {
	return p.missed.Load() > p.served.Load() && p.missed.ago(now) <= longestGap && p.served.ago(now) >= patience
}

// Silent reports that of an owner's shard. The calls may wait for reasons of their own,
// so now and then it reports false, to let another call find out.
func (s *Session) Silent(owner string) bool {
	r := s.routes.Load()
	if r == nil || len(r.shards) == 0 {
		return false
	}
	p, now := r.shardOf(r.placeOf(owner)).pulse, s.host.Elapsed()
	silent := p.silent(now)
	if silent && p.probed.ago(now) >= patience {
		p.probed.note(now)
		return false
	}
	return silent
}

// waitsInVain reports whether the call has waited out its patience, other than because it takes its time.
func (c *Call) waitsInVain() bool {
	return (c.attempts > 0 || c.deferral.waits) && c.spent >= patience && (c.demand.kind != lengthy || len(c.flights) == 0)
}

// mayWaitFor ends the call unless it reports true.
func (c *Call) mayWaitFor(g *group) bool {
	j, data := c.job.(*dataJob)
	if !data || g.pulse == nil {
		return true
	}
	if c.waitsInVain() {
		g.pulse.missed.note(c.now)
	}
	if !g.pulse.silent(c.now) {
		return true
	}
	if !c.stranded {
		c.stranded = true
		c.session.stranded.Add(1)
		c.counted.Leave()
	}
	room := min(cmp.Or(j.StrandedRoom, maxCalls), maxCalls)
	free, lastQuarter := room-c.session.stranded.Load(), room/4
	if free < lastQuarter && c.spent > DefaultTimeout*time.Duration(free)/time.Duration(lastQuarter) {
		c.fail(errNoRoomToWait)
		return false
	}
	return true
}

func (c *Call) leaveStranded() {
	if c.stranded {
		c.stranded = false
		c.session.stranded.Add(-1)
	}
}
