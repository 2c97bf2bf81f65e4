package node

import (
	"slices"

	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// A node that misses a split, by a snapshot or because the parent has moved away, later
// opens the child empty. An empty replica rejoins, which waits for every other voter. But
// if the node cannot have served that child, it has no vote to forget. So a replica that
// gives up places first notes that no shard which splits from them was ever served here.
// That stays true for as long as the disk is current.

// unserved returns the places whose splits, from the next entry on, are new to this node.
func (g *group) unserved() (wire.Range, bool) {
	s, ok := g.machine.(*shardGroup)
	switch {
	case ok && s.state.Founded():
		return s.state.Range(), g.replica.ForgotNoChild()
	case ok && g.replica.NewTo(1): // not ForgotNoChild, which also holds while a snapshot is unpacked
		return g.node.knownMap().FoundingRange(g.id)
	}
	return wire.Range{}, false
}

// giveUpPlaces comes before the replica's state is deleted.
func (g *group) giveUpPlaces() error {
	if places, ok := g.unserved(); ok {
		return g.node.noteUnserved(places)
	}
	return nil
}

func (n *Node) noteUnserved(places wire.Range) error {
	if slices.ContainsFunc(n.identity.Unserved, func(r wire.Range) bool { return r.First <= places.First && places.Last <= r.Last }) {
		return nil
	}
	n.identity.Unserved = append(n.identity.Unserved, places)
	return n.saveIdentity()
}

// forgetUnserved is for a disk that may be old.
func (n *Node) forgetUnserved() error {
	n.identity.Unserved = nil
	return n.saveIdentity()
}

// neverServed reports whether the shard that begins at a place, and that has no log here, never had one.
func (n *Node) neverServed(first uint32) bool {
	splitsFrom := func(r wire.Range) bool { _, _, ok := r.Cut(first); return ok }
	return slices.ContainsFunc(n.identity.Unserved, splitsFrom) || slices.ContainsFunc(n.groups, func(g *group) bool {
		places, ok := g.unserved()
		return ok && splitsFrom(places)
	})
}

// openEmpty makes a replica of a group that has no log here. A shard begins at the place first.
func (n *Node) openEmpty(id wire.GroupID, roster wire.Roster, first uint32) error {
	if id == wire.ControlGroup || !roster.Votes(n.cfg.ID) || !n.neverServed(first) {
		return n.openGroup(id, roster)
	}
	b := n.store.Batch()
	raftlog.Create(b, id, raftlog.Header{Vouched: true, Roster: roster}, wire.LogPosition{})
	if err := b.Commit(); err != nil {
		return err
	}
	return n.openShard(id, roster, true)
}
