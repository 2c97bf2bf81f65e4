package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// Raft would read all that a follower lacks at once, up to its window, and so would every
// other group that the follower's node is behind in. So it gets no stored entry to send
// until its turn. The groups take turns, one append each, in one window for each peer.
const (
	maxAppendBytes = 1 << 20
	// A small entry may be much work, and Advance can stop only between steps of this size.
	applyStepBytes = 4 << 10
	// This compiles only while a read for applying is smaller than one for an append, since
	// pacedLog knows those by their size, and Raft takes an empty answer only for them.
	_ = uint(maxAppendBytes - applyStepBytes - 1)
	// An append that is not acknowledged holds up the other groups for no longer than this.
	portionLasts = time.Second
)

// A pacedLog is the log as Raft sees it.
type pacedLog struct {
	*raftlog.Log
	replica *Replica
}

// Entries tells a read for an append by its size. If it gets none, Raft sends an empty append or nothing.
func (l pacedLog) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	r := l.replica
	if r.Budget == nil || maxSize != maxAppendBytes || r.feeding {
		return l.Log.Entries(lo, hi, maxSize)
	}
	if !r.inLine {
		r.inLine, r.Budget.line = true, append(r.Budget.line, r)
	}
	return nil, nil
}

// A window is the stored entries that are on their way to one peer.
type window struct{ portions []portion }

type portion struct {
	from    *Replica
	through uint64
	weight  int
	sentAt  time.Duration
}

func (b *Budget) window(to wire.NodeID) *window {
	if b.windows[to] == nil {
		b.windows[to] = new(window)
	}
	return b.windows[to]
}

func (w *window) weight() (sum int) {
	for _, p := range w.portions {
		sum += p.weight
	}
	return sum
}

// CatchUp has leaders send stored entries, as far as the windows have room. It calls fed for
// each group that must then be advanced.
func (b *Budget) CatchUp(now time.Duration, fed func(wire.GroupID)) {
	for to, w := range b.windows {
		w.portions = slices.DeleteFunc(w.portions, func(p portion) bool { return now-p.sentAt > portionLasts || !p.underWay(to) })
	}
	var served []*Replica
	b.line = slices.DeleteFunc(b.line, func(r *Replica) bool {
		sent, waits := r.feedStored(now)
		if r.inLine = sent || waits; sent {
			served = append(served, r)
			fed(r.Group)
		}
		return sent || !waits
	})
	b.line = append(b.line, served...)
}

func (p portion) underWay(to wire.NodeID) bool {
	if p.from.leader == nil {
		return false
	}
	progress := p.from.progress(to)
	return progress.Match < p.through && p.through < progress.Next
}

// feedStored sends one append to each follower that lacks some, unless that waits for room.
// One that is being probed needs none: an empty append finds the end of its log as well.
func (r *Replica) feedStored(now time.Duration) (sent, waits bool) {
	if r.leader == nil {
		return false, false
	}
	for i := range r.leader.followers {
		to := r.leader.followers[i].id
		before, w := r.progress(to), r.Budget.window(to)
		if before.State != tracker.StateReplicate || before.Next > r.log.Last().Index {
			continue
		}
		if w.weight() > r.Budget.bytes/4 {
			waits = true
			continue
		}
		// Raft follows the answer to a heartbeat with one append.
		r.feeding = true
		_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(to)), Term: new(r.leader.term)})
		r.feeding = false
		if next := r.progress(to).Next; next > before.Next {
			sent, w.portions = true, append(w.portions, portion{r, next - 1, r.weight(before.Next-1, next-1), now})
		}
	}
	return sent, waits
}
