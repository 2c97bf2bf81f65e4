package node

import (
	"cmp"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// A witness shows that a directory has not gone back, but not that its node has never run
// from another. Only the peers can know that. So a node syncs each peer's latest
// generation before it lets that peer rejoin, and all mail names those of both its ends.
// The mail of a superseded store is refused. The first that it gets has it rejoin, as a
// generation of a higher rank, before it reads anything that was meant for the other.
//
// A rejoin needs every member's answer, so a store that has replaced another outranks it at
// all of them, whatever the clocks say. Mail from a binary before store version 4 names no
// generation, and always counts.

// generations holds the latest known of each node, this one included.
type generations map[wire.NodeID]wire.Generation

func (n *Node) openGenerations() error {
	n.generations = generations{}
	err := n.read(func(r kv.Reader) error {
		for key, value := range r.Scan(layout.Generations()) {
			var known wire.Generation
			if err := codec.Decode(value, &known); err != nil {
				return err
			}
			n.generations[layout.NodeIn(key)] = known
		}
		return nil
	})
	switch own, ok := n.generations[n.cfg.ID]; {
	case err != nil:
		return err
	case !n.syncer.diskCurrent:
		return n.beginGeneration(n.rankAbove(own))
	case !ok:
		return n.beginGeneration(0)
	}
	return nil
}

// rankAbove goes by the clock, so that an empty store is seldom refused at first.
func (n *Node) rankAbove(known wire.Generation) uint64 {
	return max(known.Rank+1, uint64(max(n.host.Wall(), 0)))
}

func (n *Node) beginGeneration(rank uint64) error {
	err := n.saveGeneration(n.cfg.ID, wire.Generation{Rank: rank, Nonce: uint64(n.random.Uint32() | 1)})
	for id, p := range n.peers.byID {
		p.SetLetterhead(n.letterhead(id))
	}
	return err
}

func (n *Node) saveGeneration(id wire.NodeID, g wire.Generation) error {
	n.generations[id] = g
	n.afterSync(true, nil)
	return n.save(layout.Generation(id), codec.Append(nil, &g))
}

func (n *Node) letterhead(to wire.NodeID) wire.Letter {
	ends := &wire.Generations{From: n.generations[n.cfg.ID], To: n.generations[to]}
	return wire.Letter{Topic: wire.GenerationTopic, Body: codec.Append(nil, ends)}
}

// checkGenerations takes the beginning of a peer's mail, and reports whether the rest counts.
func (n *Node) checkGenerations(from wire.NodeID, letterhead wire.Letter, now time.Duration) bool {
	var ends wire.Generations
	if codec.Decode(letterhead.Body, &ends) != nil {
		return false
	}
	if ends.To.Supersedes(n.generations[n.cfg.ID]) {
		n.stop(n.rejoinAbove(ends.To, now))
	}
	switch known := n.generations[from]; {
	case known.Supersedes(ends.From):
		n.sendLetter(from, n.letterhead(from))
		return false
	case known != ends.From:
		p := n.peer(from)
		n.stop(n.saveGeneration(from, ends.From))
		p.SetLetterhead(n.letterhead(from))
		p.generationsUnsynced++
		n.afterSync(false, func() { p.generationsUnsynced-- })
	}
	return true
}

func (n *Node) rejoinAbove(latest wire.Generation, now time.Duration) (err error) {
	n.cfg.Logger.Warn("this node's id has run on another store since this one; its replicas rejoin")
	for _, g := range n.groups {
		g.endSnapshots(func(*outgoing) bool { return true })
		g.touch()
		err = cmp.Or(err, g.replica.Rejoin(now))
	}
	// Commits become durable in order, so no crash leaves the new generation without the rest.
	return cmp.Or(err, n.forgetUnserved(), n.beginGeneration(n.rankAbove(latest)))
}
