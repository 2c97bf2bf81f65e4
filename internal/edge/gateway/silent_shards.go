package gateway

import (
	"context"
	"net/http"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/httpserver"
	"github.com/lanternway/lethe/internal/session"
)

// Calls to a shard that is silent keep their places, and would soon have so many that the oldest had to give up.
// So further ones wait before the gates, where they hold only their connection and their body, and are refused only
// when those run out too.

const silencePoll = 200 * time.Millisecond

var errShardSilent = &memory.Error{
	Code: memory.Overloaded, Scope: memory.ShardShare, RetryAfter: silencePoll,
	Message: "the owner's shard is not answering, and this gateway has no room for more calls to it; check that a majority of its nodes are up, and try again",
}

func (g *gateway) awaitShard(ctx context.Context, w http.ResponseWriter, c *call) error {
	if ofTool, ok := w.(*heldReply); ok {
		w = ofTool.client
	}
	x, connected := w.(*httpserver.Exchange)
	busy := func() bool { return g.gates.requests.Held() > g.gates.requests.Limit()/4 }
	inTheWay := func() bool { return connected && x.KeepsOthersOut(g.gates.forShards.Load()) }
	if !busy() && !inTheWay() {
		return nil
	}
	g.gates.forShards.Add(1)
	defer g.gates.forShards.Add(-1)
	owner := c.demand.ownerName()
	c.demand.owner = hashOfOwner(owner)
	deadline := min(c.demand.deadline, c.arrived+session.DefaultTimeout)
	for owner != "" && g.isSilent(owner) {
		switch {
		case inTheWay(), ctx.Err() != nil, host.Elapsed()+silencePoll >= deadline:
			return errShardSilent
		case !busy():
			return nil
		}
		time.Sleep(silencePoll)
	}
	return nil
}
