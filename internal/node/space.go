package node

import (
	"iter"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node/health"
	"github.com/lanternway/lethe/internal/node/read"
	"github.com/lanternway/lethe/internal/node/space"
	"github.com/lanternway/lethe/internal/node/write"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// This file joins package space to the node.

func newSpaceGuard(n *Node) *space.Guard {
	cfg := space.Config{ID: n.cfg.ID, Loop: n.loop, Disk: n.keys, Store: n.store, Logger: n.cfg.Logger, SilentAfter: health.SilentAfter}
	return space.NewGuard(cfg, spaceNode{n}, n.startedAt)
}

// spaceNode is a space.Node.
type spaceNode struct{ n *Node }

func (s spaceNode) HeardAt(id wire.NodeID) time.Duration { return s.n.peer(id).heardAt }
func (s spaceNode) IsBehind(id wire.NodeID) bool         { return s.n.health.Peer(id).IsBehind() }
func (s spaceNode) BytesInHand() int64                   { return s.n.admission.memory.Held() }
func (s spaceNode) Stop(err error)                       { s.n.stop(err) }

func (s spaceNode) Replicas() iter.Seq[*space.Replica] {
	return partsOf(s.n.groups, func(g *group) *space.Replica { return g.space })
}

func (s spaceNode) MovesRows() bool { return slices.ContainsFunc(s.n.sleep.awake, (*group).movesRows) }

// NoteOverBudget cancels the node's backup and slow reads once rewrites have long had no room.
// Their snapshots keep the garbage, and a record may expire while its touch waits.
func (s spaceNode) NoteOverBudget(lasted time.Duration) {
	s.n.reads.NeedsRoom.Store(lasted >= read.RoomPatience)
}

func (g *group) movesRows() bool {
	s, ok := g.machine.(*shardGroup)
	return ok && s.state.MovesRows()
}

// tellSpare answers a heartbeat.
func (n *Node) tellSpare(to wire.NodeID) {
	if !n.space.Ample() {
		n.send(to, wire.SpareTopic, 0, n.space.Report())
	}
}

// spaceGroup is a space.Group.
type spaceGroup struct{ g *group }

func (s spaceGroup) Roster() *wire.Roster                    { return &s.g.replica.Roster }
func (s spaceGroup) VotersOfUnborn() [][]wire.NodeID         { return s.g.votersOfUnborn() }
func (s spaceGroup) Overdue(now time.Duration) time.Duration { return s.g.replica.Overdue(now) }

// Space implements upkeep.Shard.
func (g *group) Space() *space.Replica { return g.space }

// giveWayIfFull comes after the replica has been told the node's health.
func (g *group) giveWayIfFull(now time.Duration) {
	if g.space.GivesWay(now) {
		g.replica.Health = max(g.replica.Health, replica.Overworked)
	}
}

// findsRoomFor counts an append's entries, or declines it. That goes even for an empty one,
// whose answer would have the leader send its entries again and again.
func (g *group) findsRoomFor(m *raftpb.Message) bool {
	if g.space.SitsOut() {
		return m.GetType() != raftpb.MsgApp
	}
	for _, entry := range m.GetEntries() {
		g.node.space.NoteTaken(len(entry.GetData()), 0, g.node.turnAt)
	}
	return true
}

func (s *shardGroup) checkSpace(w *write.Write, now time.Duration) *memory.Error {
	return s.space.Check(space.Write{
		Puts:      slices.ContainsFunc(w.Ops, func(op wire.Op) bool { return op.Kind == wire.Put }),
		Uncarried: w.Uncarried,
		OnlyGrows: func() (grows bool) {
			s.readRows(w.Place, func(rows packed.Reader) { grows = s.state.OnlyGrows(rows, &w.Request.Request) })
			return grows
		},
	}, now)
}
