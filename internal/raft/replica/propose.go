package replica

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"
)

// proposals are entries that Raft has yet to be given. It copies them, so their room is used again.
type proposals struct {
	entries []*raftpb.Entry
	count   int
	data    []byte
}

var spareProposals = sync.Pool{New: func() any { return new(proposals) }}

func (p *proposals) add(data []byte) {
	if p.count == len(p.entries) {
		p.entries = append(p.entries, new(raftpb.Entry))
	}
	p.data = append(p.data, data...)
	p.entries[p.count].Data, p.count = p.data[len(p.data)-len(data):], p.count+1
}

func (p *proposals) recycle() {
	const maxSpareBytes = 256 << 10
	if p.count, p.data = 0, p.data[:0]; cap(p.data) <= maxSpareBytes {
		spareProposals.Put(p)
	}
}

// Propose appends a copy of data to the log, unless this replica cannot commit it now.
//
// Raft makes a message to each follower for every proposal that it is given, so
// all those between two advances are given to it as one.
func (r *Replica) Propose(data []byte) bool {
	r.Wake()
	if !r.Leading() || r.leader.successor != 0 {
		return false
	}
	if r.leader.proposed == nil {
		r.leader.proposed = spareProposals.Get().(*proposals)
	}
	r.leader.proposed.add(data)
	return true
}

// submit gives Raft the proposals so far. It comes before a transfer, during which
// Raft would drop them, and before anything that must follow them in the log.
func (r *Replica) submit() {
	if l := r.leader; l != nil && l.proposed != nil {
		// Raft refuses them only once this replica has left the group.
		_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(r.Self)), Entries: l.proposed.entries[:l.proposed.count]})
		l.proposed.recycle()
		l.proposed, l.deferred = nil, 0
	}
}

func (p *proposals) len() uint64 {
	if p == nil {
		return 0
	}
	return uint64(p.count)
}

// Defer lets the last proposal wait for Resume, or for one that is not deferred.
func (r *Replica) Defer() { r.leader.deferred++ }

// Resume has the next Advance log all proposals so far.
func (r *Replica) Resume() {
	if r.leader != nil {
		r.leader.deferred = 0
	}
}

func (r *Replica) submitIfDue() {
	if l := r.leader; l != nil && l.deferred < l.proposed.len() {
		r.submit()
	}
}
