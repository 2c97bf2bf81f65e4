package peers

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

// A Meeting is the generation whose mail last counted. It is part of the identity, so a rollback forgets it.
type Meeting struct {
	Generation wire.Generation `json:"generation"`
	Listed     string          `json:"listed"` // if that changes, the node has moved unwatched
	Detour     string          `json:"detour,omitempty"`
}

func (o *Office) noteMeeting(id wire.NodeID, generation wire.Generation) error {
	met := Meeting{Generation: generation, Listed: o.listedAddress(id)}
	d, process := o.detours[id], o.peer(id).news.incarnation
	if d != nil && d.firstHand && d.process == 0 && d.Generation == generation {
		d.process = process // of a recalled detour: a peer that has not missed this node never hails it
	}
	if d != nil && d.process == process && d.listed == met.Listed {
		d.Generation, met.Detour = generation, d.Address
	}
	if o.met[id] == met {
		return nil
	}
	if o.met == nil {
		o.met = map[wire.NodeID]Meeting{}
	}
	o.met[id] = met
	return o.node.SaveMeetings(o.met)
}

// recallDetours keeps a former machine at the listed address from being the first that this process meets.
func (o *Office) recallDetours() {
	o.detours = map[wire.NodeID]*detour{}
	for id, met := range o.met {
		if met.Detour != "" {
			at := wire.NodeAddress{NodeGeneration: wire.NodeGeneration{Node: id, Generation: met.Generation}, Address: met.Detour}
			o.detours[id] = &detour{NodeAddress: at, listed: met.Listed, firstHand: true}
		}
	}
}

// believes takes a stranger's word, since a binary without generations answers no stranger's rejoin.
func (o *Office) believes(said wire.NodeAddress, rejoinedFor []uint64) bool {
	listed, met := o.listedAddress(said.Node), o.met[said.Node]
	return listed == "" || cmp.Or(said.Address, listed) == listed ||
		met.Generation == said.Generation && met.Listed == listed || slices.Contains(rejoinedFor, o.incarnation)
}

// doubt pauses, since two that doubt each other would answer each other without end.
func (o *Office) doubt(said wire.NodeAddress, now time.Duration) {
	if p := o.peer(said.Node); p.doubtedAt == 0 || now-p.doubtedAt >= hailEvery/2 {
		p.doubtedAt = now
		o.hailAnyoneAt(said.Address, said.Node)
	}
}

// A doubter is a peer's process that does not believe this node.
type doubter struct {
	incarnation uint64
	since       time.Duration
}

// rejoinFor answers a doubt. A node that serves first leaves the peer time to reach it at its
// listed address, which may be a proxy's.
func (o *Office) rejoinFor(mail *wire.Mail, now time.Duration) {
	g, p := &o.generations, o.peer(mail.From)
	if p.doubter.incarnation != mail.FromIncarnation {
		p.doubter = doubter{mail.FromIncarnation, now}
	}
	if o.node.Serves() && now-p.doubter.since < Lately || o.Hears(mail.From, now) || slices.Contains(g.rejoinedFor, mail.FromIncarnation) {
		return
	}
	o.cfg.Logger.Info("a peer has this node at another address, and does not know its store; its replicas rejoin", "peer", mail.From)
	g.rejoinedFor = append(g.rejoinedFor, mail.FromIncarnation)
	o.node.Stop(o.rejoinAbove(g.latest[o.cfg.ID], now))
}
