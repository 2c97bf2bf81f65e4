package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// A Budget bounds what replication holds on a node, over all its groups. Raft's own bounds
// are for each group. This file has the follower's side, and catchup.go the leader's.
//
// To Raft, all that it does is to lose or delay messages. So nothing here bears on
// safety, or needs anything of the peer's binary.
type Budget struct {
	bytes    int
	cache    raftlog.Cache
	unsynced int // of the appends that followers have taken
	backlog  int // of the entries that are committed, and not yet applied

	line     []*Replica // leaders with a follower that may lack stored entries
	preloads int        // under way
	windows  map[wire.NodeID]*window
}

// NewBudget returns a Budget whose every bound is in proportion to bytes.
func NewBudget(bytes int) *Budget {
	return &Budget{bytes: bytes, cache: raftlog.Cache{Free: bytes}, windows: map[wire.NodeID]*window{}}
}

// EntryWeight counts an entry for the work and the memory that it costs, however small it is.
const EntryWeight = 1 << 10

// weight returns that of the log's entries after one index, up to another.
func (r *Replica) weight(after, through uint64) int {
	entries, bytes := r.log.Size(after, through)
	return bytes + entries*EntryWeight
}

// affords refuses an append while the disk is far behind, since Raft holds it until it is synced.
func (r *Replica) affords(m *raftpb.Message) bool {
	b := r.Budget
	if b == nil || len(m.GetEntries()) == 0 {
		return true
	}
	if b.unsynced > 2*b.bytes {
		return false
	}
	size := dataBytes(m)
	b.unsynced, r.taken = b.unsynced+size, r.taken+size
	return true
}

func dataBytes(m *raftpb.Message) (size int) {
	for _, entry := range m.GetEntries() {
		size += len(entry.GetData())
	}
	return size
}

// account follows each change in what the replica has written or applied.
func (r *Replica) account() {
	b := r.Budget
	if b == nil {
		return
	}
	if taken := r.taken; taken > 0 {
		r.taken = 0
		r.env.AfterSync(false, func() { b.unsynced -= taken })
	}
	b.backlog -= r.backlog
	if r.backlog = 0; r.raft != nil {
		r.backlog = r.weight(r.log.Applied(), r.raft.BasicStatus().GetCommit())
	}
	b.backlog += r.backlog
	r.acknowledge(nil)
}

// acknowledge sends an acknowledgement, or the one that it has withheld. While the node is far
// behind in applying, a replica that has a part in that withholds them. Its leader then
// soon stops sending, and commits no faster than a majority applies.
func (r *Replica) acknowledge(m *raftpb.Message) {
	if old := r.withheld; m == nil || old != nil && old.GetTerm() == m.GetTerm() && old.GetIndex() > m.GetIndex() {
		m = old
	}
	if r.withheld = m; m != nil && (r.backlog == 0 || r.Budget.backlog <= r.Budget.bytes/2) {
		r.withheld = nil
		r.env.SendRaft(m)
	}
}
