package node

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// preventReplay has the leader of a shard that has split send snapshots to empty
// replicas; see wouldReplay. It cannot wait until it is ready, which may need them.
func (g *group) preventReplay() {
	if s, ok := g.machine.(*shardGroup); ok && g.replica.Leading() && s.state.SplitChild() != nil {
		g.node.stop(g.replica.Log().DropFirst())
	}
}

// followSplit logs the split that the map orders, if the shard has yet to.
func (s *shardGroup) followSplit(now time.Duration) {
	if s.ordering || !s.replica.Settled() || !s.state.Founded() {
		return
	}
	info := s.listed
	if info == nil || info.Split == nil || info.Split.At > s.state.Range().Last || s.replica.Version != info.Roster().Version {
		return
	}
	order := wire.Splitting{Split: *info.Split, Roster: info.Roster(), Leader: s.node.cfg.ID, Term: s.replica.Term()}
	s.chore(wire.JSONEntry(wire.SplitEntry, order), now, &s.ordering, func(result *applied) {
		if result != nil && result.Child != nil {
			s.node.loop.At(now, func(now time.Duration) { s.takeChild(order.Child, now) })
		}
	})
}

var errUnsettled = memory.Errorf(memory.Unavailable, "the shard is splitting, or its leader is new")

// mayBeGivingAway reports whether the log may hold a split, not yet applied, that
// takes the place away.
func (s *shardGroup) mayBeGivingAway(place memory.Hash) bool {
	info := s.listed
	return !s.replica.Ready() || s.ordering && info != nil && info.Split != nil && place.Point() >= info.Split.At
}

// takeChild campaigns in the child once it can win. Followers learn of a commit
// from the next entry, so when that is committed a majority have borne the child.
func (s *shardGroup) takeChild(id wire.GroupID, now time.Duration) {
	s.chore(&wire.Entry{Kind: wire.TimeEntry}, now, &s.ordering, func(result *applied) {
		if child := s.node.group(id); child != nil && result != nil {
			child.replica.CampaignNow(s.node.host.Elapsed())
			child.touch()
		}
	})
	s.replica.Hurry()
}

// divide commits the batch of a split. The child starts here with the rows that
// lie here, unless it has no use for them; then they are deleted.
func (s *shardGroup) divide(b packed.Batch, parent, child *shard.State) error {
	n, splitChild := s.node, parent.SplitChild()
	// A replica of the child that is open already is empty, and waits for a snapshot.
	born := n.group(splitChild.Child) == nil && n.wants(splitChild)
	if born {
		s.replica.Bear(b, splitChild.Child, splitChild.Roster, splitChild.Entry())
	} else {
		deleteAll(b, b, child.Spans(b)...)
	}
	if !born && s.replica.NewTo(splitChild.Entry().Index) {
		if err := n.noteUnserved(child.Range()); err != nil {
			return discard(b, err)
		}
	}
	s.upkeep.Divided()
	if err := s.adopt(parent, b.Commit); err != nil {
		return err
	}
	n.cfg.Logger.Info("split", "group", s.id, "child", splitChild.Child, "at", splitChild.At, "born_here", born)
	if born {
		// Its header is as new as this batch, whatever the rest of the disk is.
		if err := n.openShard(splitChild.Child, splitChild.Roster, true); err != nil {
			return err
		}
		newborn := (*n.shards.Load())[splitChild.Child]
		newborn.upkeep.Inherit(s.upkeep)
		if newborn.replica.Inherit(splitChild.Leader, n.host.Elapsed()); s.ledTerm == splitChild.Term {
			s.reads.Horizon.Divide(s.ledTerm, newborn.reads.Horizon)
		}
	}
	n.followRanges()
	return nil
}

// wants reports whether the child of a split belongs on this node.
func (n *Node) wants(splitChild *shard.SplitChild) bool {
	info := n.view.Load().Map.ShardAt(splitChild.At)
	return splitChild.Roster.Votes(n.cfg.ID) && (info.ID != splitChild.Child || info.Holds(n.cfg.ID))
}

// unmappedChild returns the child of the shard's latest split, if the map lacks it
// and it belongs on this node but is not open.
func (s *shardGroup) unmappedChild() *shard.SplitChild {
	n, splitChild := s.node, s.state.SplitChild()
	if splitChild == nil || n.group(splitChild.Child) != nil || !n.wants(splitChild) || n.view.Load().Map.ShardAt(splitChild.At).ID == splitChild.Child {
		return nil
	}
	return splitChild
}

// openChildren opens, empty, the children that this node has missed by a snapshot and
// that the map lacks. A child may need this vote before it can report.
func (n *Node) openChildren() error {
	for _, g := range slices.Clone(n.groups) {
		if s, ok := g.machine.(*shardGroup); ok && s.unmappedChild() != nil {
			splitChild := s.state.SplitChild()
			if err := n.openEmpty(splitChild.Child, splitChild.Roster, splitChild.At); err != nil {
				return err
			}
		}
	}
	return nil
}
