package node

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/wire"
)

// A replica that is behind the leader's log gets the whole state, one chunk at a
// time. This file sends; install.go receives.
const (
	maxChunkBytes = 256 << 10
	resendAfter   = 500 * time.Millisecond
	giveUpAfter   = 5 * time.Second
)

type snapshots struct {
	outgoing  []*outgoing
	receivers []receiver
	incoming  *incoming
	installed uint64
}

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

func (g *group) sendSnapshot(m *raftpb.Message) {
	to, now := wire.NodeID(m.GetTo()), g.node.host.Elapsed()
	g.endSnapshots(func(out *outgoing) bool { return out.to == to })
	if !g.node.maySendSnapshot(to) || g.node.peerStalled(to, now) {
		g.replica.SnapshotSent(to, false) // Raft asks again after its next heartbeat
		return
	}
	g.keepLogFor(to, m.GetSnapshot().GetMetadata().GetIndex(), now)
	// More may have been applied since Raft asked.
	m.Snapshot, _ = g.replica.Log().Snapshot()
	out := &outgoing{to: to, message: m, state: g.machine.snapshot(), takenAt: now}
	out.left, out.chunk.Transfer = g.machine.spans(out.state), g.node.random.Uint64()
	out.chunk.Index = m.GetSnapshot().GetMetadata().GetIndex()
	g.labelChunks(&out.chunk)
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
		g.endSnapshots(func(other *outgoing) bool { return other == out })
		g.awaitInstall(from, ack.Seq, now)
		g.replica.SnapshotSent(from, true)
	}
}

func (g *group) endSnapshots(ended func(*outgoing) bool) {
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

func (g *group) tickSnapshots(now time.Duration) {
	g.endSnapshots(func(out *outgoing) bool {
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
	g.followReceivers(now)
	if in := g.snapshots.incoming; in != nil && !in.whole && now-in.heardAt > giveUpAfter {
		g.dropIncoming()
	}
}
