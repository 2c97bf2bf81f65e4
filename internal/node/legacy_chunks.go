package node

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// This file is the snapshots of store version 4, which bring replicas up to date on the way into the window,
// while that version may yet open their directories. The leader sends the logical state one chunk at a time, as mail.
// The replica stages the chunks among its keys, and
// after the switch unpacks one in each turn of its loop, or after a crash before the group opens.
const (
	maxChunkBytes = 256 << 10
	resendAfter   = 500 * time.Millisecond
	maxIncoming   = 2 // long ones, for the whole node
)

type outgoing struct {
	to      wire.NodeID
	message *raftpb.Message
	state   kv.Snapshot
	left    []kv.Span
	chunk   wire.Chunk // the latest
	taken   bool
	sentAt  time.Duration
	takenAt time.Duration
}

func (g *group) sendChunks(m *raftpb.Message, now time.Duration) {
	to := wire.NodeID(m.GetTo())
	if !g.node.maySendSnapshot(to) || g.node.peerStalled(to, now) {
		g.replica.SnapshotSent(to, false) // Raft asks again after its next heartbeat
		return
	}
	g.keepLogFor(to, m.GetSnapshot().GetMetadata().GetIndex(), now)
	out := &outgoing{to: to, message: m, takenAt: now}
	g.HoldStill(func() { out.state = g.machine.snapshot() })
	m.Snapshot, _ = g.replica.Log().Snapshot() // more may have been applied since Raft asked
	out.left, out.chunk.Transfer = g.machine.spans(out.state), g.node.random.Uint64()
	label := g.label()
	out.chunk.Index, out.chunk.Range, out.chunk.Split = label.At.Index, label.Range, label.Split
	g.snapshots.outgoing = append(g.snapshots.outgoing, out)
	g.nextChunk(out, now)
}

func (g *group) nextChunk(out *outgoing, now time.Duration) {
	out.chunk.Seq++
	if out.chunk.Pairs, out.left = g.node.readPairs(out.chunk.Pairs, out.state, out.left); len(out.left) == 0 {
		// Only Close tells whether the state was read whole.
		err := out.state.Close()
		if out.state = nil; err == nil {
			out.chunk.Message, err = proto.Marshal(out.message)
		}
		g.node.stop(err)
	}
	out.taken, out.sentAt = false, now
	g.Send(out.to, wire.ChunkTopic, &out.chunk)
}

// readPairs returns about one chunk's worth, in place of the last, and the spans that are left.
func (n *Node) readPairs(last []byte, r kv.Reader, spans []kv.Span) ([]byte, []kv.Span) {
	chunkBytes := int(min(maxChunkBytes, n.cfg.CacheBytes/2))
	c := codec.Encoder(last[:0])
	for ; len(spans) > 0; spans = spans[1:] {
		for key, value := range r.Scan(spans[0]) {
			if len(c.Buffer()) >= chunkBytes {
				spans[0].Start = bytes.Clone(key)
				return c.Buffer(), spans
			}
			codec.Bytes(&c, &key)
			codec.Bytes(&c, &value)
		}
	}
	return c.Buffer(), nil
}

func (g *group) chunkTaken(from wire.NodeID, ack *wire.Chunk, now time.Duration) {
	i := slices.IndexFunc(g.snapshots.outgoing, func(out *outgoing) bool {
		return out.to == from && out.chunk.Transfer == ack.Transfer && out.chunk.Seq == ack.Seq && !out.taken
	})
	if i < 0 {
		return
	}
	if out := g.snapshots.outgoing[i]; out.chunk.Message == nil {
		out.taken, out.takenAt = true, now
		g.node.copyStep(g.replica.Joining(from), func(now time.Duration) {
			if slices.Contains(g.snapshots.outgoing, out) {
				g.nextChunk(out, now)
			}
		})
	} else {
		g.endChunks(func(other *outgoing) bool { return other == out })
		g.replica.SnapshotSent(from, true)
	}
}

// copyStep runs one step of a snapshot: soon for a voter, and after the last one's rest for a newcomer.
func (n *Node) copyStep(newcomer bool, step func(now time.Duration)) {
	n.loop.Post(func(began time.Duration) {
		if at := n.pacer.NextAt(admit.Copy); newcomer && began < at {
			n.loop.At(at, func(time.Duration) { n.copyStep(newcomer, step) })
		} else if step(began); newcomer {
			n.pacer.Worked(admit.Copy, admit.Unhurried, began, n.loop.Now())
		}
	})
}

func (g *group) endChunks(ended func(*outgoing) bool) {
	g.snapshots.outgoing = slices.DeleteFunc(g.snapshots.outgoing, func(out *outgoing) bool {
		if !ended(out) {
			return false
		}
		if out.state != nil {
			g.node.stop(out.state.Close())
		}
		return true
	})
}

func (g *group) tickChunks(now time.Duration) {
	g.endChunks(func(out *outgoing) bool {
		if now-out.takenAt > giveUpAfter || out.message.GetTerm() != g.replica.Term() || !g.replica.Has(out.to) {
			g.replica.SnapshotSent(out.to, false)
			return true
		}
		if now-out.sentAt > resendAfter {
			out.sentAt = now
			g.Send(out.to, wire.ChunkTopic, &out.chunk)
		}
		return false
	})
	if in := g.snapshots.incoming; in != nil && !in.whole && now-in.heardAt > giveUpAfter {
		g.dropIncoming()
	}
}

func (g *group) takeChunk(from wire.NodeID, chunk *wire.Chunk, now time.Duration) {
	if chunk.Index <= g.replica.Log().Applied() {
		// It is late, and may hold what this node has purged since. Raft would not want it.
		g.Send(from, wire.ChunkAckTopic, &wire.Chunk{Transfer: chunk.Transfer, Seq: chunk.Seq})
		return
	}
	in := g.snapshots.incoming
	if (in == nil || !in.whole) && (g.postpones(wire.Label{Range: chunk.Range, Split: chunk.Split}, chunk.Message, now) || !g.hasSpaceFor(chunk)) {
		return
	}
	if in == nil || in.transfer != chunk.Transfer {
		if chunk.Seq != 1 || in != nil && in.whole || chunk.Message == nil && g.othersIncoming() >= maxIncoming {
			return
		}
		g.dropIncoming()
		in = &incoming{transfer: chunk.Transfer, places: chunk.Range}
		g.snapshots.incoming = in
	}
	if in.heardAt = now; chunk.Seq == in.parts+1 && !in.whole {
		in.parts, in.bytes = in.parts+1, in.bytes+uint64(len(chunk.Pairs))
		g.node.stop(g.node.save(layout.StagedChunk(g.id, chunk.Seq), chunk.Pairs))
		if chunk.Message != nil && g.node.err == nil {
			g.offerSnapshot(in, chunk.Message, now)
		}
	}
	if chunk.Seq <= in.parts {
		g.Send(from, wire.ChunkAckTopic, &wire.Chunk{Transfer: chunk.Transfer, Seq: chunk.Seq})
	}
}

// hasSpaceFor reports whether the disk can take a chunk, and then unpack all that is staged.
func (g *group) hasSpaceFor(chunk *wire.Chunk) bool {
	needed := uint64(len(chunk.Pairs))
	for _, other := range g.node.groups {
		if in := other.snapshots.incoming; in != nil && (other != g || in.transfer == chunk.Transfer) {
			needed += in.bytes
		}
	}
	return needed < g.roomForSnapshot()
}

func (g *group) othersIncoming() (count int) {
	for _, other := range g.node.groups {
		if other != g && other.snapshots.incoming != nil {
			count++
		}
	}
	return count
}

func (n *Node) dropStaged(id wire.GroupID) error {
	b := n.store.Batch()
	return cmp.Or(n.read(func(r kv.Reader) error {
		deleteAll(b, r, layout.StagedChunks(id))
		return nil
	}), b.Commit())
}

// unpackChunks makes a batch the switch to the staged chunks.
func (g *group) unpackChunks(b kv.Batch, done func()) {
	n := g.node
	b.Set(layout.SnapshotAccepted(g.id), nil)
	paced, left := g.replica.Joining(n.cfg.ID), layout.StagedChunks(g.id)
	var unpack func(time.Duration)
	unpack = func(time.Duration) {
		finished, err := n.unpackChunk(g.id, &left)
		if n.stop(err); err == nil && !finished {
			n.copyStep(paced, unpack)
		} else if err == nil {
			done()
		}
	}
	n.loop.Post(unpack)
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
		n.writer.AwaitRoom()
	}
	if err != nil {
		return err
	}
	return n.dropStaged(id)
}
