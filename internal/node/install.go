package node

import (
	"bytes"
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A snapshot may be far larger than memory, so it is installed in three steps:
//
//  1. Its chunks are staged in the store as they arrive.
//  2. Once all are there and Raft accepts it, one batch deletes the old state,
//     restarts the log and marks the chunks as the group's state.
//  3. The chunks are unpacked, one for each turn of the loop. After a crash that
//     is finished before the group opens.
//
// Nothing reads the state in between, so rows, erases and evidence are never seen apart.

// A node takes only this many long snapshots at once, to leave room for its own work.
const maxIncoming = 2

type incoming struct {
	transfer uint64
	places   wire.Range
	next     uint64
	bytes    uint64 // staged
	heardAt  time.Duration
	whole    bool // it is with Raft, or being unpacked
	accepted bool
}

func (g *group) takeChunk(from wire.NodeID, chunk *wire.Chunk, now time.Duration) {
	if chunk.Index <= g.replica.Log().Applied() {
		// It is late, and may hold what this node has purged since. Raft would not want it.
		g.Send(from, wire.ChunkAckTopic, &wire.Chunk{Transfer: chunk.Transfer, Seq: chunk.Seq})
		return
	}
	in := g.snapshots.incoming
	if (in == nil || !in.whole) && (g.postpones(chunk, now) || !g.hasSpaceFor(chunk)) {
		return
	}
	if in == nil || in.transfer != chunk.Transfer {
		if chunk.Seq != 1 || in != nil && in.whole || chunk.Message == nil && g.othersIncoming() >= maxIncoming {
			return
		}
		g.dropIncoming()
		in = &incoming{transfer: chunk.Transfer, places: chunk.Range, next: 1}
		g.snapshots.incoming = in
	}
	if in.heardAt = now; chunk.Seq == in.next && !in.whole {
		in.next, in.bytes = in.next+1, in.bytes+uint64(len(chunk.Pairs))
		g.node.stop(g.node.save(layout.StagedChunk(g.id, chunk.Seq), chunk.Pairs))
		if chunk.Message != nil && g.node.err == nil {
			g.offerSnapshot(in, chunk.Message, now)
		}
	}
	if chunk.Seq < in.next {
		g.Send(from, wire.ChunkAckTopic, &wire.Chunk{Transfer: chunk.Transfer, Seq: chunk.Seq})
	}
}

// hasSpaceFor reports whether the disk can take a chunk, and then unpack all that is staged.
// A replica that has rows learns only by the snapshot which of them to free, so it need spare nothing.
func (g *group) hasSpaceFor(chunk *wire.Chunk) bool {
	s, isShard := g.machine.(*shardGroup)
	if !isShard {
		return true
	}
	needed, sp := uint64(len(chunk.Pairs)), &g.node.space
	for _, other := range g.node.groups {
		if in := other.snapshots.incoming; in != nil && (other != g || in.transfer == chunk.Transfer) {
			needed += in.bytes
		}
	}
	return needed < sp.spare || s.state.Founded() && needed < sp.free/2
}

// offerSnapshot gives Raft the message that the chunks belong to. If Raft wants
// it, the group's next advance calls Install.
func (g *group) offerSnapshot(in *incoming, message []byte, now time.Duration) {
	in.whole = true
	if m := (&raftpb.Message{}); proto.Unmarshal(message, m) == nil {
		g.node.stop(g.replica.StepSnapshot(m, now))
	}
	if g.node.stop(g.replica.Advance(now)); !in.accepted {
		g.dropIncoming()
	}
}

func (g *group) othersIncoming() (count int) {
	for _, other := range g.node.groups {
		if other != g && other.snapshots.incoming != nil {
			count++
		}
	}
	return count
}

func (g *group) dropIncoming() {
	if g.snapshots.incoming != nil {
		g.snapshots.incoming = nil
		g.node.stop(g.node.dropStaged(g.id))
	}
}

func (n *Node) dropStaged(id wire.GroupID) error {
	b := n.store.Batch()
	return cmp.Or(n.read(func(r kv.Reader) error {
		deleteAll(b, r, layout.StagedChunks(id))
		return nil
	}), b.Commit())
}

// deleteAll spares the store range deletions, which slow its reads for a while,
// for spans that are short. But a shard with long lifetimes has tens of thousands
// of those, so it also bounds what it reads on the loop.
func deleteAll(b packed.Batch, r kv.Reader, spans ...kv.Span) {
	const few, mostReads = 64, 4096
	reads := 0
	deleteKeys := func(span kv.Span) (all bool) {
		reads++
		count := 0
		for key := range r.Scan(span) {
			if count, reads = count+1, reads+1; count > few {
				return false
			}
			b.Delete(key)
		}
		return true
	}
	for _, span := range spans {
		if places, ofRows := layout.RangeOfRows(span); ofRows {
			b.DropRows(places)
		} else if reads >= mostReads || !deleteKeys(span) {
			b.DeleteSpan(span)
		}
	}
}

func (g *group) deleteState(b packed.Batch) error {
	return g.node.read(func(r kv.Reader) error {
		deleteAll(b, r, g.machine.spans(r)...)
		return nil
	})
}

// Install implements replica.Env.
func (g *group) Install(mark func(kv.Batch), done func()) error {
	n := g.node
	g.snapshots.incoming.accepted = true
	n.installs++
	n.cfg.Logger.Info("installing a snapshot", "group", g.id, "chunks", g.snapshots.incoming.next-1)
	if err := g.giveUpPlaces(); err != nil {
		return err
	}
	b := n.store.Batch()
	if err := g.deleteState(b); err != nil {
		return discard(b, err)
	}
	b.Set(layout.SnapshotAccepted(g.id), nil)
	mark(b)

	paced, left := g.replica.Joining(n.cfg.ID), layout.StagedChunks(g.id)
	var unpack func(time.Duration)
	unpack = func(time.Duration) {
		finished, err := n.unpackChunk(g.id, &left)
		if n.stop(err); err == nil && !finished {
			n.copyStep(paced, unpack)
		} else if err == nil {
			g.snapshots.incoming, g.snapshots.installed = nil, g.snapshots.installed+1
			n.stop(n.read(g.machine.load))
			done()
			n.followRanges()
		}
	}
	n.post(unpack)
	return g.machine.clear(b)
}

// unpackChunk moves the first staged chunk that is left into place. A scan from the
// very first would read all the deleted ones again, until they are compacted away.
func (n *Node) unpackChunk(id wire.GroupID, left *kv.Span) (finished bool, err error) {
	b := n.store.Batch()
	var pairs []byte
	if err := n.read(func(r kv.Reader) error {
		for key, value := range r.Scan(*left) {
			b.Delete(key)
			pairs, left.Start = bytes.Clone(value), append(bytes.Clone(key), 0)
			return nil
		}
		b.Delete(layout.SnapshotAccepted(id))
		finished = true
		return nil
	}); err != nil {
		return false, discard(b, err)
	}
	c := codec.Decoder(pairs)
	for len(c.Buffer()) > 0 {
		var key, value []byte
		codec.Bytes(&c, &key)
		codec.Bytes(&c, &value)
		packed.SetLogical(b, key, value)
	}
	if err := c.Finish(); err != nil {
		return false, discard(b, err)
	}
	return finished, b.Commit()
}

// recoverInstall finishes or drops the snapshot that a crash has interrupted.
func (n *Node) recoverInstall(id wire.GroupID) error {
	finished := true
	err := n.read(func(r kv.Reader) error {
		finished = r.Get(layout.SnapshotAccepted(id)) == nil
		return nil
	})
	for left := layout.StagedChunks(id); err == nil && !finished; {
		finished, err = n.unpackChunk(id, &left)
		n.awaitRoom()
	}
	if err != nil {
		return err
	}
	return n.dropStaged(id)
}
