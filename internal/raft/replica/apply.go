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
	for len(r.committed) > 0 {
		first := r.committed[0]
		if r.behind = mayWait && r.leader == nil && r.env.Tired(); r.behind {
			return nil
		}
		if mayWait && first.GetType() == raftpb.EntryNormal && !r.env.Prepare(r.committed) {
			if r.log.Applied() < first.GetIndex() {
				return nil
			}
			continue
		}
		if err := r.apply(first, now); err != nil {
			return fmt.Errorf("entry %d: %w", first.GetIndex(), err)
		}
		r.NoteApplied(1)
	}
	return nil
}

// NoteApplied says that the first so many of the committed entries are in the store, with their raftlog.Mark.
func (r *Replica) NoteApplied(count int) {
	done, last := r.committed[:count], r.committed[count-1]
	r.log.NoteApplied(last.GetIndex())
	// Raft must hear even of a part, since the log may now be trimmed that far.
	_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: done})
	r.committed = slices.Delete(r.committed, 0, count)
	if r.leader != nil && !r.leader.caughtUp && last.GetTerm() == r.leader.term && last.GetIndex() >= r.leader.owes {
		r.leader.caughtUp = true
		r.publish()
	}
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
	return err
}
