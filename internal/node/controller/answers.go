package controller

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/release"
	"github.com/lanternway/lethe/internal/wire"
)

// The status and a floor list leases, so each costs the loop as much as the fleet is
// large. All who ask while the control group's state stays the same get one answer.

// answerLastsFor bounds the age of what a status has from check-ins, which are not in that state.
const answerLastsFor = 100 * time.Millisecond

type sharedAnswer struct {
	reply   wire.Reply
	encoded func() ReadyJSON
	madeAt  time.Duration
}

// sharedAnswers are by the fleet of a floor. The status has none.
type sharedAnswers map[memory.Fleet]sharedAnswer

func (c *Controller) answer(call *wire.Call, now time.Duration) wire.Reply {
	if call.Verb != wire.GetStatus && call.Verb != wire.GetFloor || c.state.MayQuery(call) != nil {
		return c.Query(call, now)
	}
	var fleet memory.Fleet
	if call.Verb == wire.GetFloor {
		fleet = call.Fleet
	}
	if shared, ok := c.answers[fleet]; ok && now-shared.madeAt < answerLastsFor {
		return shared.reply
	}
	reply := c.Query(call, now)
	c.answers[fleet] = sharedAnswer{reply, sync.OnceValue(func() ReadyJSON { return wire.JSON(reply) }), c.Loop.Now()}
	return reply
}

// Encoded returns the JSON of a reply that is a shared answer, and any other as it is.
func (c *Controller) Encoded(reply wire.Reply) any {
	for _, shared := range c.answers {
		if reply.Status == shared.reply.Status && reply.Floor == shared.reply.Floor {
			return shared.encoded()
		}
	}
	return reply
}

// ReadyJSON is a reply that is encoded already. A json.RawMessage would be parsed again.
type ReadyJSON []byte

// Query answers a call that changes nothing, from the state and the nodes' reports.
func (c *Controller) Query(call *wire.Call, now time.Duration) wire.Reply {
	reply := c.state.Query(call)
	up := func(id wire.NodeID) bool { return c.up(id, now) }
	describe := func(node *wire.NodeStatus) {
		if node.Up, node.LeadsControl = up(node.ID), node.ID == c.Self; node.Up {
			node.Troubles, node.Certificates = c.reports[node.ID].Troubles, c.reports[node.ID].Certificates
			node.Unreached = slices.DeleteFunc(c.unreachedBy(node.ID, now), func(id wire.NodeID) bool { return !up(id) })
			node.Barred = slices.DeleteFunc(slices.Clone(c.reports[node.ID].Lost), c.state.View().Map.IsLost)
		}
	}
	reply.Migration, reply.Key = c.withPass(reply.Migration, now), c.withNodes(reply.Key)
	if call.Verb == wire.GetBackups && reply.Backups != nil {
		c.keyHolders(now).describe(reply.Backups)
	}
	if reply.Node != nil {
		describe(reply.Node)
	}
	if status := reply.Status; status != nil {
		for i := range status.Nodes {
			describe(&status.Nodes[i])
		}
		for i := range status.Shards {
			id := status.Shards[i].ID
			status.Shards[i].NotCurrent = c.notCurrent(&status.Shards[i], now)
			if leader := c.leaders[id]; up(leader) && slices.Contains(c.leading[leader], id) {
				status.Shards[i].Leader = leader
			}
		}
		if last := len(status.Migrations) - 1; last >= 0 {
			status.Migrations[last] = *c.withPass(&status.Migrations[last], now)
		}
		status.Certificates = c.firstToExpire(status.Nodes, now)
		status.Release = release.Judge(status, c.state.Query(&wire.Call{Verb: wire.GetBackups}).Backups)
	}
	return reply
}
