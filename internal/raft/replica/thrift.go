package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/wire"
)

// An append costs a follower two wake-ups and a sync, and its leader a third wake-up,
// whatever it carries. So a leader sends it at once only to as many followers as a
// majority needs, the quickest. It holds the others' appends, joins them, and sends them
// with its next heartbeat, or when they are many, or when a chosen follower is late.
//
// To Raft, a held append is one that the network has delayed. Nothing here bears on safety.
const (
	// bulkBytes is how much a node holds for one peer, over all its groups.
	bulkBytes = 32 << 10
	// A follower is late after twice its usual time and this much. A timer that is any
	// nearer has the kernel set the hardware's, which costs 6 µs on a virtual machine.
	lateAfter = 3 * time.Millisecond
	// A follower that gets each append at once is told of commits in steps of this many
	// entries, since they are cheaper to apply together. A heartbeat tells it the rest.
	commitStep = 16
)

// Thrift decides when the appends of a node's leaders leave. It goes by pairs of
// nodes, so that all groups choose alike and share their mail and syncs.
type Thrift struct {
	peers   map[wire.NodeID]*peer
	holding []*Replica
}

// A peer is another node, as the follower of any of this node's groups.
type peer struct {
	usual  time.Duration // from an append to its acknowledgement
	chosen bool          // its last append left at once
	held   int           // bytes
}

// cost ranks the peers. Noise should not move the choice to and fro.
func (p *peer) cost() time.Duration {
	if p.chosen {
		return p.usual * 3 / 4
	}
	return p.usual
}

// A feed is a leader's appends to one follower.
type feed struct {
	peer *peer
	// steady is set while the follower takes the appends in order. One that is being
	// probed or sent a snapshot has none held, and is not counted on.
	steady    bool
	held      *raftpb.Message
	heldBytes int
	sent      uint64 // the last index
	sentAt    time.Duration
	told      uint64 // the commit index

	// One append at a time is timed. asked is its last index, or zero.
	asked    uint64
	askedAt  time.Duration
	patience time.Duration
	late     bool
}

func (t *Thrift) peer(id wire.NodeID) *peer {
	if t.peers[id] == nil {
		if t.peers == nil {
			t.peers = map[wire.NodeID]*peer{}
		}
		t.peers[id] = new(peer)
	}
	return t.peers[id]
}

func endOf(m *raftpb.Message) uint64 { return m.GetIndex() + uint64(len(m.GetEntries())) }

// hold takes an append that continues a steady feed. Any other message must not
// overtake what is held.
func (r *Replica) hold(m *raftpb.Message, now time.Duration) (held bool) {
	if r.Thrift == nil || r.leader == nil || m.GetTerm() != r.leader.term {
		return false
	}
	f := r.leader.follower(wire.NodeID(m.GetTo()))
	if f == nil {
		return false
	}
	size, end := dataBytes(m), f.sent
	if f.held != nil {
		end = endOf(f.held)
	}
	continues := len(m.GetEntries()) > 0 && m.GetIndex() == end
	if !continues || !f.steady {
		r.sendHeld(f, now)
		if len(m.GetEntries()) > 0 || m.GetType() == raftpb.MsgSnap {
			f.steady = false
			f.noteSent(endOf(m), now)
		}
		return false
	}
	if f.heldBytes+size > bulkBytes {
		r.sendHeld(f, now) // or the two might not fit a frame
	}
	if f.held == nil {
		f.held, m.Entries = m, slices.Clip(m.GetEntries()) // they are Raft's
	} else {
		f.held.Entries, f.held.Commit = append(f.held.Entries, m.GetEntries()...), m.Commit
	}
	f.heldBytes += size
	if f.peer.held += size; !r.holding {
		r.holding, r.Thrift.holding = true, append(r.Thrift.holding, r)
	}
	return true
}

// sendHeld sends in bulk, with the latest commit index.
func (r *Replica) sendHeld(f *follower, now time.Duration) {
	if f.held != nil {
		f.peer.chosen = false
		r.sendHeldTelling(f, r.log.Applied(), now)
	}
}

func (r *Replica) sendHeldTelling(f *follower, commit uint64, now time.Duration) {
	m := f.held
	f.peer.held -= f.heldBytes
	f.held, f.heldBytes = nil, 0
	f.noteSent(endOf(m), now)
	f.told, *m.Commit = commit, commit
	r.env.SendRaft(m)
}

func (f *feed) noteSent(index uint64, now time.Duration) {
	if f.sent, f.sentAt = index, now; f.asked == 0 {
		f.timeLastSent()
	}
}

func (f *feed) timeLastSent() {
	f.asked, f.askedAt, f.patience, f.late = f.sent, f.sentAt, 2*f.peer.usual+lateAfter, false
}

// acknowledged takes a follower's answer to an append.
func (r *Replica) acknowledged(m *raftpb.Message, now time.Duration) {
	if r.Thrift == nil || r.leader == nil || m.GetTerm() != r.leader.term {
		return
	}
	f := r.leader.follower(wire.NodeID(m.GetFrom()))
	if f == nil {
		return
	}
	if m.GetReject() {
		f.steady = false
		return
	}
	if m.GetIndex() < f.asked {
		return
	}
	if f.asked != 0 && f.steady {
		// One long stall should not pass for the peer's pace.
		f.peer.usual += (min(now-f.askedAt, 2*f.patience) - f.peer.usual) / 8
	}
	if f.steady, f.asked, f.late = true, 0, false; m.GetIndex() < f.sent {
		f.timeLastSent()
	}
}

// Release sends the held appends that are due. It returns when it must next be
// called, which is never once the chosen followers have answered.
func (t *Thrift) Release(now time.Duration) (next time.Duration) {
	next = never
	for _, r := range t.holding {
		if r.leader != nil {
			next = min(next, r.feedMajority(now))
		}
	}
	for _, r := range t.holding {
		for i := 0; r.leader != nil && i < len(r.leader.followers); i++ {
			if p := r.leader.followers[i].peer; p.held > bulkBytes {
				t.sendAllTo(p, now)
			}
		}
	}
	t.holding = slices.DeleteFunc(t.holding, func(r *Replica) bool {
		r.holding = r.leader != nil && slices.ContainsFunc(r.leader.followers, func(f follower) bool { return f.held != nil })
		return !r.holding
	})
	return next
}

func (t *Thrift) sendAllTo(p *peer, now time.Duration) {
	for _, r := range t.holding {
		for i := 0; r.leader != nil && i < len(r.leader.followers); i++ {
			if f := &r.leader.followers[i]; f.peer == p {
				r.sendHeld(f, now)
			}
		}
	}
	p.held = 0 // also what leaders that have ended had held
}

// feedMajority sends to the quickest voters until enough have the whole log, or are
// about to. It returns when the first of them will be late.
func (r *Replica) feedMajority(now time.Duration) (next time.Duration) {
	l, last := r.leader, r.log.Last().Index
	if l.hurried || l.successor != 0 || r.Swapping() {
		l.hurried = false
		r.sendAllHeld(now)
	}
	if r.log.Applied() == last {
		return never
	}
	for {
		var quickest *follower
		next, needed := never, wire.Majority(len(r.Voters))-1
		for i := range l.followers {
			switch f := &l.followers[i]; {
			case !f.votes || !f.steady:
			case f.held != nil:
				if f.noteIfLate(now); quickest == nil || f.quickerThan(&quickest.feed) {
					quickest = f
				}
			case f.sent == last && !f.noteIfLate(now):
				if needed--; f.asked != 0 {
					next = min(next, f.askedAt+f.patience)
				}
			}
		}
		if quickest == nil {
			return never
		}
		if needed <= 0 {
			return next
		}
		commit := r.log.Applied()
		if commit < quickest.told+commitStep {
			commit = quickest.told
		}
		quickest.peer.chosen = true
		r.sendHeldTelling(quickest, commit, now)
	}
}

// noteIfLate also moves the other groups' choice away from a late follower's node.
func (f *feed) noteIfLate(now time.Duration) (late bool) {
	if f.asked != 0 && !f.late && now >= f.askedAt+f.patience {
		f.late, f.peer.chosen, f.peer.usual = true, false, max(f.peer.usual, f.patience)
	}
	return f.late
}

func (f *feed) quickerThan(other *feed) bool {
	if f.late != other.late {
		return other.late
	}
	return f.peer.cost() < other.peer.cost()
}

func (r *Replica) sendAllHeld(now time.Duration) {
	for i := range r.leader.followers {
		r.sendHeld(&r.leader.followers[i], now)
	}
}

// Hurry has the entries proposed so far go to every follower at once, with the commit index.
func (r *Replica) Hurry() {
	if r.leader != nil {
		r.leader.hurried = true
	}
}
