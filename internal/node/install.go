package node

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/node/transfer"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// A snapshot may be far larger than memory, so it is installed in three steps:
//
//  1. It is staged on the disk as it arrives.
//  2. Once it is whole and Raft accepts it, one batch deletes the old state, restarts
//     the log and marks what is staged as the group's state.
//  3. That is put in its place. After a crash this is finished before the group opens.
//
// Nothing reads the state in between, so rows, erases and evidence are never seen apart.

// A peer that has been silent for giveUpAfter is sent no more of a snapshot.
const giveUpAfter = 5 * time.Second

type snapshots struct {
	offers    []*offer
	outgoing  []*outgoing
	receivers []receiver
	incoming  *incoming
	installed uint64
}

// An incoming snapshot is a whole copy, or else chunks.
type incoming struct {
	copy         *transfer.Copy
	places       wire.Range
	parts, bytes uint64 // staged
	whole        bool   // it is with Raft, or being installed
	accepted     bool

	// Of chunks.
	transfer uint64
	heardAt  time.Duration
}

// offerSnapshot gives Raft the message that a snapshot belongs to. If Raft wants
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

func (g *group) dropIncoming() {
	if g.snapshots.incoming != nil {
		g.snapshots.incoming = nil
		g.node.stop(g.node.dropStaged(g.id))
	}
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
		} else if _, dated := layout.DatedWindowIn(span.Start); dated || reads >= mostReads || !deleteKeys(span) {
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
	n, in := g.node, g.snapshots.incoming
	in.accepted = true
	n.installs++
	n.cfg.Logger.Info("installing a snapshot", "group", g.id, "parts", in.parts, "bytes", in.bytes)
	if err := g.giveUpPlaces(); err != nil {
		return err
	}
	b := n.store.Batch()
	if err := g.deleteState(b); err != nil {
		return discard(b, err)
	}
	mark(b)
	installed := func() {
		g.snapshots.incoming, g.snapshots.installed = nil, g.snapshots.installed+1
		n.cfg.Logger.Info("installed a snapshot", "group", g.id)
		n.stop(n.read(g.machine.load))
		done()
		n.followRanges()
	}
	if in.copy != nil {
		in.copy.Install(b, installed)
	} else {
		g.unpackChunks(b, installed)
	}
	return g.machine.clear(b)
}
