package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/raft/link"
	"github.com/lanternway/lethe/internal/wire"
)

// Only the control group can change the map, and it may be waiting for the very node that the
// map has wrong. So a node hails a peer that it does not hear: its mail says where it is. The
// peer sends there until its map has another address, and tells those who check in.
//
// believe.go says which hails are believed. Links and generations still decide what counts.

const (
	// hailEvery is the pause between hails, and the silence before the first.
	hailEvery = Lately / 2
	// callOutEvery is the pause between hails that no other mail occasions.
	callOutEvery = 2 * time.Second
	// foundersMeetWithin is how long an empty founder hears nobody before it doubts that it is one.
	foundersMeetWithin = 10 * time.Second
)

// A detour is a peer's address, where that is not the listed one.
type detour struct {
	wire.NodeAddress
	listed    string // when it was learned
	firstHand bool
	process   uint64 // the incarnation that has last hailed from there
}

func (n *Node) clusterID() string {
	if view := n.view.Load(); view != nil {
		return view.Map.ID()
	}
	return n.cfg.ClusterID
}

func (n *Node) listedAddress(id wire.NodeID) string {
	if member := n.member(id); member != nil {
		return member.Address
	}
	return ""
}

// detourTo returns nil unless the node has a detour that still holds.
func (n *Node) detourTo(id wire.NodeID) *detour {
	d := n.peers.detours[id]
	if d != nil && (d.listed != n.listedAddress(id) || n.isLost(id) || n.generations.latest[id].Supersedes(d.Generation)) {
		delete(n.peers.detours, id)
		return nil
	}
	return d
}

// detoured returns the nodes that have one, sorted.
func (n *Node) detoured() []wire.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.peers.detours)), func(id wire.NodeID) bool { return n.detourTo(id) == nil })
}

// addressOf returns where a node's mail goes, which is empty for a stranger.
func (n *Node) addressOf(id wire.NodeID) string {
	if p := n.peers.byID[id]; p != nil && p.refuseAt != "" {
		return p.refuseAt
	}
	if d := n.detourTo(id); d != nil {
		return d.Address
	}
	return n.listedAddress(id)
}

// deliver keeps to the operator's address of a founder too, which may be the only one that works from here.
func (n *Node) deliver(send func(wire.NodeID, string, []byte), to wire.NodeID, frame []byte) {
	address := n.addressOf(to)
	if address != "" {
		send(to, address, frame)
	}
	if founder := n.founder(to); founder != nil && founder.Address != address && founder == n.member(to) {
		send(to, founder.Address, frame)
	}
}

// fromSecondProcess reports whether mail is from another process than the one that is heard.
func (n *Node) fromSecondProcess(mail *wire.Mail, now time.Duration) bool {
	return n.hears(mail.From, now) && n.peer(mail.From).news.incarnation != mail.FromIncarnation
}

// fromFormerMachine is for a founder that has moved. Its listed address gets its mail too, so whatever runs there could pass the link's challenge.
func (n *Node) fromFormerMachine(mail *wire.Mail, now time.Duration) bool {
	d := n.detourTo(mail.From)
	if d == nil || d.process == mail.FromIncarnation {
		return false
	}
	// Its rejoin could not end without those, and would void a store that may only be pausing.
	// No silence shows that it is not, so only their return or an operator's word ends this.
	absent := func(id wire.NodeID) bool {
		at := max(n.peer(id).seenAt, n.peer(id).givenUpAt)
		return id != mail.From && (at == 0 || now-at >= Lately)
	}
	return n.fromSecondProcess(mail, now) || d.firstHand && slices.ContainsFunc(n.peers.neighbours, absent)
}

func (n *Node) addressLetter(said wire.Addresses) wire.Letter {
	said.Cluster = n.clusterID()
	return wire.Letter{Topic: wire.AddressTopic, Body: codec.Append(nil, &said)}
}

func (n *Node) hail(doubts wire.NodeID) wire.Letter {
	self := wire.NodeGeneration{Node: n.cfg.ID, Generation: n.generations.latest[n.cfg.ID]}
	return n.addressLetter(wire.Addresses{
		Nodes: []wire.NodeAddress{{NodeGeneration: self, Address: n.cfg.Address}}, Doubts: doubts, RejoinedFor: n.generations.rejoinedFor,
	})
}

// hailIfUnheard adds to mail that is about to leave.
func (n *Node) hailIfUnheard(p *peer, now time.Duration) {
	if last := max(p.mailAt, p.hailedAt); last == 0 || now-last >= hailEvery {
		p.hailedAt = now
		_ = p.Send(n.hail(0))
	}
}

// callOut hails those who would otherwise get no mail: the seeds, while the control group is
// out of reach, and from its leader the silent members, who may know none of the present ones.
// A silent founder is also hailed where the map has it, since the operator's list may be stale.
func (n *Node) callOut(now time.Duration) {
	if now-max(n.peers.calledOutAt, n.startedAt) < callOutEvery {
		return
	}
	n.peers.calledOutAt = now
	n.suggestJoiningIfAlone(now)
	for _, founder := range n.cfg.Founders {
		id, mapped := founder.ID, n.knownMap().Member(founder.ID)
		if mapped != nil && id != n.cfg.ID && mapped.Address != n.addressOf(id) && !n.hears(id, now) && !n.isLost(id) {
			n.hailAnyoneAt(mapped.Address, 0)
		}
	}
	switch n.controlLeader(now) {
	case 0:
		for _, seed := range n.cfg.Seeds {
			n.hailAnyoneAt(seed, 0)
		}
	case n.cfg.ID:
		for _, member := range n.knownMap().Members {
			if id := member.ID; id != n.cfg.ID && !n.hears(id, now) && !slices.Contains(n.peers.neighbours, id) {
				n.sendHail(id, now)
			}
		}
	}
}

// hailAnyoneAt shows no link's challenge there, so whoever answers is believed only by its own hail.
func (n *Node) hailAnyoneAt(address string, doubts wire.NodeID) {
	anyone := link.New(n.cfg.ID, 0, n.peers.incarnation, func(frame []byte) { n.host.Send(0, address, frame) })
	_ = anyone.Send(n.hail(doubts))
	anyone.Flush()
}

func (n *Node) sendHail(to wire.NodeID, now time.Duration) {
	n.peer(to).hailedAt = now
	n.sendLetter(to, n.hail(0))
}

// passOnDetours lets two nodes meet that have both moved.
func (n *Node) passOnDetours(to wire.NodeID) {
	var nodes []wire.NodeAddress
	for _, id := range n.detoured() {
		if d := n.peers.detours[id]; d.firstHand && id != to {
			nodes = append(nodes, d.NodeAddress)
		}
	}
	if nodes != nil {
		n.sendLetter(to, n.addressLetter(wire.Addresses{Nodes: nodes}))
	}
}

// addressesIn returns none that another cluster has sent.
func (n *Node) addressesIn(letter wire.Letter) (said wire.Addresses) {
	if letter.Topic != wire.AddressTopic || codec.Decode(letter.Body, &said) != nil || said.Cluster == "" || said.Cluster != n.clusterID() {
		return wire.Addresses{}
	}
	return said
}

// takeHail comes before the link's check, whose answer needs the address. A sender that is
// barred or superseded is not believed. If it is to be told so, takeHail returns where.
func (n *Node) takeHail(mail *wire.Mail, now time.Duration) (refuseAt string) {
	for _, letter := range mail.Letters {
		n.suggestJoining(mail, letter, now)
		hail, id := n.addressesIn(letter), mail.From
		if len(hail.Nodes) != 1 || hail.Nodes[0].Node != id || mail.To != n.cfg.ID && mail.To != 0 {
			continue
		}
		said := hail.Nodes[0]
		if d := n.detourTo(id); d != nil && d.Address == said.Address {
			d.process = mail.FromIncarnation
		}
		switch {
		case n.isLost(id):
			return said.Address
		case n.fromSecondProcess(mail, now):
			// It does not displace one that runs, which it can only have followed at that one's address.
		case said.Address == n.listedAddress(id) && said.Generation != n.identity.Met[id].Generation && n.fromFormerMachine(mail, now):
		case n.generations.latest[id].Supersedes(said.Generation):
			// It would rejoin above the other, and only a neighbour knows that one to be silent.
			if slices.Contains(n.peers.neighbours, id) && now-n.startedAt >= Lately {
				return said.Address
			}
		default:
			if hail.Doubts == n.cfg.ID {
				n.rejoinFor(mail, now)
			}
			if !n.believes(said, hail.RejoinedFor) {
				n.doubt(said, now)
			} else if n.setDetour(said, mail.FromIncarnation); mail.To == 0 {
				n.sendHail(id, now)
			}
		}
	}
	return ""
}

// suggestJoining is all that a founder on an empty disk can do about a stranger's hail, which may be another cluster's.
func (n *Node) suggestJoining(mail *wire.Mail, letter wire.Letter, now time.Duration) {
	var said wire.Addresses
	if letter.Topic != wire.AddressTopic || n.clusterID() != "" || mail.To != n.cfg.ID || n.member(mail.From) != nil ||
		n.peers.suggested || now-n.startedAt < 2*callOutEvery || codec.Decode(letter.Body, &said) != nil || len(said.Nodes) != 1 {
		return
	}
	n.peers.suggested = true
	n.cfg.Logger.Warn("this node has an empty store, and a cluster that it does not know takes it for a member; "+
		"if the other nodes of --peers were replaced, start it with --id, --listen and --join", "join", said.Nodes[0].Address)
}

// suggestJoiningIfAlone is for one on a new address too. Its hails name no cluster, so nobody answers them.
func (n *Node) suggestJoiningIfAlone(now time.Duration) {
	if n.clusterID() != "" || len(n.cfg.Founders) < 2 || n.peers.suggested || now-n.startedAt < foundersMeetWithin || n.hearsAnyone(now) {
		return
	}
	n.peers.suggested = true
	n.cfg.Logger.Warn("this node has an empty store, and hears none of the other nodes of --peers; " +
		"if their cluster already runs, and this node's address is new or they were replaced, start it with --id, --listen and --join")
}

func (n *Node) takeDetours(from wire.NodeID, letter wire.Letter, now time.Duration) {
	for _, said := range n.addressesIn(letter).Nodes {
		id := said.Node
		if id != from && id != n.cfg.ID && !n.hears(id, now) && said.Address != n.addressOf(id) && !n.generations.latest[id].Supersedes(said.Generation) {
			if n.believes(said, nil) {
				n.setDetour(said, 0)
			} else {
				n.hailAnyoneAt(said.Address, 0)
			}
		}
	}
}

// setDetour gets no process for an address that a third node has passed on.
func (n *Node) setDetour(to wire.NodeAddress, process uint64) {
	listed := n.listedAddress(to.Node)
	if cmp.Or(to.Address, listed) == listed {
		delete(n.peers.detours, to.Node)
		return
	}
	if to.Address != n.addressOf(to.Node) {
		n.cfg.Logger.Info("a node is not where this one has it listed", "peer", to.Node, "address", to.Address, "listed", listed)
	}
	n.peers.detours[to.Node] = &detour{NodeAddress: to, listed: listed, firstHand: process != 0, process: process}
}
