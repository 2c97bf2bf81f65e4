package placement

import "slices"

// Nodes that share a shard are peers, and exchange heartbeats. Balancing gives a
// node up to usualPeers, which leaves room up to maxPeers for nodes that have
// fewer than minPeers, such as new ones, and for repairs.
const (
	minPeers   = 6
	usualPeers = 10
	maxPeers   = 14
)

// A team is the nodes that hold a group, or might.
type team []*node

func (t team) has(n *node) bool { return slices.Contains(t, n) }

// with returns a copy that has another node in one place.
func (t team) with(i int, n *node) team {
	next := slices.Clone(t)
	next[i] = n
	return next
}

// less returns those of its nodes that are not in another team.
func (t team) less(other team) team { return slices.DeleteFunc(slices.Clone(t), other.has) }

// inZone counts its nodes in a zone.
func (t team) inZone(zone string) (count int) {
	for _, n := range t {
		if n.Zone == zone {
			count++
		}
	}
	return count
}

// zones counts the zones of its nodes.
func (t team) zones() int {
	zones := map[string]bool{}
	for _, n := range t {
		zones[n.Zone] = true
	}
	return len(zones)
}

// crowding counts the pairs of its nodes that share a zone.
func (t team) crowding() (pairs int) {
	for i, n := range t {
		pairs += t[:i].inZone(n.Zone)
	}
	return pairs
}

// mostPeers returns the most peers that a node which gains some would have, if the
// team held a shard. It is zero if they are all peers already.
func (t team) mostPeers() (most int) {
	for _, n := range t {
		gained := 0
		for _, other := range t {
			if other != n && n.peerAt(other) < 0 {
				gained++
			}
		}
		if gained > 0 {
			most = max(most, len(n.peers)+gained)
		}
	}
	return most
}
