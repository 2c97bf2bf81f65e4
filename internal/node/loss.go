package node

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/loss"
	"github.com/lanternway/lethe/internal/wire"
)

// This file is a node's part in declaring another lost. Package loss has the whole.

// answerLoss adds to a reply that has the node's groups.
func (n *Node) answerLoss(call *wire.NodeCall, reply *wire.NodeReply) error {
	if call.Loss == nil && call.DeclareLost == 0 {
		return nil
	}
	var vote wire.LossVote
	if err := n.loadJSON(layout.NodeLossVote.Key(), &vote); err != nil {
		return err
	}
	if id := call.DeclareLost; id != 0 {
		if reply.Err = n.checkLoss(call, vote, reply.Groups); reply.Err != nil {
			return nil
		}
		defer n.meetPeers()
		return n.bar(id)
	}
	if n.cfg.StoreVersion < memory.StrictVersion {
		return nil
	}
	reply.StoreFence = n.storeFence()
	vote, reply.Granted = loss.Vote(vote, call.Loss)
	if reply.Loss = &vote; !reply.Granted {
		return nil
	}
	n.afterSync(true, nil)
	return n.save(layout.NodeLossVote.Key(), wire.JSON(vote))
}

// checkLoss takes the word of the nodes that have agreed. The command of store
// version 2 asks each node alone, and only a node that runs as that version obeys it.
func (n *Node) checkLoss(call *wire.NodeCall, vote wire.LossVote, replicas []wire.GroupState) *memory.Error {
	switch id := call.DeclareLost; {
	case id == n.cfg.ID:
		return memory.Errorf(memory.Conflict, "node %d is not lost: it is the one that answers", id)
	case call.Loss != nil:
		return nil
	case n.cfg.StoreVersion >= memory.StrictVersion:
		// It would pass by the list. Other nodes may trust that already, since this one can be the last to hear of a fence.
		return memory.Errorf(memory.BelowFloor, "this command is older than the node, and asks for no agreement; declare the loss with the newest lethe binary that the nodes run")
	case n.member(id) == nil:
		return memory.Errorf(memory.NotFound, "the cluster has no node %d", id)
	default:
		return loss.Check(id, slices.Concat(n.identity.Lost, vote.Nodes), n.knownMap(), replicas)
	}
}
