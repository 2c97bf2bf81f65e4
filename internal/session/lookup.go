package session

import (
	"math"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A proxy may repeat a write that a gateway with a lease has applied at one that gets none. Callers
// do not try again after BelowFloor, so a write with an idempotency key looks that up first. It logs
// no refusal, since during a drain the caller goes on to other gateways under the same key.

const (
	lookupDelay  = patience // for the first copy to get through the log
	lookupBudget = 2 * time.Second
)

// looksUp has an inquiry take over a keyed write that is refused as below the floor, and reports whether it did.
func (c *Call) looksUp(refusal *memory.Error) bool {
	j, _ := c.job.(*dataJob)
	if q, ok := c.job.(*inquiry); ok && q.refusal == nil {
		j = q.write
	}
	routes := c.session.routes.Load()
	if j == nil || routes == nil || !c.keyed || refusal.Code != memory.BelowFloor {
		return false
	}
	j.identifyByKey(routes.Hasher)
	places := append([]memory.Hash{j.place(routes)}, j.formerPlaces(routes)...)
	c.startOver()
	c.job = &inquiry{write: j, places: places, refusal: refusal, notBefore: c.now + lookupDelay}
	c.writes, c.budget = false, min(c.budget, lookupBudget)
	return true
}

// tokenOfNoLease passes the app's fence. It is only for a Recall, which shows no record and changes nothing.
func (s *Session) tokenOfNoLease() wire.Token {
	return wire.Token{ID: math.MaxInt64, LastTick: math.MaxInt64, Versions: memory.Versions{App: math.MaxUint32, Store: s.config.Versions.Store}}
}

func errAnsweredBefore(refusal *memory.Error) *memory.Error {
	return memory.Errorf(memory.OutcomeUnknown, "an earlier request with this idempotency key may have been applied, and this one cannot get its result: %s", refusal.Message)
}
