package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/kv"
)

// applyCommitted goes through what Raft has handed over. If it may wait, it stops at the first
// entry that is not prepared. The replica votes and appends meanwhile, and Raft bounds the rest.
func (r *Replica) applyCommitted(mayWait bool, now time.Duration) error {
	entries, done := r.committed, 0
	for _, entry := range entries {
		if mayWait && entry.GetType() == raftpb.EntryNormal && !r.env.Prepare(entry) {
			break
		}
		if err := r.apply(entry, now); err != nil {
			return fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
		}
		done++
	}
	if done > 0 && r.raft != nil {
		// Raft must hear even of a part, since the log may now be trimmed that far.
		_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries[:done]})
		r.committed = slices.Delete(entries, 0, done)
	}
	return nil
}

func (r *Replica) apply(entry *raftpb.Entry, now time.Duration) (err error) {
	mark := func(b kv.Batch) { r.log.MarkApplied(b, entry.GetIndex()) }
	switch entry.GetType() {
	case raftpb.EntryNormal:
		err = r.env.Apply(entry, mark)
	case raftpb.EntryConfChange:
		err = r.applyChange(entry, mark, now)
	default:
		err = errors.New("it is of a kind that this binary does not know")
	}
	if err == nil && r.leader != nil && !r.leader.caughtUp && entry.GetTerm() == r.leader.term && entry.GetIndex() >= r.leader.owes {
		r.leader.caughtUp = true
		r.publish()
	}
	return err
}
