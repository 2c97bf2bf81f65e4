// Package placement decides which nodes hold each group, and which leads it.
//
// Plan is a pure function of the map and of what the control group's leader has
// heard lately. It first mends groups (mend.go), and then evens out replicas and
// leaders (balance.go). It takes moves under way as done, so that calling it again
// and again converges.
package placement

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

const (
	// Replication is how many nodes hold a shard.
	Replication = 3
	// mostSeats is how many voters the control group of a large cluster has.
	mostSeats = 5
	// A node sends or receives at most movesPerNode replicas at once.
	movesPerNode = 2
	// maxOrders bounds one plan's work, and the size of its log entry.
	maxOrders = 64
	// GiveUpAfter is when a newcomer that is silent, or cut from one of its group's nodes, loses its place to another.
	GiveUpAfter = 30 * time.Second
)

// Facts are what a plan is made from.
type Facts struct {
	Map *wire.Map
	// Health tells whether a node is up, and for how long it has been silent if not, or zero.
	Health       func(wire.NodeID) (up bool, silent time.Duration)
	ReplaceAfter time.Duration
	Cuts         map[Link]time.Duration         // for how long two nodes that are up have had no answers from each other
	Aside        []wire.NodeID                  // are not up only because the leader's answers miss them, so they may still vote and lead
	Ailing       []wire.NodeID                  // are up, but slower than their peers or behind in some shard
	Behind       map[wire.NodeID][]wire.GroupID // the shards in which each has yet to catch up
	Stuck        []wire.NodeID                  // have gained nothing on those for ReplaceAfter
	Full         []wire.NodeID                  // have no room for a copy of a shard
	Evicted      []wire.NodeID                  // are about to be stopped by a raise of the store floor
	AwaitedZones map[string]bool                // are out, or have just returned
	Unsteady     bool                           // so nothing moves merely for balance
	NewLeader    bool                           // so a node that is not up may only have yet to find it, and no zone is crowded for want of one
	Loads        map[wire.GroupID]wire.ShardLoad
	Leaders      map[wire.GroupID]wire.NodeID // where known; else the preferred one counts as leading
	Planner      wire.NodeID                  // the control group's leader
	// Rested tells whether a shard's replicas, and its leader, may move merely for balance.
	Rested func(wire.GroupID) (replicas, leader bool)
	Seed   uint64 // differs from plan to plan, so that each looks at other nodes
}

// A Link is two nodes, in either order.
type Link struct{ low, high wire.NodeID }

// Between returns the link of two nodes.
func Between(a, b wire.NodeID) Link { return Link{min(a, b), max(a, b)} }

// Plan returns the moves to begin now.
func Plan(facts Facts) []wire.MoveOrder {
	p := survey(facts)
	for _, g := range p.groups {
		p.mend(g)
		p.leadFromWithinReach(g)
	}
	for _, g := range p.groups {
		p.replaceLaggard(g)
		p.spreadOverZones(g)
		p.leadFromZone(g)
	}
	if !p.Unsteady {
		p.balanceReplicas()
	}
	p.balanceLeaders()
	return p.orders
}

// A plan is the cluster as it will be once all moves are done.
type plan struct {
	Facts
	random *rand.Rand
	groups []*group // the control group first
	orders []wire.MoveOrder

	usable       team // the nodes that may take replicas, by id
	zones        int  // of those
	staying      team // the nodes that are not on their way out, up or not
	stayingZones int
}

type node struct {
	*wire.Member
	up, gone bool
	aside    bool
	ails     bool
	full     bool
	evicted  bool
	silent   time.Duration
	// While requests count, a node stands in if it leads a shard whose preferred leader abstains.
	standsIn, abstains bool

	shards   []*group
	peers    []peer
	replicas float64 // the weight of its shards
	leads    float64 // the heat of those that it is to lead
	moves    int     // in which it sends or receives
}

type peer struct {
	node   *node
	shards int // that the two share
}

type group struct {
	*wire.Shard
	held                     team  // by the map's last word
	active                   team  // those of them that take part
	voters                   team  // the preferred leader first
	standIn                  *node // or nil
	weight, heat             float64
	ordered                  bool // by this plan
	mayMove, mayChangeLeader bool
}

func survey(facts Facts) *plan {
	p := &plan{Facts: facts, random: rand.New(rand.NewPCG(facts.Seed, 0))}
	nodes := map[wire.NodeID]*node{}
	for i := range facts.Map.Members {
		n := &node{Member: &facts.Map.Members[i]}
		n.up, n.silent = facts.Health(n.ID)
		n.up, n.gone = n.up && !n.Lost, n.Lost || !n.up && n.silent > facts.ReplaceAfter
		n.aside = !n.up && !n.Lost && slices.Contains(facts.Aside, n.ID)
		n.evicted = slices.Contains(facts.Evicted, n.ID)
		n.ails, n.full = slices.Contains(facts.Ailing, n.ID), slices.Contains(facts.Full, n.ID)
		if nodes[n.ID] = n; n.stays() {
			p.staying = append(p.staying, n)
		}
		if n.usable() {
			p.usable = append(p.usable, n)
		}
	}
	p.zones, p.stayingZones = p.usable.zones(), p.staying.zones()

	teamOf := func(ids []wire.NodeID) team {
		t := make(team, len(ids))
		for i, id := range ids {
			t[i] = nodes[id]
		}
		return t
	}
	scale := newScale(facts)
	for shard := range facts.Map.Groups {
		g := &group{Shard: shard, held: teamOf(shard.Replicas), voters: teamOf(shard.Destined())}
		g.active = p.active(g.held)
		g.weight, g.heat = scale.weigh(g.Range, facts.Loads[g.ID])
		g.mayMove, g.mayChangeLeader = facts.Rested(g.ID)
		if leader := nodes[facts.Leaders[g.ID]]; scale.requests > fewRequests && g.ID != wire.ControlGroup && g.voters[1:].has(leader) {
			g.standIn, leader.standsIn, g.voters[0].abstains = leader, true, true
		}
		p.groups = append(p.groups, g)
		g.count(1)
		if g.Move != nil && g.hasMajority() {
			g.occupy()
		}
	}
	return p
}

func (n *node) stays() bool  { return !n.gone && !n.Draining }
func (n *node) usable() bool { return n.up && n.stays() && !n.evicted }
func (n *node) free() bool   { return n.moves < movesPerNode }

// count adds a shard to its voters' figures, or with -1 takes it away.
func (g *group) count(sign int) {
	if g.ID == wire.ControlGroup {
		return
	}
	cmp.Or(g.standIn, g.voters[0]).leads += float64(sign) * g.heat
	for _, n := range g.voters {
		if n.replicas += float64(sign) * g.weight; sign > 0 {
			n.shards = append(n.shards, g)
		} else {
			n.shards = slices.DeleteFunc(n.shards, func(other *group) bool { return other == g })
		}
		for _, other := range g.voters {
			if other != n {
				n.share(other, sign)
			}
		}
	}
}

func (n *node) peerAt(other *node) int {
	return slices.IndexFunc(n.peers, func(p peer) bool { return p.node == other })
}

func (n *node) share(other *node, shards int) {
	if i := n.peerAt(other); i < 0 {
		n.peers = append(n.peers, peer{other, shards})
	} else if n.peers[i].shards += shards; n.peers[i].shards == 0 {
		n.peers = slices.Delete(n.peers, i, i+1)
	}
}

// sender returns the node that most likely leads the group. Some must be up.
func (g *group) sender() *node {
	return g.held[slices.IndexFunc(g.held, func(n *node) bool { return n.up })]
}

// occupy counts the copies that a group's move needs, unless they cannot be made now.
func (g *group) occupy() {
	for _, n := range g.voters {
		if n.up && !g.held.has(n) {
			n.moves++
			g.sender().moves++
		}
	}
}

// active returns the holders that are up, and those aside that one of them reaches.
func (p *plan) active(held team) team {
	return slices.DeleteFunc(slices.Clone(held), func(n *node) bool {
		reaches := func(other *node) bool {
			_, cut := p.Cuts[Between(n.ID, other.ID)]
			return other.up && !cut
		}
		return !n.up && (!n.aside || !slices.ContainsFunc(held, reaches))
	})
}

func (g *group) hasMajority() bool { return len(g.active) >= wire.Majority(len(g.held)) }

// open reports whether the group can take an order from this plan.
func (p *plan) open(g *group) bool {
	return len(p.orders) < maxOrders && !g.ordered && g.Split == nil && !g.UnderRepair() && g.hasMajority()
}

// calm reports whether the group is open, and nothing is wrong or under way in it.
func (p *plan) calm(g *group) bool {
	return p.open(g) && g.Move == nil && !slices.ContainsFunc(g.voters, func(n *node) bool { return !n.usable() })
}

func (p *plan) order(g *group, voters team) {
	g.count(-1)
	g.voters, g.ordered = voters, true
	g.count(1)
	g.occupy()
	order := wire.MoveOrder{Group: g.ID, Changed: g.Changed}
	for _, n := range voters {
		order.Voters = append(order.Voters, n.ID)
	}
	p.orders = append(p.orders, order)
}
