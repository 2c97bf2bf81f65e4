package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/node/peers"
	"github.com/lanternway/lethe/internal/wire"
)

// FoundAfter is the Config.FoundAfter that is sure to hear a running cluster within reach.
const FoundAfter = peers.ListenFor

// A correspondent is the node as package peers sees it.
type correspondent struct{ n *Node }

func (n *Node) openOffice() {
	n.mail = peers.NewOffice(peers.Config{
		ID: n.cfg.ID, Address: n.cfg.Address, Founders: n.cfg.Founders, Seeds: n.cfg.Seeds, StoreVersion: n.cfg.StoreVersion,
		StartedAt: n.startedAt, FoundAfter: n.cfg.FoundAfter, Random: n.random, Logger: n.cfg.Logger,
	}, n.host, correspondent{n}, n.identity.Met)
}

func (n *Node) openGenerations() error {
	return n.read(func(r kv.Reader) error { return n.mail.OpenGenerations(r, n.syncer.DiskCurrent) })
}

func (c correspondent) Map() *wire.Map                     { return c.n.knownMap() }
func (c correspondent) Member(id wire.NodeID) *wire.Member { return c.n.member(id) }
func (c correspondent) Neighbours() []wire.NodeID          { return c.n.peers.neighbours }
func (c correspondent) IsLost(id wire.NodeID) bool         { return c.n.isLost(id) }
func (c correspondent) Stop(err error)                     { c.n.stop(err) }

func (c correspondent) ControlLeader(now time.Duration) wire.NodeID { return c.n.controlLeader(now) }

func (c correspondent) Cluster() (id string, mark uint64) {
	if view := c.n.view.Load(); view != nil {
		return view.Map.ID(), c.n.cluster.Load()
	}
	return c.n.cfg.ClusterID, 0
}

func (c correspondent) Serves() bool {
	return slices.ContainsFunc(c.n.groups, func(g *group) bool {
		rejoining, _ := g.replica.Rejoining()
		return !rejoining
	})
}

func (c correspondent) Rejoin(now time.Duration) (err error) {
	c.n.held = false
	c.n.forgetRuling()
	for _, g := range c.n.groups {
		g.stopSending()
		g.touch()
		err = cmp.Or(err, g.replica.Rejoin(now))
	}
	return cmp.Or(err, c.n.forgetUnserved())
}

func (c correspondent) Discount(peer wire.NodeID, now time.Duration) {
	for _, g := range c.n.groups {
		g.replica.Discount(peer, now)
		g.touch()
	}
}

func (c correspondent) Save(key, value []byte, synced func()) error {
	c.n.syncer.AfterSync(true, synced)
	return c.n.save(key, value)
}

func (c correspondent) SaveMeetings(met map[wire.NodeID]peers.Meeting) error {
	c.n.identity.Met = met
	return c.n.saveIdentity()
}

func (c correspondent) Accepts(mail *wire.Mail) bool {
	c.n.stop(c.n.checkPeersBinary(mail))
	c.n.peer(mail.From).binary = mail.StoreVersion
	return c.n.err == nil
}

func (c correspondent) Heeds(mail *wire.Mail, letter wire.Letter) bool {
	return c.n.err == nil && c.n.heeds(mail, letter)
}

func (c correspondent) Open(from wire.NodeID, letter wire.Letter, now time.Duration) {
	c.n.open(from, letter, now)
}
