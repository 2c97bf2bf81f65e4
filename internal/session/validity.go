package session

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var errLapsed = memory.Errorf(memory.Unavailable, "replies took longer than they may be relied on, which is %s at most", wire.MaxValidity)

// receiveContent hands a read's results on if they are complete and still valid,
// and otherwise reads again. If the request also writes, that has been applied by
// now, and a repeat loses the reads that it may have changed. So it first tries, as
// for a long scan, to show that the records which it has got still live.
func (j *dataJob) receiveContent(c *Call, f flight, response *wire.Response) error {
	if !j.scans && !j.attempt.Renews() {
		took := c.now - f.sent
		if c.writes { // the node adds its own time to a batch's validity
			took -= max(response.Validity-j.attempt.Validity, 0)
		}
		c.session.link.observe(took, c.now)
	}
	if j.ranking != nil {
		if response = j.ranking.refreshed(response, c.session.clock.at(c.now)); response == nil {
			ops := j.ranking.rescan(j.Ops)
			j.ranking = nil
			if j.readAgain(c, errUnsteady, 0); !c.writes {
				j.attempt.Ops = ops
			}
			return nil
		}
	} else if slices.ContainsFunc(response.Results, isRanked) {
		j.ranking = newRanking(j.Ops, response)
		j.readAgain(c, errLapsed, 0)
		return nil
	}

	longest := wire.MaxValidity
	if c.writes || j.attempt.Renews() { // the node adds the time for which it has held the request
		longest = c.now - f.sent + wire.MaxValidity
	}
	reply := Reply{response, f.sent + min(response.Validity, longest)}
	if err := j.decode(reply); err != nil {
		return err
	}
	// An erase is acknowledged once the validities before it have run out, so
	// nothing may come between this look at the clock and the caller.
	if c.readClock(); c.now >= reply.ValidUntil {
		needed := 2 * (c.now - f.sent)
		if j.scans && j.ranking == nil {
			j.ranking, needed = newRanking(j.Ops, response), 0
		} else if c.writes && j.ranking == nil {
			j.ranking = newRanking(j.Ops, response)
		}
		j.readAgain(c, errLapsed, needed)
		return nil
	}
	c.succeed(reply)
	return nil
}

// readAgain repeats the request, or its follow-up, and asks for a longer validity.
func (j *dataJob) readAgain(c *Call, why *memory.Error, validity time.Duration) {
	if j.attempt.Ops = j.Ops; j.ranking != nil {
		j.attempt.Ops = j.ranking.followUp
	}
	asked := j.attempt.Validity
	j.attempt.Validity = min(max(validity, 2*asked), wire.MaxValidity)
	c.obstacle = why
	if c.startOver(); asked == wire.MaxValidity {
		c.rest()
	}
}

func (j *dataJob) firstValidity(c *Call) time.Duration {
	switch {
	case !j.attempt.Reads():
		return 0
	case j.Validity > 0:
		return min(j.Validity, wire.MaxValidity)
	case j.attempt.Renews():
		return max(wire.BatchValidity, c.session.link.validity(c.now))
	}
	return c.session.link.validity(c.now)
}

// linkSpeed remembers slow replies for a moment, so that on a slow link or under
// load not every read has to lapse once. A race here costs only a re-read.
type linkSpeed struct {
	needed atomic.Int64 // a validity
	until  atomic.Int64

	// One stall delays all the replies that are under way, and says nothing of the next. Were it
	// believed, every erase would wait for it. So a read that was sent after it must be slow too.
	slowAt atomic.Int64
	recurs atomic.Bool
}

const slowSpell = time.Second

func (l *linkSpeed) observe(took, now time.Duration) {
	needed := min(2*took, wire.MaxValidity)
	if needed <= wire.DefaultValidity {
		return
	}
	if sent, last := now-took, time.Duration(l.slowAt.Load()); sent >= last {
		l.recurs.Store(last != 0 && sent-last < slowSpell)
		l.slowAt.Store(int64(now))
	}
	if l.recurs.Load() && needed > l.validity(now) {
		l.needed.Store(int64(needed))
		l.until.Store(int64(now + slowSpell))
	}
}

func (l *linkSpeed) validity(now time.Duration) time.Duration {
	if needed := time.Duration(l.needed.Load()); needed > 0 && now < time.Duration(l.until.Load()) {
		return needed
	}
	return wire.DefaultValidity
}
