package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/wire"
)

// Raft invites a successor to campaign as soon as that has the whole log, which may be
// before the leader has synced and applied the last entries. Their writers would be told
// outcome_unknown, and a repeated batch loses its reads. So the invitation waits for them.

// inviteWithin ends that wait, since a slow disk may be the reason for the transfer.
const inviteWithin = 2 * BeatEvery

type invitation struct {
	message *raftpb.Message // nil if none waits
	due     time.Duration
}

func (r *Replica) holdInvitation(m *raftpb.Message, now time.Duration) (held bool) {
	if m.GetType() != raftpb.MsgTimeoutNow {
		return false
	}
	if r.invitation.message == nil {
		r.invitation.due = now + inviteWithin
	}
	r.invitation.message = m
	return true
}

func (r *Replica) invite(now time.Duration) {
	switch m, l := r.invitation.message, r.leader; {
	case m == nil:
	case l == nil || l.term != m.GetTerm() || l.successor != wire.NodeID(m.GetTo()):
		r.invitation.message = nil // the transfer is over
	case r.log.Applied() >= r.log.Last().Index || now >= r.invitation.due:
		r.invitation.message = nil
		r.send(m, now)
	}
}
