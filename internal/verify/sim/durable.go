package sim

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// What a node says before it has synced does harm only after several more faults.
// So the simulator checks the words themselves.

const durableChecked Case = "messages held against a stalled disk"

// checkDurable holds a message against what a power loss would leave of its sender's log.
func (w *world) checkDurable(from *machine, group wire.GroupID, m *raftpb.Message) {
	var index uint64
	switch kind := m.GetType(); {
	case m.GetReject():
		return
	case kind == raftpb.MsgApp, kind == raftpb.MsgHeartbeat:
		index = m.GetCommit()
	case kind == raftpb.MsgAppResp:
		index = m.GetIndex()
	case kind != raftpb.MsgVote && kind != raftpb.MsgVoteResp && kind != raftpb.MsgTimeoutNow:
		return
	}
	w.count(durableChecked)
	log, err := raftlog.Open(from.disk.PowerLoss(0), group, wire.Roster{})
	if err != nil {
		w.fail("a power loss would leave %s with this: %w", from.name, err)
	} else if term := log.Header.Term; term < m.GetTerm() || term == m.GetTerm() && log.Last().Index < index {
		w.fail("%s sent %v of term %d and index %d in group %d, but has synced only term %d and index %d",
			from.name, m.GetType(), m.GetTerm(), index, group, term, log.Last().Index)
	}
}

type tenure struct {
	group wire.GroupID
	term  uint64
}

// checkTenure holds each term to one process, which alone knows all that it has logged in it.
func (w *world) checkTenure(winner *machine, t tenure) {
	if earlier := w.tenures[t]; earlier != nil && earlier != winner.server {
		w.fail("%s leads term %d of group %d, which another process of %s has led", winner.name, t.term, t.group, earlier.name)
	}
	w.tenures[t] = winner.server
}
