package node

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/wire"
)

// A node's shards share one store, so no two of its replicas may hold the same
// place, however far either lags behind a split. A replica's range only shrinks,
// and the batch that shrinks it hands the rest to a child or deletes it. An empty
// replica gets a range in two ways, and both are guarded here: from a snapshot,
// or from the first entries of its log.

// Claim returns the places that the replica holds, or that its log may yet fill.
func (s *shardGroup) Claim() (wire.Range, bool) {
	switch in := s.snapshots.incoming; {
	case in != nil && in.accepted:
		return in.places, true
	case s.state.Founded():
		return s.state.Range(), true
	case s.replica.Log().Last().Index > 0:
		return s.node.view.Load().Map.FoundingRange(s.id)
	}
	return wire.Range{}, false
}

// claimed reports whether a replica of another shard claims any of the places.
func (n *Node) claimed(places wire.Range, except wire.GroupID) bool {
	return slices.ContainsFunc(n.groups, func(g *group) bool {
		s, ok := g.machine.(*shardGroup)
		if !ok || s.id == except {
			return false
		}
		claim, ok := s.Claim()
		return ok && claim.Overlaps(places)
	})
}

// label tells the receiver of a snapshot, taken now, what it will hold.
func (g *group) label() wire.Label {
	label := wire.Label{At: g.replica.Log().Position(g.replica.Log().Applied())}
	if s, ok := g.machine.(*shardGroup); ok {
		label.Range, _ = s.Claim()
		if splitChild := s.state.SplitChild(); splitChild != nil {
			label.Split = splitChild.Entry()
		}
	}
	return label
}

// postpones reports whether a snapshot must wait. Raft's message comes only with a whole one.
//
// A replica whose log holds a split applies it rather than skip it by a snapshot,
// which would delete the child's rows. It may be one of the majority that
// committed the split, and so of the only majority that is sure to have them.
func (g *group) postpones(label wire.Label, message []byte, now time.Duration) bool {
	if g.id == wire.ControlGroup {
		return false
	}
	if m := (&raftpb.Message{}); message != nil && proto.Unmarshal(message, m) == nil && g.replica.MustApply(label.Split, m, now) {
		return true
	}
	// The entries that Raft has handed over come first, and the loop would have to apply them itself.
	return message != nil && g.machine.(*shardGroup).applier.AtWork() || g.node.claimed(label.Range, g.id)
}

// wouldReplay picks the append that would start an empty replica on a range that
// its shard no longer has. The leader will send a snapshot instead, since it
// drops its log's first entry after a split.
func (g *group) wouldReplay(m *raftpb.Message) bool {
	if g.id == wire.ControlGroup || m.GetType() != raftpb.MsgApp || m.GetIndex() > 0 || g.replica.Log().Last().Index > 0 {
		return false
	}
	shards := g.node.view.Load().Map
	founding, ok := shards.FoundingRange(g.id)
	return ok && founding != shards.ShardAt(founding.First).Range
}

// awaitsBirth reports whether a shard's rows lie here in an ancestor that has yet
// to apply the split. An empty replica would have them all sent again.
func (n *Node) awaitsBirth(info *wire.Shard) bool {
	return info.Parent != 0 && n.claimed(wire.Range{First: info.Range.First, Last: info.Range.First}, info.ID)
}

// votersOfUnborn returns those of each shard in which this node can vote only once the replica has passed a split.
func (g *group) votersOfUnborn() (voters [][]wire.NodeID) {
	if g.id == wire.ControlGroup || g.listed == nil {
		return nil
	}
	claim, claims := g.machine.(*shardGroup).Claim()
	if !claims || claim == g.listed.Range {
		return nil
	}
	for _, other := range g.node.view.Load().Map.Shards {
		if other.ID != g.id && claim.Overlaps(other.Range) && slices.Contains(other.Replicas, g.node.cfg.ID) {
			voters = append(voters, other.Replicas)
		}
	}
	return voters
}

// followRanges opens the replicas that waited for another to give up their places.
func (n *Node) followRanges() {
	if view := n.view.Load(); view != nil && n.err == nil {
		n.stop(n.openReplicas(view))
		n.meetPeers()
	}
}
