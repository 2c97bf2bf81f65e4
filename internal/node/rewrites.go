package node

import (
	"time"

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

// Each kind has its own line and its own part of the disks, since a record may expire while its renewal waits.
type rewriteKind uint8

const (
	otherRewrite rewriteKind = iota
	largeRenewal
	smallRenewal
	rewriteKinds
)

// smallRenewalBytes covers ten small records.
const smallRenewalBytes = 96 << 10

func renewalOf(bytes int) rewriteKind {
	if bytes <= smallRenewalBytes {
		return smallRenewal
	}
	return largeRenewal
}

// rewrites are those of one kind at one shard's leader.
type rewrites struct {
	shard   *shardGroup
	kind    rewriteKind
	weight  int                      // of the turns that have not ended
	owners  []memory.Hash            // that wait, in the order in which they take turns
	waiting map[memory.Hash][]waiter // by the owner's place
	polling bool
}

type waiter struct {
	weight func() int
	until  time.Duration
	then   func(t *turn, now time.Duration)
}

// A turn lasts until its entry has applied, or will not be logged.
type turn struct {
	of     *rewrites
	weight int
}

// end may be called again, and on nil.
func (t *turn) end() {
	if t == nil || t.weight == 0 {
		return
	}
	r, n := t.of, t.of.shard.node
	r.weight -= t.weight
	n.space.rewriting[r.kind] -= t.weight
	if t.weight = 0; len(r.owners) > 0 {
		n.loop.At(0, r.giveTurns)
	}
}

// takeTurn returns nil if there is none now.
func (r *rewrites) takeTurn(weight int, now time.Duration) *turn {
	if r.weight > 0 && r.weight+weight > loggedRewriteBytes || r.shard.outOfLeeway(r.kind, now) {
		return nil
	}
	r.weight += weight
	r.shard.node.space.rewriting[r.kind] += weight
	return &turn{r, weight}
}

// awaitTurn calls then, perhaps at once. It passes nil if the wait was too long, or the node leads no more.
func (r *rewrites) awaitTurn(place memory.Hash, weight func() int, now, patience time.Duration, then func(*turn, time.Duration)) {
	if len(r.waiting[place]) == 0 {
		r.owners = append(r.owners, place)
	}
	r.waiting[place] = append(r.waiting[place], waiter{weight, now + patience, then})
	r.giveTurns(now)
}

func (r *rewrites) giveTurns(now time.Duration) {
	for len(r.owners) > 0 {
		place := r.owners[0]
		line := r.waiting[place]
		first := line[0]
		var t *turn
		if now < first.until && r.shard.replica.Leading() {
			if t = r.takeTurn(first.weight(), now); t == nil {
				r.pollForTurns(now)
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

func (r *rewrites) pollForTurns(now time.Duration) {
	if !r.polling {
		r.polling = true
		r.shard.node.loop.At(now+TickEvery, func(now time.Duration) {
			r.polling = false
			r.giveTurns(now)
		})
	}
}
