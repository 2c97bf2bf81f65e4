package node

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/admit"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// ErrDiverged stops a replica whose state differs from a majority's.
var ErrDiverged = errors.New("this node's state differs from its peers'")

// A digest works for this long between its rests.
const digestStep = 20 * time.Millisecond

// digests has the replicas of a group hash their state at one log index, and compare.
type digests struct {
	dueAt   time.Duration
	latest  map[wire.NodeID]wire.Digest
	matched uint64
}

func (g *group) proposeDigestIfDue(now time.Duration) {
	d := &g.digests
	if now < d.dueAt {
		return
	}
	// An idle group is hashed again only for a replica that skipped the last time, as by a snapshot.
	unchecked := func(id wire.NodeID) bool { return d.latest[id].Index < g.replica.Log().Applied() }
	if d.dueAt != 0 && slices.ContainsFunc(g.replica.Voters, unchecked) {
		g.propose(&wire.Entry{Kind: wire.DigestEntry}, now, proposal{done: func(*applied) {}})
	}
	every := g.node.cfg.DigestEvery
	d.dueAt = now + every/2 + g.Jitter(every)
}

func (g *group) startDigest(index uint64) {
	n := g.node
	state := g.machine.snapshot()
	spans := g.machine.spans(state)
	hash, pairs, since := sha256.New(), []byte(nil), n.loop.Now()
	var work func()
	work = func() {
		for began := n.loop.Now(); len(spans) > 0; {
			if now := n.loop.Now(); now-began >= digestStep {
				n.loop.Post(func(time.Duration) {
					// Its snapshot keeps files on the disk, and a purge waiting.
					next := n.pacer.Worked(admit.Digest, n.urgencyOfFreeing(now-since, n.purgeShare(sweepsWithin)), began, now)
					n.loop.At(next, func(time.Duration) { n.loop.Go(work) })
				})
				return
			}
			pairs, spans = n.readPairs(pairs, state, spans)
			hash.Write(pairs)
		}
		digest, err := wire.Digest{Index: index, Sum: memory.Hash(hash.Sum(nil))}, state.Close()
		n.loop.Post(func(time.Duration) {
			if n.stop(err); err != nil {
				return
			}
			for _, id := range g.replica.Peers() {
				g.Send(id, wire.DigestTopic, &digest)
			}
			g.compareDigest(n.cfg.ID, digest)
		})
	}
	n.loop.Go(work)
}

func (g *group) compareDigest(from wire.NodeID, digest wire.Digest) {
	d := &g.digests
	if digest.Index <= d.latest[from].Index {
		return
	}
	if d.latest == nil {
		d.latest = map[wire.NodeID]wire.Digest{}
	}
	d.latest[from] = digest
	ours := d.latest[g.node.cfg.ID]
	if ours.Index != digest.Index {
		return
	}
	if from != g.node.cfg.ID {
		g.Send(from, wire.DigestTopic, &ours) // it may have been away when that was first sent
	}
	votes, agreed := map[memory.Hash]int{}, false
	for _, id := range g.replica.Peers() {
		switch theirs := d.latest[id]; {
		case theirs == ours:
			agreed = true
		case theirs.Index == ours.Index:
			g.node.cfg.Logger.Error("a peer's state differs from this node's", "group", g.id, "index", ours.Index, "peer", id)
			if votes[theirs.Sum]++; 2*votes[theirs.Sum] > len(g.replica.Voters) {
				g.node.stop(fmt.Errorf("%w in group %d at entry %d", ErrDiverged, g.id, ours.Index))
			}
		}
	}
	if agreed {
		d.matched++
	}
}
