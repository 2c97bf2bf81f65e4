package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// Refound makes the replica the only voter of a group that has lost its majority for good. Its log begins
// anew at a position, with an entry that is applied in the same batch. What it had not applied is dropped,
// since nothing shows whether a later leader has replaced that. No snapshot may be half installed.
func (r *Replica) Refound(version wire.RosterVersion, at wire.LogPosition, entry []byte, now time.Duration) error {
	r.Close()
	r.Roster = wire.Roster{Version: version, Voters: []wire.NodeID{r.Self}}
	r.log.Header = raftlog.Header{Term: at.Term, Vouched: true, Doubted: r.log.Header.Doubted, Roster: r.Roster}
	first := &raftpb.Entry{Term: new(at.Term), Index: new(at.Index), Data: entry}
	if err := r.env.Apply(first, func(b kv.Batch) { r.log.Restart(b, at) }); err != nil {
		return err
	}
	r.chase, r.election.campaignAt = chase{reachedAt: longAgo}, now
	r.env.AfterSync(true, nil)
	r.env.RosterChanged()
	return r.startRaft()
}

// ApplyOwnTail is for a log that is of the latest Refound. An only voter confirms what it has logged, so a reboot may leave it
// Stranded with confirmed entries unapplied. No other leader can have replaced those, up to the first change of roster.
func (r *Replica) ApplyOwnTail() error {
	if len(r.Voters) > 1 || !r.Stranded() || r.rejoin.held {
		return nil
	}
	for r.log.Applied() < r.log.Last().Index {
		index := r.log.Applied() + 1
		entries, err := r.log.Entries(index, index+1, applyStepBytes)
		if err != nil || entries[0].GetType() != raftpb.EntryNormal {
			return err
		}
		if err := r.env.Apply(entries[0], func(b kv.Batch) { r.log.MarkApplied(b, index) }); err != nil {
			return err
		}
		r.log.NoteApplied(index)
	}
	return nil
}

// Applying reports whether the state is about to change, though no leader may be left.
func (r *Replica) Applying() bool { return len(r.committed) > 0 || r.installing }

// Stranded reports whether the replica rejoins a group that has too few voters left to show it what it may have forgotten.
// It waits for a newer roster, or for a repair. The only node of a cluster has never had another, and trusts its disk.
func (r *Replica) Stranded() bool {
	if r.rejoin == nil || r.raft != nil || !r.Votes(r.Self) {
		return false
	}
	if len(r.Voters) == 1 {
		return r.Version > 0
	}
	return !r.HasQuorum(func(id wire.NodeID) bool { return !r.env.Lost(id) })
}
