package control

import (
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// setLeaderZone refuses a zone without nodes, which is most likely misspelt and would do nothing.
func (m *Machine) setLeaderZone(zone string) wire.Reply {
	inZone := func(member wire.Member) bool { return member.Zone == zone && !member.Lost }
	if zone != "" && !slices.ContainsFunc(m.cluster.Members, inZone) {
		return refuse(invalid("no node is in the zone %.64q; lethe status lists the nodes' zones", zone))
	}
	if zone != m.cluster.LeaderZone {
		m.changeMap(func(next *wire.Map) { next.LeaderZone = zone })
	}
	return wire.Reply{}
}
