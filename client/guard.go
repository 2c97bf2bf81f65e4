package client

import (
	"time"

	"github.com/lanternway/lethe/internal/edge/session"
	"github.com/lanternway/lethe/internal/wire"
)

// A Guard says what a piece of work, such as a run of a graph, has read and deleted of one owner.
type Guard struct {
	OwnerID OwnerID
	Epoch   uint64 // of its first read
	Reads   []Read
	Deletes []Basis // its own, each with the epoch that it made
	// Partial says that the lists have only the names that are put, and the first read in each
	// namespace. That gets ErrConflict once a re-key has renamed records.
	Partial bool
}

// A Read is a Memory as the work has seen it.
type Read struct {
	Basis
	Revision  uint64
	Derived   bool
	Ancestors []Source // if the read showed them
}

// Guarded refuses a call's puts with ErrStaleEpoch if they could bring back what was erased since
// the guard's reads. A put of a derived record that was read keeps its ancestors. It needs store floor 5.
func Guarded(g *Guard) CallOption {
	if g == nil {
		return func(*session.Request) {}
	}
	guard := &wire.Guard{OwnerID: g.OwnerID, Epoch: g.Epoch, Deletes: packBases(g.Deletes), Partial: g.Partial}
	for _, read := range g.Reads {
		guard.Reads = append(guard.Reads, wire.Read{Basis: read.pack(), Revision: read.Revision, Derived: read.Derived, Ancestors: packSources(read.Ancestors)})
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
