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
	// Raft hands over this much for applying, and then waits. It gets less at a time if that must
	// be read back, since the loop does the reading, and the Budget's cache does not count it.
	applyStepBytes  = 256 << 10
	storedStepBytes = 32 << 10
	// This compiles only while a read for applying is smaller than one for an append, since
	// pacedLog knows those by their size, and Raft takes an empty answer only for them.
	_ = uint(maxAppendBytes - applyStepBytes - 1)
	// An append that is not acknowledged holds up the other groups for no longer than this.
	portionLasts = time.Second
	// Each stored entry may be a read of the disk. So more than a few are first read off the loop, in
	// parts of preloadEntries, and by only so many groups at a time. That also keeps turns short.
	fewEntries     = 16
	preloadEntries = 512
	maxPreloads    = 2
)

// A pacedLog is the log as Raft sees it.
type pacedLog struct {
	*raftlog.Log
	replica *Replica
}

// Entries tells a read for an append by its size. If it gets none, Raft sends an empty append or nothing.
func (l pacedLog) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	r := l.replica
	if maxSize != maxAppendBytes && !l.Cached(lo, hi, maxSize) {
		maxSize = min(maxSize, storedStepBytes)
	}
	if r.Budget == nil || maxSize != maxAppendBytes {
		return l.Log.Entries(lo, hi, maxSize)
	}
	if lo < r.feedsUpTo {
		return l.Log.Entries(lo, min(hi, r.feedsUpTo), maxSize)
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
		f := &r.leader.followers[i]
		to, before, w := f.id, r.progress(f.id), r.Budget.window(f.id)
		if before.State != tracker.StateReplicate || before.Next > r.log.Last().Index {
			continue
		}
		if w.weight() > r.Budget.bytes/4 {
			waits = true
			continue
		}
		if r.feedsUpTo = r.preloaded(f, before.Next); r.feedsUpTo == 0 {
			waits = true
			continue
		}
		// Raft follows the answer to a heartbeat with one append.
		_ = r.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(uint64(to)), Term: new(r.leader.term)})
		r.feedsUpTo = 0
		if next := r.progress(to).Next; next > before.Next {
			sent, w.portions = true, append(w.portions, portion{r, next - 1, r.weight(before.Next-1, next-1), now})
		}
	}
	return sent, waits
}

// A preload is the entries from lo up to hi, which the kernel has cached once it is done.
type preload struct {
	lo, hi uint64
	done   bool
}

// preloaded returns the end of the entries from an index on that are quick to read, or zero if they are not yet.
func (r *Replica) preloaded(f *follower, next uint64) (hi uint64) {
	switch last, p := r.log.Last().Index, f.preload; {
	case next+fewEntries > r.log.Applied() || next <= r.log.Base(): // unapplied ones are in memory, as a rule
		return last + 1
	case p != nil && !p.done:
	case p != nil && p.lo <= next && next < p.hi:
		return p.hi
	case r.Budget.preloads < maxPreloads:
		p = &preload{lo: next, hi: r.log.EndWithin(next, min(next+preloadEntries, last+1), maxAppendBytes)}
		f.preload = p
		r.Budget.preloads++
		r.env.Preload(p.lo, p.hi, func() {
			r.Budget.preloads--
			p.done = true
		})
	}
	return 0
}
