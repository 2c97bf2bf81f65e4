package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A touch may copy a record of any size. So once a shard has more than a few in its log, the
// leader weighs them by their records, and by how much later puts may have added to those.

// An ownerTally counts bytes by owner. Owners that share a count only weigh more.
type ownerTally [256]int

func (t *ownerTally) of(place memory.Hash) *int { return &t[place[len(place)-1]] }

func (req *request) putBytes() int {
	if slices.ContainsFunc(req.Ops, func(op wire.Op) bool { return op.Kind == wire.Put }) {
		return len(req.body)
	}
	return 0
}

// takeTurn has a write with touches wait for their turn.
func (w *write) takeTurn(now time.Duration) verdict {
	req, line := w.request, &w.shard.rewrites[otherRewrite]
	most := min(req.MostRewritten(), loggedRewriteBytes) // more would be refused as too much work
	if most == 0 || req.turn != nil {
		return next
	}
	await := func(weight func() int, now time.Duration) {
		line.awaitTurn(w.place, weight, now, touchPatience, func(t *turn, now time.Duration) {
			req.turn, req.missedTurn = t, t == nil
			w.run(now)
		})
	}
	switch {
	case req.missedTurn:
		return refuseIfLeading(errNoTurnToTouch)
	case len(line.owners) == 0 && line.weight+most <= loggedRewriteBytes/2:
		await(func() int { return most }, now)
	default:
		w.weighTouches(most, now, await)
	}
	return wait
}

// weighTouches calls then, perhaps at once, with what tells their weight at any later moment.
func (w *write) weighTouches(most int, now time.Duration, then func(weight func() int, now time.Duration)) {
	s, touches := w.shard, w.MostRewritten()/wire.MostTouched
	logged := s.puts.of(w.place)
	seen := *logged - w.putBytes()
	for _, ahead := range s.logged.byOwner[w.place] {
		seen -= ahead.putBytes()
	}
	weighed := func(bytes int, now time.Duration) {
		then(func() int { return min(bytes+touches*(*logged-seen), most) }, now)
	}
	if bytes, hit := s.reads.WeighCached(w.wire()); hit {
		weighed(bytes, now)
		return
	}
	s.reads.Weigh(w.wire(), func(bytes int) { s.node.loop.Post(func(now time.Duration) { weighed(bytes, now) }) })
}

// touchWeight returns the most that an entry's touches may write.
func touchWeight(e *wire.Entry) int {
	var req wire.Request
	if e.Kind != wire.WriteEntry || codec.Decode(e.Body, &req) != nil {
		return 0
	}
	return req.MostRewritten()
}
