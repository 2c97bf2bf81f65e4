package session

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A detour takes a call to the child of a split that the map does not show yet.
// The child is on its parent's nodes, since neither moves until the map has it.
type detour struct {
	place memory.Hash
	from  wire.GroupID // the shard that the map has for the place
	to    *group
}

// around returns the group to ask in place of the map's.
func (d *detour) around(shard *group, place memory.Hash) *group {
	if d != nil && d.from == shard.id && d.place == place {
		return d.to
	}
	return shard
}

// followSplit sends the call on at once, and has the map fetched at leisure.
func (j *dataJob) followSplit(c *Call, f flight, splitChild wire.GroupID) {
	d := &detour{place: c.place, from: f.group.id, to: &group{id: splitChild, nodes: f.group.nodes, addresses: f.group.addresses}}
	if j.detour != nil && j.detour.to == f.group {
		d.from = j.detour.from
	}
	d.to.answeredBy(f.address)
	j.detour, c.tried, c.next = d, c.tried[:0], c.now
	c.session.suspectMap(unreachableMapGap)
}
