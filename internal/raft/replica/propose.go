package replica

import "go.etcd.io/raft/v3/raftpb"

// Propose appends data to the log, unless this replica cannot commit it now.
//
// Raft makes a message to each follower for every proposal that it is given, so
// all those between two advances are given to it as one.
func (r *Replica) Propose(data []byte) bool {
	if !r.Leading() || r.leader.successor != 0 {
		return false
	}
	r.leader.proposed = append(r.leader.proposed, &raftpb.Entry{Data: data})
	return true
}

// submit gives Raft the proposals so far. It comes before a transfer, during which
// Raft would drop them, and before anything that must follow them in the log.
func (r *Replica) submit() {
	if l := r.leader; l != nil && len(l.proposed) > 0 {
		// Raft refuses them only once this replica has left the group.
		_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(r.Self)), Entries: l.proposed})
		l.proposed = nil
	}
}
