package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/loss"
	"github.com/lanternway/lethe/internal/node/peers"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/wire"
)

// This file is a node's part in declaring another lost. Package loss has the whole.

// subjectOf returns the node that a call may end up barring, or zero.
func subjectOf(call *wire.NodeCall) wire.NodeID {
	if call.Loss == nil {
		return 0
	}
	return cmp.Or(call.DeclareLost, call.Loss.Subject)
}

// listenFor calls then once it is clear whether a call's subject has fallen silent: mail has come from
// it since the call arrived, or none for a while in which this node ran.
func (n *Node) listenFor(call *wire.NodeCall, arrived, now time.Duration, then func(now time.Duration)) {
	id := subjectOf(call)
	last := n.mail.LastMail(id)
	silent := now-max(last, n.startedAt) >= peers.Lately
	if call.DeclareLost != 0 && len(n.mail.Detoured()) > 0 && slices.Contains(n.peers.neighbours, id) {
		// A founder that is back at its listed address is heard from now on, and may be the only other survivor.
		n.mail.GiveUp(id, now)
		silent = silent && (n.mail.HearsAnyone(now) || now-arrived >= peers.Lately)
	}
	if id == 0 || n.isLost(id) || last > arrived || silent {
		then(now)
		return
	}
	n.loop.At(now+replica.BeatEvery, func(now time.Duration) { n.listenFor(call, arrived, now, then) })
}

func (n *Node) answerLoss(from sender, call *wire.NodeCall, reply *wire.NodeReply, now time.Duration) error {
	var vote wire.LossVote
	if err := n.loadJSON(layout.NodeLossVote.Key(), &vote); err != nil {
		return err
	}
	if id := call.DeclareLost; id != 0 {
		if reply.Err = n.checkLoss(call, vote, now); reply.Err != nil {
			return nil
		}
		if !n.isLost(id) {
			by := map[wire.NodeID]wire.Actor{id: from.Actor()}
			maps.Copy(by, n.identity.LostBy)
			n.identity.LostBy = by
		}
		defer n.meetPeers()
		return n.bar(id)
	}
	reply.Unfinished = slices.DeleteFunc(slices.Clone(vote.Nodes), n.isLost)
	if call.Loss == nil {
		return nil
	}
	reply.StoreFence, reply.Hears = n.storeFence(), new(n.mail.Hears(call.Loss.Subject, now))
	vote, reply.Granted = loss.Vote(vote, call.Loss)
	if reply.Loss = &vote; !reply.Granted {
		return nil
	}
	n.syncer.AfterSync(true, nil)
	return n.save(layout.NodeLossVote.Key(), wire.JSON(vote))
}

// checkLoss does not take the caller's word, since this node's keys may be out of date.
func (n *Node) checkLoss(call *wire.NodeCall, vote wire.LossVote, now time.Duration) *memory.Error {
	switch id := call.DeclareLost; {
	case id == n.cfg.ID:
		return memory.Errorf(memory.Conflict, "node %d is not lost: it is the one that answers", id)
	case call.Loss == nil:
		return memory.Errorf(memory.BelowFloor, "this command is older than the node, and asks for no agreement; declare the loss with the newest lethe binary that the nodes run")
	case n.isLost(id):
	case n.mail.Hears(id, now):
		return loss.StillHeard(id, n.cfg.ID)
	case !n.mail.HearsAnyone(now):
		return memory.Errorf(memory.Unavailable, "this node hears no other, so it cannot tell which of them is lost")
	case !loss.Obeys(vote, id, call.Loss):
		return memory.Errorf(memory.Conflict, "this node has not voted for the loss of node %d, or another declaration has overtaken that one", id)
	}
	return nil
}
