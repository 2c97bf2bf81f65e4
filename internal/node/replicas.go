package node

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// A node has a replica of each group that the map lists it for, and of each whose
// roster has it. It deletes one only when neither does.

// openReplicas opens the replicas that a view puts here, and tells each what it says.
func (n *Node) openReplicas(view *wire.View) error {
	for info := range view.Map.Groups {
		if n.group(info.ID) == nil && info.Holds(n.cfg.ID) && !n.awaitsBirth(info) {
			n.cfg.Logger.Info("making a replica", "group", info.ID, "map", view.Map.Version)
			if err := n.openEmpty(info.ID, info.Roster(), info.Range.First); err != nil {
				return err
			}
		}
		if g := n.group(info.ID); g != nil {
			g.listed = info
			g.replica.Destined = info.Destined()
			g.prefer(n.host.Elapsed())
			if err := g.replica.Adopt(info.Roster()); err != nil {
				return err
			}
		}
	}
	return n.openChildren()
}

// openStored opens the replicas on the disk, even those that the map has yet to
// show or that are due to be deleted.
func (n *Node) openStored() error {
	var stored []wire.GroupID
	err := n.read(func(r kv.Reader) error {
		stored = raftlog.Groups(r)
		return nil
	})
	for i := 0; i < len(stored) && err == nil; i++ {
		err = n.openGroup(stored[i], wire.Roster{})
	}
	return err
}

func (n *Node) openGroup(id wire.GroupID, roster wire.Roster) error {
	if id == wire.ControlGroup {
		return n.openControl(roster)
	}
	return n.openShard(id, roster, n.syncer.DiskCurrent)
}

// answerForAbsent answers a returning replica of a group that has none here. The
// map's roster tells one that remembers this node how the group has gone on.
func (n *Node) answerForAbsent(to wire.NodeID, id wire.GroupID, ask *wire.Ask) {
	if view := n.view.Load(); view != nil {
		if info := view.Map.Group(id); info != nil {
			n.send(to, wire.AnswerTopic, id, &wire.Answer{Round: ask.Round, Roster: info.Roster()})
		}
	}
}

// movesEnded returns the moves that this node's groups have finished and the map has not.
func (n *Node) movesEnded() (ended []wire.MoveEnd) {
	for _, g := range n.sleep.awake {
		if move := g.move(); move != nil && g.replica.Version == wire.After(move.ID) && !g.catchesUp() {
			ended = append(ended, wire.MoveEnd{Group: g.id, Move: move.ID})
		}
	}
	slices.SortFunc(ended, func(a, b wire.MoveEnd) int { return cmp.Compare(a.Group, b.Group) })
	return ended
}

func (g *group) move() *wire.Relocation {
	if g.listed == nil {
		return nil
	}
	return g.listed.Move
}

// dropReplicas deletes one replica that has moved away, if there is one.
func (n *Node) dropReplicas(now time.Duration) {
	if i := slices.IndexFunc(n.sleep.awake, (*group).movedAway); i >= 0 && n.err == nil {
		n.stop(n.sleep.awake[i].destroy(now))
		n.followRanges()
	}
}

func (g *group) movedAway() bool {
	self, in := g.node.cfg.ID, g.snapshots.incoming
	if g.listed == nil || g.listed.Holds(self) || in != nil && in.whole {
		return false
	}
	return g.replica.Version < wire.After(g.listed.Moved) || !g.replica.Has(self)
}

func (g *group) destroy(now time.Duration) error {
	n := g.node
	n.cfg.Logger.Info("deleting a replica that has moved away", "group", g.id)
	if err := g.giveUpPlaces(); err != nil {
		return err
	}
	g.stopSending()
	n.transfers.receiver.Overtake(g.id, math.MaxUint64)
	g.dropIncoming()
	g.replica.Close()
	g.destroyed = true
	g.advance(now) // answers those who wait

	n.removeGroup(g)
	if g.id == wire.ControlGroup {
		n.control = nil
	}
	shards := maps.Clone(*n.shards.Load())
	delete(shards, g.id)
	n.shards.Store(&shards)
	n.meetPeers()

	b := n.store.Batch()
	if err := g.deleteState(b); err != nil {
		return discard(b, err)
	}
	g.replica.Log().Delete(b)
	n.syncer.AfterSync(true, nil)
	return cmp.Or(g.machine.clear(b), n.read(g.machine.load))
}
