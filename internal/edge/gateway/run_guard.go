package gateway

import (
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/edge/api"
)

// eraseMargin is the least time from the erase of an owner or a namespace to its reply. A run knows when that erase was only to within
// a read's round trip or a new leader's lag, and is refused in doubt. The margin spares one that begins after the reply.
const eraseMargin = 50 * time.Millisecond

func guardOf(g *api.Guard) *client.Guard {
	if g == nil {
		return nil
	}
	guard := &client.Guard{OwnerID: g.OwnerID, Epoch: g.Epoch, Era: g.Era, Partial: g.Partial}
	for _, read := range g.Reads {
		guard.Reads = append(guard.Reads, client.Read{
			Basis: client.Basis(read.Basis), Era: read.Era, Revision: read.Revision, Derived: read.Derived, Ancestors: sources[client.Source](read.Ancestors),
		})
	}
	for _, deleted := range g.Deletes {
		guard.Deletes = append(guard.Deletes, client.Deleted{Basis: client.Basis(deleted.Basis), Era: deleted.Era})
	}
	return guard
}
