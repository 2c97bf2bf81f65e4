package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// A conversion writes a shard's rows anew, and the old ones leave the disk only with later
// compactions. So while it lasts, each replica tells its peers whether it has room for a
// second copy of the shard, and the leader goes on only while all have.
const (
	roomEvery = time.Second
	// A replica that is silent for this long holds nothing up, as with any other entry.
	roomLasts = 5 * roomEvery
)

// A conversion is what a replica knows of the room for one.
type conversion struct {
	began     time.Duration // when it saw that one was under way
	measureAt time.Duration
	measuring bool
	rooms     map[wire.NodeID]room
}

type room struct {
	enough  bool
	heardAt time.Duration
}

func (n *Node) measureRoom(now time.Duration) {
	for _, g := range n.groups {
		s, ok := g.machine.(*shardGroup)
		if c := &g.conversion; ok && s.state.Converting() && !c.measuring && now >= c.measureAt {
			if c.measuring, c.measureAt = true, now+roomEvery; c.began == 0 {
				c.began = now
			}
			places := s.state.Range()
			n.host.Go(func() {
				needed, free := n.store.Size(places), n.store.Spare()
				n.loop.Post(func(now time.Duration) { g.tellRoom(needed, free, now) })
			})
		}
	}
}

func (g *group) tellRoom(needed, free uint64, now time.Duration) {
	n, said := g.node, &wire.Room{Enough: free > needed}
	if before, known := g.conversion.rooms[n.cfg.ID]; !said.Enough && (!known || before.enough) {
		n.cfg.Logger.Warn("a shard's conversion waits for free space on this node's disk; make room",
			"shard", g.id, "needed_bytes", needed, "free_bytes", free)
	}
	g.conversion.measuring = false
	g.noteRoom(n.cfg.ID, said, now)
	for _, id := range g.replica.Peers() {
		g.Send(id, wire.RoomTopic, said)
	}
}

func (g *group) noteRoom(of wire.NodeID, said *wire.Room, now time.Duration) {
	if g.conversion.rooms == nil {
		g.conversion.rooms = map[wire.NodeID]room{}
	}
	g.conversion.rooms[of] = room{said.Enough, now}
}

func (s *shardGroup) mayConvert(now time.Duration) bool {
	c := &s.conversion
	return s.state.Converting() && c.rooms[s.node.cfg.ID].enough && !slices.ContainsFunc(s.replica.Voters, func(id wire.NodeID) bool {
		return !c.rooms[id].enough && now-max(c.rooms[id].heardAt, c.began) < roomLasts
	})
}
