package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// A group that splits bears another, on each replica as that applies the entry.

// Bear starts a child's log, in the batch that applies the split at this position.
//
// The child may vote at once, even while another voter is down, unless this node
// may have borne it before and forgotten. The split would then have been committed
// before the disk was rewound, and so have been in the logs reported at the rejoin.
func (r *Replica) Bear(b kv.Batch, child wire.GroupID, roster wire.Roster, at wire.LogPosition) {
	raftlog.Create(b, child, raftlog.Header{Term: at.Term, Vouched: r.NewTo(at.Index), Roster: roster}, at)
}

// MayBearForgotten reports whether the log may hold a split, yet to be applied,
// whose child this node has served and forgotten.
func (r *Replica) MayBearForgotten() bool {
	return r.log.Applied() < min(r.log.Header.Doubted, r.log.Last().Index)
}

// NewTo reports whether this node is sure not to have applied the entry at an index
// before. A replica that is still asking its peers does not know yet.
func (r *Replica) NewTo(index uint64) bool { return r.raft != nil && index > r.log.Header.Doubted }

// ForgotNoChild reports whether every split that the replica has yet to apply is
// new to this node.
func (r *Replica) ForgotNoChild() bool { return r.NewTo(r.log.Applied() + 1) }

// Inherit binds a newborn replica to the leader that logged the split. That one
// may serve the child's range under the parent's lease until it has applied the
// split itself; any later leader applies it before serving at all.
func (r *Replica) Inherit(leader wire.NodeID, now time.Duration) {
	r.Wake()
	if len(r.Voters) > 1 {
		r.pledge(leader, wire.Pledge{}, now)
	}
}

// CampaignNow lets the leader that logged a split take the child without waiting.
func (r *Replica) CampaignNow(now time.Duration) {
	r.Wake()
	if r.raft != nil && r.leader == nil && r.election.promisedTo == r.Self {
		r.election = election{}
		r.turnSignpost()
		r.tickFollower(now)
	}
}

// MustApply reports whether the log holds a committed entry that is yet to be
// applied, and has Raft apply it. A leader's message has vouched for the entry.
func (r *Replica) MustApply(entry wire.LogPosition, vouching *raftpb.Message, now time.Duration) bool {
	r.Wake()
	if entry.Index <= r.log.Applied() || !r.holds(entry) {
		return false
	}
	r.Step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: vouching.From, To: vouching.To, Term: vouching.Term,
		LogTerm: new(entry.Term), Index: new(entry.Index), Commit: new(entry.Index),
	}, now)
	return true
}
