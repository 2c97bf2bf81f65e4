package evidence

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/store/shard/journal"
	"github.com/lanternway/lethe/internal/store/shard/rules"
	"github.com/lanternway/lethe/internal/wire"
)

const overdueWords = "the answer may lack a record that a shortened lifetime or a new policy has ended. The backup target does not have that evidence yet, " +
	"so a restore could bring the record back. Try again once the target is back; `lethe backup status` shows when"

var (
	errOverdue = memory.Errorf(memory.Unavailable, overdueWords)
	// ErrRefusalOverdue replaces a refusal that the log has made. That is remembered, so the caller must not be told to try another attempt.
	ErrRefusalOverdue = memory.Errorf(wire.Unconfirmed, overdueWords)
)

// overdue is a journal.Overdue for reads, which run off the loop.
type overdue struct {
	mu    sync.RWMutex
	index journal.Overdue
	clear atomic.Pointer[rules.Rules] // the last whose policies the target had, or nil

	lasting atomic.Bool // the target has been away for patience, so callers are to stop trying
}

// Adopted follows each change of the state.
func (s *Shipper) Adopted(next *shard.State) {
	if next.Journaled().HasShippedRules() {
		s.overdue.clear.Store(next.Rules())
	}
	before := s.logged
	if s.logged = next.Journal().Shipped; s.logged > before && !s.logging && len(s.waiting) > 0 { // the next leader has logged it
		s.loop.At(s.loop.Now(), func(time.Duration) { s.Settle() })
	}
}

func (o *overdue) shipped(stream wire.Stream, note uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.index.Shipped(stream, note)
}

// IsClear reports that no read so far needs CheckRead. Unlike that, it never waits for the disk.
func (s *Shipper) IsClear() bool {
	state := s.shard.Shown()
	return state.Founded() && !state.Journaled().MayBeOverdue()
}

// CheckRead returns a refusal in place of a response that rests on evidence which the target may lack.
// If it reports again, it has done a turn's work on its index, and must be asked once more.
func (s *Shipper) CheckRead(req *wire.Request, resp *wire.Response) (refusal *wire.Response, again bool) {
	switch {
	case resp.Err != nil:
	case s.shard.Shown().Journaled().MayBeOverdue() && journal.ShowsAbsence(req, resp) && s.indexOverdue():
		return nil, true
	case s.isOverdue(req, resp):
		return &wire.Response{Err: errOverdue, Settled: s.overdue.lasting.Load()}, false
	}
	return nil, false
}

// indexOverdue does a turn's work on that index, on any goroutine, and reports whether more is left.
// An answer that came before then would have to wait for every note.
func (s *Shipper) indexOverdue() (more bool) {
	own, o := s.shard.Shown(), &s.overdue
	o.mu.Lock()
	j, more := o.catchUp(s.shard, own)
	o.mu.Unlock()
	if more || !j.AwaitsParent() {
		return more
	}
	parent := s.shard.ShipperOf(j.Parent.Shard)
	return parent != nil && holdsSplit(parent.shard.Shown(), j) && parent.indexOverdue()
}

// isOverdue reports, on any goroutine, whether a response rests on evidence that the target may lack.
func (s *Shipper) isOverdue(req *wire.Request, resp *wire.Response) bool {
	state := s.shard.Shown()
	if !state.Founded() { // its journal has gone since the read
		return journal.ShowsAbsence(req, resp)
	}
	return state.Journaled().MayBeOverdue() && journal.ShowsAbsence(req, resp) && s.owesEnd(state, state, req, resp)
}

// owesEnd looks at this shard's journal, for itself or for a child.
func (s *Shipper) owesEnd(own, answering *shard.State, req *wire.Request, resp *wire.Response) bool {
	o := &s.overdue
	o.mu.Lock()
	j, _ := o.catchUp(s.shard, own)
	owes := o.index.Lacks(own.Journaled()) || o.index.Concerns(answering.Journaled(), req, resp)
	o.mu.Unlock()
	if owes || !j.AwaitsParent() {
		return owes
	}
	parent := s.shard.ShipperOf(j.Parent.Shard)
	if parent == nil {
		return true
	}
	theirs := parent.shard.Shown()
	return !holdsSplit(theirs, j) || parent.owesEnd(theirs, answering, req, resp)
}

// holdsSplit reports whether a parent's journal goes as far as the note at which a child's begins.
func holdsSplit(parent *shard.State, child backup.Journal) bool {
	return parent.Journal().Stream == child.Stream && parent.Journal().Last.Note >= child.Parent.Note
}

// catchUp returns the journal with all that is known to be shipped. It leaves a failure of the disk
// to the shipper, which reads the same notes.
func (o *overdue) catchUp(of Shard, own *shard.State) (j backup.Journal, more bool) {
	j = own.Journal()
	if j.Shipped = o.index.Shipped(j.Stream, j.Shipped); o.index.Lacks(own.Journaled()) {
		_ = of.Read(func(r kv.Reader) error {
			more = o.index.CatchUp(r, own.Journaled(), o.clear.Load())
			return nil
		})
	}
	return j, more
}
