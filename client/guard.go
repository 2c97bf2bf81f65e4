package client

import (
	"time"

	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// A Guard says what a piece of work, such as a run of a graph, has read and deleted of one owner.
type Guard struct {
	OwnerID OwnerID
	Epoch   uint64 // of its first read
	Era     uint64 // likewise
	Reads   []Read
	Deletes []Deleted
	// Partial says that the lists have only the names that are put, and the first read in each
	// namespace. That gets ErrConflict if a re-key of records has been open since the Era.
	Partial bool
}

// A Read is a Memory as the work has seen it.
type Read struct {
	Basis
	Era       uint64 // the read's
	Revision  uint64
	Derived   bool
	Ancestors []Source // if the read showed them
}

// Deleted is a Memory that the work has erased, with the Epoch and the Era of the EraseResult.
type Deleted struct {
	Basis
	Era uint64
}

// Guarded refuses a call's puts with ErrStaleEpoch if they could bring back what was erased since
// the guard's reads. A put of a derived record that was read keeps its ancestors.
func Guarded(g *Guard) CallOption {
	if g == nil {
		return func(*session.Request) {}
	}
	guard := &wire.Guard{OwnerID: g.OwnerID, Epoch: g.Epoch, Era: g.Era, Partial: g.Partial}
	for _, read := range g.Reads {
		guard.Reads = append(guard.Reads, wire.Read{Basis: read.pack(), Era: read.Era, Revision: read.Revision, Derived: read.Derived, Ancestors: packSources(read.Ancestors)})
	}
	for _, deleted := range g.Deletes {
		guard.Deletes = append(guard.Deletes, wire.Deleted{Basis: deleted.pack(), Era: deleted.Era})
	}
	return func(r *session.Request) { r.Guard = guard }
}

// ownerErasedAgo is zero only for an owner who was never erased.
func (a answer) ownerErasedAgo() time.Duration {
	if a.reply.OwnerErasedAt == 0 {
		return 0
	}
	return max(a.reply.Now.Sub(a.reply.OwnerErasedAt), time.Microsecond)
}
