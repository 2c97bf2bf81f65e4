package session

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/wire"
)

// routes is a shard map made ready for use. Only the hints in it ever change.
type routes struct {
	*wire.Map
	cluster   uint64 // Map.Cluster, worked out once
	history   *rekey.History
	seeds     []string
	renamedAt time.Duration // when the session heard of the latest rename of owners

	shards  []atomic.Pointer[group] // in the order of Map.Shards, each from its first use
	control *group
	anyNode *group // the seeds and the members
}

// A group is nodes of which one can answer, with a hint as to which.
type group struct {
	id        wire.GroupID
	nodes     []wire.NodeID // empty where nodes are known only by address
	addresses []string
	sidelined []string     // of those; they are likely to be silent
	leader    atomic.Int32 // an index
	pulse     *pulse       // nil unless it is a group of the map
}

// newRoutes keeps the hints of the old routes. It searches for any node in a random
// order, so that a fleet does not all ask the first, and because addresses that sort
// together are often in one zone, and fail together.
func newRoutes(m *wire.Map, history *rekey.History, seeds []string, old *routes, random uint64) *routes {
	r := &routes{Map: m, cluster: m.Cluster(), history: history, seeds: seeds, control: newGroup(m, wire.ControlGroup, m.ControlGroup().Holders())}
	r.shards = make([]atomic.Pointer[group], len(m.Shards))

	addresses := slices.Clone(seeds)
	var sidelined []string
	for _, member := range m.Members {
		if !member.Lost {
			addresses = append(addresses, member.Address)
		}
		if member.Sidelined != 0 {
			sidelined = append(sidelined, member.Address)
		}
	}
	slices.Sort(addresses)
	addresses = slices.Compact(addresses)
	rand.New(rand.NewPCG(random, 0)).Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	r.anyNode = &group{addresses: addresses, sidelined: sidelined}
	r.anyNode.passSidelined()

	if old != nil && old.Version > 0 {
		r.renamedAt = old.renamedAt
		r.control.follow(old.control)
		r.inherit(old)
	}
	return r
}

// inherit keeps the groups that are unchanged, and passes the others' hints to the shards that now have their ranges.
func (r *routes) inherit(old *routes) {
	sameMembers := slices.Equal(r.Members, old.Members)
	for i := range r.Shards {
		now, was := &r.Shards[i], old.IndexAt(r.Shards[i].Range.First)
		switch used := old.shards[was].Load(); {
		case used == nil:
		case sameMembers && used.id == now.ID && slices.Equal(now.Holders(), used.nodes):
			r.shards[i].Store(used)
		default:
			r.shard(i).follow(used)
		}
	}
}

func (r *routes) shard(i int) *group {
	if r.shards[i].Load() == nil {
		r.shards[i].CompareAndSwap(nil, newGroup(r.Map, r.Shards[i].ID, r.Shards[i].Holders()))
	}
	return r.shards[i].Load()
}

func newGroup(m *wire.Map, id wire.GroupID, nodes []wire.NodeID) *group {
	g := &group{id: id, pulse: new(pulse)}
	for _, node := range nodes {
		if member := m.Member(node); member != nil && !member.Lost {
			g.nodes, g.addresses = append(g.nodes, node), append(g.addresses, member.Address)
			if member.Sidelined != 0 {
				g.sidelined = append(g.sidelined, member.Address)
			}
		}
	}
	g.passSidelined()
	return g
}

func (r *routes) placeOf(owner string) memory.Hash { return r.Placer().Owner(r.history.Root(owner)) }

func (r *routes) shardOf(place memory.Hash) *group { return r.shard(r.IndexAt(place.Point())) }

// first returns the first usable address, starting from the likely leader. Others that are sidelined come last.
func (g *group) first(usable func(address string) bool) (last string, ok bool) {
	leader := int(g.leader.Load())
	for i := range g.addresses {
		switch address := g.addresses[(leader+i)%len(g.addresses)]; {
		case !usable(address):
		case i == 0 || !slices.Contains(g.sidelined, address):
			return address, true
		case !ok:
			last, ok = address, true
		}
	}
	return last, ok
}

// passSidelined moves the hint on from such a node. If that one leads after all, the next will say so.
func (g *group) passSidelined() {
	if len(g.sidelined) == 0 {
		return
	}
	if address, ok := g.first(func(address string) bool { return !slices.Contains(g.sidelined, address) }); ok {
		g.answeredBy(address)
	}
}

func (g *group) hint(leader wire.NodeID) { g.point(slices.Index(g.nodes, leader)) }

func (g *group) answeredBy(address string) { g.point(slices.Index(g.addresses, address)) }

func (g *group) follow(old *group) {
	if g.id == old.id {
		g.pulse = old.pulse
	}
	if len(old.nodes) > 0 {
		g.hint(old.nodes[old.leader.Load()])
		g.passSidelined()
	}
}

func (g *group) point(i int) {
	if i >= 0 && int32(i) != g.leader.Load() {
		g.leader.Store(int32(i))
	}
}
