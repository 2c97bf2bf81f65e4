package peers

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
	// hailSilentEvery is shorter, since each new cluster waits for that long (founding.go).
	hailSilentEvery = 400 * time.Millisecond
	// Of many silent members, the lowest ids are hailed each time, since a founding needs the first founder. The others take turns.
	hailedAlways, hailedInTurn = 8, 16
)

// A detour is a peer's address, where that is not the listed one.
type detour struct {
	wire.NodeAddress
	listed    string // when it was learned
	firstHand bool
	process   uint64 // the incarnation that has last hailed from there
}

func (o *Office) listedAddress(id wire.NodeID) string {
	if member := o.node.Member(id); member != nil {
		return member.Address
	}
	return ""
}

// detourTo returns nil unless the node has a detour that still holds.
func (o *Office) detourTo(id wire.NodeID) *detour {
	d := o.detours[id]
	if d != nil && (d.listed != o.listedAddress(id) || o.node.IsLost(id) || o.generations.latest[id].Supersedes(d.Generation)) {
		delete(o.detours, id)
		return nil
	}
	return d
}

// Detoured returns the nodes that have one, sorted.
func (o *Office) Detoured() []wire.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(o.detours)), func(id wire.NodeID) bool { return o.detourTo(id) == nil })
}

// AddressOf returns where a node's mail goes, which is empty for a stranger.
func (o *Office) AddressOf(id wire.NodeID) string {
	if p := o.byID[id]; p != nil && p.refuseAt != "" {
		return p.refuseAt
	}
	if d := o.detourTo(id); d != nil {
		return d.Address
	}
	return o.listedAddress(id)
}

// deliver keeps to the operator's address of a founder too, which may be the only one that works from here.
func (o *Office) deliver(send func(wire.NodeID, string, []byte), to wire.NodeID, frame []byte) {
	address := o.AddressOf(to)
	if address != "" {
		send(to, address, frame)
	}
	if founder := Founder(o.cfg.Founders, to); founder != nil && founder.Address != address && founder == o.node.Member(to) {
		send(to, founder.Address, frame)
	}
}

// fromSecondProcess reports whether mail is from another process than the one that is heard.
func (o *Office) fromSecondProcess(mail *wire.Mail, now time.Duration) bool {
	return o.Hears(mail.From, now) && o.peer(mail.From).news.incarnation != mail.FromIncarnation
}

// fromFormerMachine is for a founder that has moved. Its listed address gets its mail too, so whatever runs there could pass the link's challenge.
func (o *Office) fromFormerMachine(mail *wire.Mail, now time.Duration) bool {
	d := o.detourTo(mail.From)
	if d == nil || d.process == mail.FromIncarnation {
		return false
	}
	// Its rejoin could not end without those, and would void a store that may only be pausing.
	// No silence shows that it is not, so only their return or an operator's word ends this.
	absent := func(id wire.NodeID) bool {
		at := max(o.peer(id).seenAt, o.peer(id).givenUpAt)
		return id != mail.From && (at == 0 || now-at >= Lately)
	}
	return o.fromSecondProcess(mail, now) || d.firstHand && slices.ContainsFunc(o.node.Neighbours(), absent)
}

func (o *Office) addressLetter(said wire.Addresses) wire.Letter {
	said.Cluster = o.clusterID()
	return wire.Letter{Topic: wire.AddressTopic, Body: codec.Append(nil, &said)}
}

func (o *Office) hail(doubts wire.NodeID) wire.Letter {
	self := wire.NodeGeneration{Node: o.cfg.ID, Generation: o.generations.latest[o.cfg.ID]}
	return o.addressLetter(wire.Addresses{
		Nodes: []wire.NodeAddress{{NodeGeneration: self, Address: o.cfg.Address}}, Doubts: doubts, RejoinedFor: o.generations.rejoinedFor,
	})
}

// hailIfUnheard adds to mail that is about to leave.
func (o *Office) hailIfUnheard(p *peer, now time.Duration) {
	if last := max(p.mailAt, p.hailedAt); last == 0 || now-last >= hailEvery {
		p.hailedAt = now
		_ = p.Send(o.hail(0))
	}
}

// callOut hails the seeds while the control group is out of reach, since they would otherwise get no mail.
// A silent founder is also hailed where the map has it, since the operator's list may be stale.
func (o *Office) callOut(now time.Duration) {
	if now-max(o.calledOutAt, o.cfg.StartedAt) < callOutEvery {
		return
	}
	o.calledOutAt = now
	o.suggestJoiningIfAlone(now)
	for _, founder := range o.cfg.Founders {
		id, mapped := founder.ID, o.node.Map().Member(founder.ID)
		if mapped != nil && id != o.cfg.ID && mapped.Address != o.AddressOf(id) && !o.Hears(id, now) && !o.node.IsLost(id) {
			o.hailAnyoneAt(mapped.Address, 0)
		}
	}
	if o.node.ControlLeader(now) == 0 {
		for _, seed := range o.cfg.Seeds {
			o.hailAnyoneAt(seed, 0)
		}
	}
}

// hailSilentMembers is for the control group's leader. They may know none of the present ones.
func (o *Office) hailSilentMembers(now time.Duration) {
	if now-o.hailedSilentAt < hailSilentEvery {
		return
	}
	o.hailedSilentAt = now
	if o.node.ControlLeader(now) != o.cfg.ID {
		return
	}
	var silent []wire.NodeID
	for _, member := range o.node.Map().Members {
		if id := member.ID; id != o.cfg.ID && !o.Hears(id, now) && !slices.Contains(o.node.Neighbours(), id) {
			silent = append(silent, id)
		}
	}
	if most := hailedAlways + hailedInTurn; len(silent) > most {
		slices.Sort(silent)
		slices.SortStableFunc(silent[hailedAlways:], func(a, b wire.NodeID) int { return cmp.Compare(o.peer(a).hailedAt, o.peer(b).hailedAt) })
		silent = silent[:most]
	}
	for _, id := range silent {
		o.sendHail(id, now)
	}
}

// hailAnyoneAt shows no link's challenge there, so whoever answers is believed only by its own hail.
func (o *Office) hailAnyoneAt(address string, doubts wire.NodeID) {
	anyone := link.New(o.cfg.ID, 0, o.incarnation, func(frame []byte) { o.host.Send(0, address, frame) })
	_ = anyone.Send(o.hail(doubts))
	anyone.Flush()
}

func (o *Office) sendHail(to wire.NodeID, now time.Duration) {
	o.peer(to).hailedAt = now
	o.Send(to, o.hail(0))
}

// PassOnDetours lets two nodes meet that have both moved.
func (o *Office) PassOnDetours(to wire.NodeID) {
	var nodes []wire.NodeAddress
	for _, id := range o.Detoured() {
		if d := o.detours[id]; d.firstHand && id != to {
			nodes = append(nodes, d.NodeAddress)
		}
	}
	if nodes != nil {
		o.Send(to, o.addressLetter(wire.Addresses{Nodes: nodes}))
	}
}

// addressesIn returns none that another cluster has sent.
func (o *Office) addressesIn(letter wire.Letter) (said wire.Addresses) {
	if letter.Topic != wire.AddressTopic || codec.Decode(letter.Body, &said) != nil || said.Cluster == "" || said.Cluster != o.clusterID() {
		return wire.Addresses{}
	}
	return said
}

// takeHail comes before the link's check, whose answer needs the address. A sender that is
// barred or superseded is not believed. If it is to be told so, takeHail returns where.
func (o *Office) takeHail(mail *wire.Mail, now time.Duration) (refuseAt string) {
	for _, letter := range mail.Letters {
		hail, id := o.addressesIn(letter), mail.From
		if len(hail.Nodes) != 1 || hail.Nodes[0].Node != id || mail.To != o.cfg.ID && mail.To != 0 {
			continue
		}
		said := hail.Nodes[0]
		if d := o.detourTo(id); d != nil && d.Address == said.Address {
			d.process = mail.FromIncarnation
		}
		switch {
		case o.node.IsLost(id):
			return said.Address
		case o.fromSecondProcess(mail, now):
			// It does not displace one that runs, which it can only have followed at that one's address.
		case said.Address == o.listedAddress(id) && said.Generation != o.met[id].Generation && o.fromFormerMachine(mail, now):
		case o.generations.latest[id].Supersedes(said.Generation):
			// It would rejoin above the other, so that one must be known to be silent.
			if o.wouldHear(id, now) && now-o.cfg.StartedAt >= Lately {
				return said.Address
			}
		default:
			if hail.Doubts == o.cfg.ID {
				o.rejoinFor(mail, now)
			}
			if !o.believes(said, hail.RejoinedFor) {
				o.doubt(said, now)
			} else if o.setDetour(said, mail.FromIncarnation); mail.To == 0 {
				o.sendHail(id, now)
			}
		}
	}
	return ""
}

// wouldHear reports whether this node would have mail from another, if that ran. One without a replica only checks in.
func (o *Office) wouldHear(id wire.NodeID, now time.Duration) bool {
	if slices.Contains(o.node.Neighbours(), id) {
		return true
	}
	return o.node.ControlLeader(now) == o.cfg.ID && len(o.node.Map().Neighbourhood(id)) == 0
}

// TakeDetours takes the addresses that a peer passes on.
func (o *Office) TakeDetours(from wire.NodeID, letter wire.Letter, now time.Duration) {
	for _, said := range o.addressesIn(letter).Nodes {
		id := said.Node
		if id != from && id != o.cfg.ID && !o.Hears(id, now) && said.Address != o.AddressOf(id) && !o.generations.latest[id].Supersedes(said.Generation) {
			if o.believes(said, nil) {
				o.setDetour(said, 0)
			} else {
				o.hailAnyoneAt(said.Address, 0)
			}
		}
	}
}

// setDetour gets no process for an address that a third node has passed on.
func (o *Office) setDetour(to wire.NodeAddress, process uint64) {
	listed := o.listedAddress(to.Node)
	if cmp.Or(to.Address, listed) == listed {
		delete(o.detours, to.Node)
		return
	}
	if to.Address != o.AddressOf(to.Node) {
		o.cfg.Logger.Info("a node is not where this one has it listed", "peer", to.Node, "address", to.Address, "listed", listed)
	}
	o.detours[to.Node] = &detour{NodeAddress: to, listed: listed, firstHand: process != 0, process: process}
}

// TakeStranger takes a member's address only if the node has never heard of it.
func (o *Office) TakeStranger(m wire.Member) {
	if !m.Lost && m.ID != o.cfg.ID && o.AddressOf(m.ID) == "" {
		o.setDetour(wire.NodeAddress{NodeGeneration: wire.NodeGeneration{Node: m.ID, Generation: o.generations.latest[m.ID]}, Address: m.Address}, 0)
	}
}

func (o *Office) clusterID() string {
	id, _ := o.node.Cluster()
	return id
}
