package placement

import (
	"cmp"
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// A move for balance must narrow the gap between its source and its target, by a
// margin. So each lowers the sum of the squared loads, and none is undone unless
// the loads change by twice the margin. These are shares of the mean load.
const (
	replicaMargin = 0.1
	leaderMargin  = 0.25
	// A node with more than this sheds even the shards that have just moved.
	overloaded = 2
)

// A scale weighs shards against the mean one. Figures count for little until they
// are large enough to matter to a node.
type scale struct{ bytes, requests, places float64 }

const fewBytes, fewRequests = 64 << 20, 1000

func newScale(facts Facts) scale {
	var bytes, requests uint64
	for i := range facts.Map.Shards {
		load := facts.Loads[facts.Map.Shards[i].ID]
		bytes, requests = bytes+load.Bytes, requests+load.Requests
	}
	count := float64(len(facts.Map.Shards))
	return scale{max(float64(bytes)/count, fewBytes), max(float64(requests)/count, fewRequests), (1 << 32) / count}
}

// weigh returns what a shard costs each replica, and what it costs its leader,
// which serves all its reads. Requests come and go, so they never have data copied.
// Those yet to come will spread over the places.
func (s scale) weigh(places wire.Range, load wire.ShardLoad) (weight, heat float64) {
	return 1 + 2*float64(load.Bytes)/s.bytes, (float64(places.Last-places.First)+1)/s.places + 3*float64(load.Requests)/s.requests
}

func (p *plan) mean(of func(*node) float64) (mean float64) {
	for _, n := range p.usable {
		mean += of(n) / float64(len(p.usable))
	}
	return mean
}

// balanceReplicas looks for work for the lightest nodes, and a few others in case
// those can take none. Its cost does not grow with the cluster.
func (p *plan) balanceReplicas() {
	mean := p.mean(func(n *node) float64 { return n.replicas })
	light := slices.Clone(p.usable)
	slices.SortStableFunc(light, func(a, b *node) int { return cmp.Compare(a.replicas, b.replicas) })
	heavy := slices.Clone(light)
	slices.Reverse(heavy)
	for _, target := range p.sample(light, 16) {
		if !target.free() {
			continue
		}
		// Only a node in its own zone may be able to give way to it.
		inZone := slices.DeleteFunc(slices.Clone(heavy), func(n *node) bool { return n.Zone != target.Zone })
		p.relieve(slices.Concat(p.sample(inZone, 3), p.sample(heavy, 3)), target, p.teamsOf(target, light), mean)
	}
}

// sample returns the first few nodes, and as many of the rest.
func (p *plan) sample(nodes []*node, few int) []*node {
	if len(nodes) <= 2*few {
		return nodes
	}
	some := slices.Clone(nodes[:few])
	for range few {
		some = append(some, nodes[few+p.random.IntN(len(nodes)-few)])
	}
	return some
}

func (n *node) peerLimit() int {
	if len(n.peers) < minPeers {
		return maxPeers
	}
	return usualPeers
}

// teamsOf returns the teams that a node is in, and a new one of the lightest nodes
// that have room for peers. A shard whose other replicas have no such room can
// reach the node only by moving to one of these.
func (p *plan) teamsOf(target *node, light []*node) (teams []team) {
	for _, g := range target.shards {
		if !slices.ContainsFunc(teams, func(t team) bool { return len(t.less(g.voters)) == 0 }) {
			teams = append(teams, g.voters)
		}
	}
	fresh := team{target}
	for _, n := range light {
		trial := slices.Concat(fresh, team{n})
		if !fresh.has(n) && trial.crowding() <= leastCrowding(len(trial), p.zones) && trial.mostPeers() <= target.peerLimit() {
			if fresh = trial; len(fresh) == Replication {
				return append(teams, fresh)
			}
		}
	}
	return teams
}

// relieve orders the move, of a shard from one of the sources to the target, that
// gains the most for each copy that it makes.
func (p *plan) relieve(sources []*node, target *node, teams []team, mean float64) {
	margin := replicaMargin * mean
	var best struct {
		group  *group
		voters team
		gain   float64
	}
	consider := func(g *group, voters team) {
		gain, peers := g.gain(voters, margin), voters.mostPeers()
		if peers > 0 {
			gain /= 2 // there is room for few
		}
		if gain > best.gain && peers <= target.peerLimit() && !slices.ContainsFunc(voters, func(n *node) bool { return p.cutFor(g, n) > 0 }) {
			best.group, best.voters, best.gain = g, voters, gain
		}
	}
	for _, source := range sources {
		for _, g := range source.shards {
			if source.replicas-target.replicas <= g.weight+margin || g.voters.has(target) || !p.calm(g) || !g.sender().free() {
				continue
			}
			if !g.mayMove && source.replicas < overloaded*mean {
				continue
			}
			consider(g, g.voters.with(slices.Index(g.voters, source), target))
			for _, t := range teams {
				consider(g, t)
			}
		}
	}
	if g := best.group; g != nil {
		voters := slices.Clone(g.voters)
		for _, n := range best.voters.less(g.voters) {
			voters[slices.IndexFunc(voters, func(old *node) bool { return !best.voters.has(old) })] = n
		}
		p.order(g, voters)
	}
}

// gain returns how much a move would even out the loads, for each copy that it
// makes. It is not positive if the move is ruled out.
func (g *group) gain(voters team, margin float64) float64 {
	if len(voters) != len(g.voters) || voters.crowding() > g.voters.crowding() {
		return 0
	}
	var gap, copies float64
	for i, n := range voters {
		if gap += g.voters[i].replicas - n.replicas; !g.voters.has(n) {
			if copies++; !n.usable() || !n.free() || n.ails || !g.fitsOn(n) {
				return 0
			}
		}
	}
	if gap <= copies*(g.weight+margin) {
		return 0
	}
	return g.weight * (gap/copies - g.weight) / copies
}

// balanceLeaders changes preferred leaders, once for each node at most. That
// copies nothing, but holds the shard's erases up for a moment. A node that
// stands in for another passes on some of its own shards, also while all else waits.
func (p *plan) balanceLeaders() {
	margin := leaderMargin * p.mean(func(n *node) float64 { return n.leads })
	for _, from := range p.usable {
		if p.Unsteady && !from.standsIn {
			continue
		}
		var best *group
		var to int
		var bestGain float64
		for _, g := range from.shards {
			for i, n := range g.voters {
				spare := from.leads - n.leads - g.heat
				own := g.voters[0] == from && g.standIn == nil
				leavesZone := p.nearCallers(from) && !p.nearCallers(n)
				if own && !leavesZone && spare > margin && spare*g.heat > bestGain && g.mayChangeLeader && !n.ails && !n.abstains && p.calm(g) {
					best, to, bestGain = g, i, spare*g.heat
				}
			}
		}
		if best != nil {
			p.order(best, best.voters.with(0, best.voters[to]).with(to, from))
		}
	}
}
