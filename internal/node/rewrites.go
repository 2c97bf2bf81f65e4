package node

import (
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Touches, renewals, and the batches of a rollback or of a policy's review are rewrites: they store
// rows that their entries do not carry, so no bound on the log's bytes holds them. None is logged
// unless the replicas' disks have leeway. Those of requests also need a turn, so that a shard has
// little such work in its log.
const (
	// By the most that they may write. One rewrite of any size can be logged.
	loggedRewriteBytes = 32 << 20
	// After this long a request is refused with the cause, a little before it would be too late.
	touchPatience   = wire.DefaultNotAfter - time.Second
	renewalPatience = wire.RenewWithin - time.Second
)

const noTurn = "the shard is behind with touches and renewals, or its nodes are freeing disk space for them; try again shortly"

var (
	errNoTurnToTouch = memory.Errorf(memory.Overloaded, noTurn)
	errNoTurnToRenew = memory.Errorf(memory.Unavailable, noTurn) // clients soon give up on a read that is overloaded
)

// rewrites are those of one shard's leader.
type rewrites struct {
	weight  int                      // of the turns that have not ended
	owners  []memory.Hash            // that wait, in the order in which they take turns
	waiting map[memory.Hash][]waiter // by the owner's place
	polling bool
}

type waiter struct {
	weight int
	until  time.Duration
	then   func(t *turn, now time.Duration)
}

// A turn lasts until its entry has applied, or will not be logged.
type turn struct {
	shard  *shardGroup
	weight int
}

// end may be called again, and on nil.
func (t *turn) end() {
	if t == nil || t.weight == 0 {
		return
	}
	s := t.shard
	s.rewrites.weight -= t.weight
	s.node.space.rewriting -= t.weight
	if t.weight = 0; len(s.rewrites.owners) > 0 {
		s.node.timers.add(0, s.giveTurns)
	}
}

// takeTurn returns nil if there is none now.
func (s *shardGroup) takeTurn(weight int, now time.Duration) *turn {
	r := &s.rewrites
	if r.weight > 0 && r.weight+weight > loggedRewriteBytes || s.outOfLeeway(now) {
		return nil
	}
	r.weight += weight
	s.node.space.rewriting += weight
	return &turn{s, weight}
}

// awaitTurn calls then, perhaps at once. It passes nil if the wait was too long, or the node leads no more.
func (s *shardGroup) awaitTurn(place memory.Hash, weight int, now, patience time.Duration, then func(*turn, time.Duration)) {
	r := &s.rewrites
	if len(r.waiting[place]) == 0 {
		r.owners = append(r.owners, place)
	}
	r.waiting[place] = append(r.waiting[place], waiter{weight, now + patience, then})
	s.giveTurns(now)
}

func (s *shardGroup) giveTurns(now time.Duration) {
	r := &s.rewrites
	for len(r.owners) > 0 {
		place := r.owners[0]
		line := r.waiting[place]
		first := line[0]
		var t *turn
		if now < first.until && s.replica.Leading() {
			if t = s.takeTurn(first.weight, now); t == nil {
				s.pollForTurns(now)
				return
			}
		}
		if line[0], r.owners = (waiter{}), r.owners[1:]; len(line) > 1 {
			r.waiting[place], r.owners = line[1:], append(r.owners, place)
		} else {
			delete(r.waiting, place)
		}
		first.then(t, now)
	}
}

func (s *shardGroup) pollForTurns(now time.Duration) {
	if r := &s.rewrites; !r.polling {
		r.polling = true
		s.node.timers.add(now+TickEvery, func(now time.Duration) {
			r.polling = false
			s.giveTurns(now)
		})
	}
}

// awaitsTurn reports whether a write has touches that have had no turn. It then begins again, or is answered.
func (w *write) awaitsTurn(now time.Duration) bool {
	s, req := w.shard, w.request
	weight := min(req.MostRewritten(), loggedRewriteBytes) // more would be refused as too much work
	switch {
	case weight == 0 || req.turn != nil:
		return false
	case req.missedTurn:
		s.refuseIfLeading(req, errNoTurnToTouch, now)
	default:
		s.awaitTurn(w.place, weight, now, touchPatience, func(t *turn, now time.Duration) {
			req.turn, req.missedTurn = t, t == nil
			s.write(req, now)
		})
	}
	return true
}

// touchWeight returns the most that an entry's touches may write.
func touchWeight(e *wire.Entry) int {
	var req wire.Request
	if e.Kind != wire.WriteEntry || codec.Decode(e.Body, &req) != nil {
		return 0
	}
	return req.MostRewritten()
}
