package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// That no known generation supersedes a store proves little: its node may have left it while this
// one ran a binary that kept none. So a store is believed at an unlisted address only if this node has
// watched it: it has met that very generation, or the generation began after this process asked for one.
// Any store that has replaced it since has needed this node's answer, and supersedes it.
//
// Any other is doubted, which has it rejoin. Until then it never sees the link's challenge.

// A meeting is the generation whose mail last counted. It is part of the identity, so a rollback forgets it.
type meeting struct {
	Generation wire.Generation `json:"generation"`
	Listed     string          `json:"listed"` // if that changes, the node has moved unwatched
	Detour     string          `json:"detour,omitempty"`
}

func (n *Node) noteMeeting(id wire.NodeID, generation wire.Generation) error {
	met := meeting{Generation: generation, Listed: n.listedAddress(id)}
	d, process := n.peers.detours[id], n.peer(id).news.incarnation
	if d != nil && d.firstHand && d.process == 0 && d.Generation == generation {
		d.process = process // of a recalled detour: a peer that has not missed this node never hails it
	}
	if d != nil && d.process == process && d.listed == met.Listed {
		d.Generation, met.Detour = generation, d.Address
	}
	if n.identity.Met[id] == met {
		return nil
	}
	if n.identity.Met == nil {
		n.identity.Met = map[wire.NodeID]meeting{}
	}
	n.identity.Met[id] = met
	return n.saveIdentity()
}

// recallDetours keeps a former machine at the listed address from being the first that this process meets.
func (n *Node) recallDetours() {
	n.peers.detours = map[wire.NodeID]*detour{}
	for id, met := range n.identity.Met {
		if met.Detour != "" {
			at := wire.NodeAddress{NodeGeneration: wire.NodeGeneration{Node: id, Generation: met.Generation}, Address: met.Detour}
			n.peers.detours[id] = &detour{NodeAddress: at, listed: met.Listed, firstHand: true}
		}
	}
}

// believes takes a stranger's word, since a binary without generations answers no stranger's rejoin.
func (n *Node) believes(said wire.NodeAddress, rejoinedFor []uint64) bool {
	listed, met := n.listedAddress(said.Node), n.identity.Met[said.Node]
	return listed == "" || cmp.Or(said.Address, listed) == listed ||
		met.Generation == said.Generation && met.Listed == listed || slices.Contains(rejoinedFor, n.peers.incarnation)
}

// doubt pauses, since two that doubt each other would answer each other without end.
func (n *Node) doubt(said wire.NodeAddress, now time.Duration) {
	if p := n.peer(said.Node); p.doubtedAt == 0 || now-p.doubtedAt >= hailEvery/2 {
		p.doubtedAt = now
		n.hailAnyoneAt(said.Address, said.Node)
	}
}

// A doubter is a peer's process that does not believe this node.
type doubter struct {
	incarnation uint64
	since       time.Duration
}

// rejoinFor answers a doubt. A node that serves first leaves the peer time to reach it at its
// listed address, which may be a proxy's.
func (n *Node) rejoinFor(mail *wire.Mail, now time.Duration) {
	g, p := &n.generations, n.peer(mail.From)
	if p.doubter.incarnation != mail.FromIncarnation {
		p.doubter = doubter{mail.FromIncarnation, now}
	}
	serves := slices.ContainsFunc(n.groups, func(each *group) bool {
		rejoining, _ := each.replica.Rejoining()
		return !rejoining
	})
	if serves && now-p.doubter.since < Lately || n.hears(mail.From, now) || slices.Contains(g.rejoinedFor, mail.FromIncarnation) {
		return
	}
	n.cfg.Logger.Info("a peer has this node at another address, and does not know its store; its replicas rejoin", "peer", mail.From)
	g.rejoinedFor = append(g.rejoinedFor, mail.FromIncarnation)
	n.stop(n.rejoinAbove(g.latest[n.cfg.ID], now))
}
