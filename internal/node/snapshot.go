package node

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/codec"
	"github.com/lanternway/lethe/internal/kv"
	"github.com/lanternway/lethe/internal/wire"
)

// A replica that is behind the leader's log gets the whole state, one chunk at a
// time. It installs the state in one batch, so that rows, erases and evidence
// never exist apart, even after a crash.
const (
	chunkBytes  = 512 << 10
	resendAfter = 500 * time.Millisecond
	giveUpAfter = 5 * time.Second
	// A snapshot is held in memory until it is whole, so a node takes few at once.
	maxIncoming = 2
)

type snapshots struct {
	outgoing  []*outgoing
	incoming  *incoming
	installed uint64
}

type outgoing struct {
	to      wire.NodeID
	message *raftpb.Message
	state   kv.Snapshot
	left    []kv.Span
	chunk   wire.Chunk // the one that waits to be taken
	sentAt  time.Duration
	takenAt time.Duration
}

type incoming struct {
	transfer uint64
	next     uint64
	pairs    []byte
	heardAt  time.Duration
}

func (g *group) sendSnapshot(m *raftpb.Message) {
	to, now := wire.NodeID(m.GetTo()), g.node.host.Elapsed()
	g.endSnapshots(func(out *outgoing) bool { return out.to == to })
	// More may have been applied since Raft asked.
	m.Snapshot, _ = g.replica.Log().Snapshot()
	out := &outgoing{to: to, message: m, state: g.node.store.Snapshot(), takenAt: now}
	out.left, out.chunk.Transfer = g.machine.spans(out.state), g.node.random.Uint64()
	g.snapshots.outgoing = append(g.snapshots.outgoing, out)
	g.nextChunk(out, now)
}

func (g *group) nextChunk(out *outgoing, now time.Duration) {
	out.chunk.Seq++
	if out.chunk.Pairs, out.left = readPairs(out.state, out.left); len(out.left) == 0 {
		// Only Close tells whether the state was read whole.
		err := out.state.Close()
		if out.state = nil; err == nil {
			out.chunk.Message, err = proto.Marshal(out.message)
		}
		g.node.stop(err)
	}
	out.sentAt = now
	g.Send(out.to, wire.ChunkTopic, &out.chunk)
}

// readPairs returns about one chunk's worth, and the spans that are left.
func readPairs(r kv.Reader, spans []kv.Span) ([]byte, []kv.Span) {
	c := codec.Encoder(nil)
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
		return out.to == from && out.chunk.Transfer == ack.Transfer && out.chunk.Seq == ack.Seq
	})
	if i < 0 {
		return
	}
	if out := g.snapshots.outgoing[i]; out.chunk.Message == nil {
		out.takenAt = now
		g.nextChunk(out, now)
	} else {
		g.endSnapshots(func(other *outgoing) bool { return other == out })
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
		if now-out.takenAt > giveUpAfter || out.message.GetTerm() != g.replica.Term() {
			g.replica.SnapshotSent(out.to, false)
			return true
		}
		if now-out.sentAt > resendAfter {
			out.sentAt = now
			g.Send(out.to, wire.ChunkTopic, &out.chunk)
		}
		return false
	})
	if in := g.snapshots.incoming; in != nil && now-in.heardAt > giveUpAfter {
		g.snapshots.incoming = nil
	}
}

func (g *group) takeChunk(from wire.NodeID, chunk *wire.Chunk, now time.Duration) {
	in := g.snapshots.incoming
	if in == nil || in.transfer != chunk.Transfer {
		if chunk.Seq != 1 || chunk.Message == nil && g.othersIncoming() >= maxIncoming {
			return
		}
		in = &incoming{transfer: chunk.Transfer, next: 1}
		g.snapshots.incoming = in
	}
	if in.heardAt = now; chunk.Seq == in.next {
		in.next, in.pairs = in.next+1, append(in.pairs, chunk.Pairs...)
		if m := (&raftpb.Message{}); chunk.Message != nil && proto.Unmarshal(chunk.Message, m) == nil && m.GetSnapshot() != nil {
			m.Snapshot.Data, in.pairs = in.pairs, nil
			g.replica.Step(m, now)
		}
	}
	if chunk.Seq < in.next {
		// After the install, so that the leader does not send another meanwhile.
		g.node.timers.add(now, func(time.Duration) {
			g.AfterSync(false, func() { g.Send(from, wire.ChunkAckTopic, &wire.Chunk{Transfer: chunk.Transfer, Seq: chunk.Seq}) })
		})
	}
}

func (g *group) othersIncoming() (count int) {
	for _, other := range g.node.groups {
		if in := other.snapshots.incoming; other != g && in != nil && in.pairs != nil {
			count++
		}
	}
	return count
}

// Install implements replica.Env.
func (g *group) Install(pairs []byte, mark func(kv.Batch)) error {
	b := g.node.store.Batch()
	err := g.node.read(func(r kv.Reader) error {
		for _, span := range g.machine.spans(r) {
			for key := range r.Scan(span) {
				b.Delete(key)
			}
		}
		c := codec.Decoder(pairs)
		for len(c.Buffer()) > 0 {
			var key, value []byte
			codec.Bytes(&c, &key)
			codec.Bytes(&c, &value)
			b.Set(key, value)
		}
		return c.Finish()
	})
	if err != nil {
		return discard(b, err)
	}
	mark(b)
	g.snapshots.installed++
	g.node.cfg.Logger.Info("installing a snapshot", "group", g.id, "bytes", len(pairs))
	return g.machine.install(b)
}
