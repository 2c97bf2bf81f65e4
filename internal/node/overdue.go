package node

import (
	"sync"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

const overdueWords = "the answer may lack a record that a shortened lifetime or a new policy has ended. The backup target does not have that evidence yet, " +
	"so a restore could bring the record back. Try again once the target is back; `lethe backup status` shows when"

var (
	errOverdue = memory.Errorf(memory.Unavailable, overdueWords)
	// A refusal that the log has made is remembered, so the caller must not be told to try another attempt.
	errRefusalOverdue = memory.Errorf(wire.Unconfirmed, overdueWords)
)

// overdue is a shard.Overdue for reads, which run off the loop.
type overdue struct {
	mu    sync.Mutex
	index shard.Overdue
	clear atomic.Pointer[shard.State] // the last whose policies the target had, or nil

	lasting atomic.Bool // the target has been away for evidencePatience, so callers are to stop trying
}

func (o *overdue) adopted(next *shard.State) {
	if next.HasShippedRules() {
		o.clear.Store(next)
	}
}

func (o *overdue) shipped(stream wire.Stream, note uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.index.Shipped(stream, note)
}

// isOverdue reports, on any goroutine, whether a response rests on evidence that the target may lack.
func (s *shardGroup) isOverdue(req *wire.Request, resp *wire.Response) bool {
	state := s.reads.State()
	if !state.Founded() { // its journal has gone since the read
		return shard.ShowsAbsence(req, resp)
	}
	return state.MayBeOverdue() && shard.ShowsAbsence(req, resp) && s.owesEnd(state, state, req, resp)
}

// owesEnd looks at this shard's journal, for itself or for a child.
func (s *shardGroup) owesEnd(own, answering *shard.State, req *wire.Request, resp *wire.Response) bool {
	n, o, j := s.node, &s.shipper.overdue, own.Journal()
	o.mu.Lock()
	if j.Shipped = o.index.Shipped(j.Stream, j.Shipped); o.index.Lacks(own) {
		o.catchUp(n, own)
	}
	owes := o.index.Lacks(own) || o.index.Concerns(answering, req, resp)
	o.mu.Unlock()
	if owes || !j.AwaitsParent() {
		return owes
	}
	parent := (*n.shards.Load())[j.Parent.Shard]
	if parent == nil {
		return true
	}
	theirs := parent.reads.State()
	return theirs.Journal().Stream != j.Stream || theirs.Journal().Last.Note < j.Parent.Note || parent.owesEnd(theirs, answering, req, resp)
}

// catchUp leaves a failure of the disk to the shipper, which reads the same notes.
func (o *overdue) catchUp(n *Node, own *shard.State) {
	_ = n.read(func(r kv.Reader) error {
		o.index.CatchUp(r, own, o.clear.Load())
		return nil
	})
}
