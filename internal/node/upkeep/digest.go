package upkeep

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

const (
	// A digest works for this long between its rests.
	digestStep = 20 * time.Millisecond
	// Each holds on to the tails and memtables of its moment, and all share one pace. So on a
	// busy node more would only wait, and fill its memory, which makes it busier.
	maxDigests = 2
	// DigestBytes is how much of its store a node hashes in each DigestEvery, on average. In an hour that is 2 MB a second.
	DigestBytes = 7200e6
)

// digests has the replicas of a group hash their state at one log index, and compare.
type digests struct {
	since   time.Duration // the last turn, or zero before the replica has led
	draw    float64       // from 0 to 1; it spreads the turns
	latest  map[wire.NodeID]wire.Digest
	matched uint64
}

// DigestsMatched returns how often the state has been found equal to a peer's.
func (r *Replica) DigestsMatched() uint64 { return r.digests.matched }

func (r *Replica) proposeDigestIfDue(now time.Duration) {
	d := &r.digests
	if d.since == 0 {
		r.awaitNextDigest(now)
	}
	if now < r.nextDigestAt() {
		return
	}
	// An idle group is hashed again only for a replica that skipped the last time, as by a snapshot.
	unchecked := func(id wire.NodeID) bool { return d.latest[id].Index < r.group.Replica().Log().Applied() }
	if slices.ContainsFunc(r.group.Replica().Voters, unchecked) {
		r.group.LogDigest(now)
	}
	r.awaitNextDigest(now)
}

func (r *Replica) nextDigestAt() time.Duration {
	d := &r.digests
	if d.since == 0 {
		return 0
	}
	return d.since + digestGap(r.keeper.cfg.DigestEvery, r.keeper.gauges.storeBytes, d.draw)
}

func (r *Replica) awaitNextDigest(now time.Duration) {
	every := int64(r.keeper.cfg.DigestEvery)
	r.digests.since, r.digests.draw = max(now, 1), float64(r.keeper.cfg.Random.Int64N(every))/float64(every)
}

// digestGap is the time between two of a group's digests. Its mean grows with the leader's store, which stands for
// those of all replicas. The gaps spread widely, so that groups which start together do not come due together.
func digestGap(every time.Duration, storeBytes uint64, draw float64) time.Duration {
	mean := float64(every) * max(float64(storeBytes)/DigestBytes, 1)
	return every/2 + time.Duration(draw*(2*mean-float64(every)))
}

// StartDigest hashes the state, which has just applied a DigestEntry, unless the node has enough of that under way.
func (r *Replica) StartDigest(index uint64) {
	k := r.keeper
	if formerLeader := r.digests.since != 0 && !r.group.Replica().Ready(); formerLeader {
		r.digests.since = k.cfg.Loop.Now()
	}
	if k.hashing == maxDigests {
		return
	}
	k.hashing++
	state, hash, since := r.group.OpenState(), sha256.New(), k.cfg.Loop.Now()
	var work func()
	work = func() {
		for began, more := k.cfg.Loop.Now(), true; more; {
			if now := k.cfg.Loop.Now(); now-began >= digestStep {
				k.cfg.Loop.Post(func(time.Duration) {
					// Its snapshot keeps files on the disk, and a purge waiting.
					next := k.cfg.Pacer.Worked(admit.Digest, k.UrgencyOfFreeing(now-since, k.purgeShare(sweepsWithin)), began, now)
					k.cfg.Loop.At(next, func(time.Duration) { k.cfg.Loop.Go(work) })
				})
				return
			}
			var piece []byte
			piece, more = state.Next()
			hash.Write(piece)
		}
		digest, err := wire.Digest{Index: index, Sum: memory.Hash(hash.Sum(nil))}, state.Close()
		k.cfg.Loop.Post(func(time.Duration) {
			k.hashing--
			if k.node.Stop(err); err != nil {
				return
			}
			for _, id := range r.group.Replica().Peers() {
				r.send(id, wire.DigestTopic, &digest)
			}
			r.CompareDigest(k.cfg.ID, digest)
		})
	}
	k.cfg.Loop.Go(work)
}

// CompareDigest takes a replica's, and stops the node if a majority contradicts its own.
func (r *Replica) CompareDigest(from wire.NodeID, digest wire.Digest) {
	d := &r.digests
	if digest.Index <= d.latest[from].Index {
		return
	}
	if d.latest == nil {
		d.latest = map[wire.NodeID]wire.Digest{}
	}
	d.latest[from] = digest
	ours := d.latest[r.keeper.cfg.ID]
	if ours.Index != digest.Index {
		return
	}
	if from != r.keeper.cfg.ID {
		r.send(from, wire.DigestTopic, &ours) // it may have been away when that was first sent
	}
	votes, agreed := map[memory.Hash]int{}, false
	for _, id := range r.group.Replica().Peers() {
		switch theirs := d.latest[id]; {
		case theirs == ours:
			agreed = true
		case theirs.Index == ours.Index:
			r.keeper.cfg.Logger.Error("a peer's state differs from this node's", "group", r.id, "index", ours.Index, "peer", id)
			if votes[theirs.Sum]++; 2*votes[theirs.Sum] > len(r.group.Replica().Voters) {
				r.keeper.node.Stop(fmt.Errorf("%w in group %d at entry %d", ErrDiverged, r.id, ours.Index))
			}
		}
	}
	if agreed {
		d.matched++
	}
}
