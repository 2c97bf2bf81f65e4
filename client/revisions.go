package client

import (
	"context"
	"sort"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A RevisionsRequest asks which revisions are live in a namespace and below it.
type RevisionsRequest struct {
	Owner     string
	Namespace []string
	From      uint64 // the lowest of interest
}

// A Run is the revisions from its first number to its second.
type Run = wire.Run

// A RevisionsResult is of one moment. What an earlier read with the same OwnerID and
// Era showed at one of these revisions may be handed on until the Validity lapses.
type RevisionsResult struct {
	Runs     []Run // the highest first
	Validity Validity
	OwnerID  OwnerID
	Era      uint64
}

// Has reports whether a revision is live.
func (r *RevisionsResult) Has(revision uint64) bool {
	i := sort.Search(len(r.Runs), func(i int) bool { return r.Runs[i][0] <= revision })
	return i < len(r.Runs) && revision <= r.Runs[i][1]
}

// Revisions confirms at once more records than one reply could hold.
func (c *Client) Revisions(ctx context.Context, r RevisionsRequest, options ...CallOption) (RevisionsResult, error) {
	op := wire.Op{Kind: wire.ListRevisions, Namespace: memory.NewNamespace(r.Namespace...), Row: wire.RowRef{Revision: r.From}}
	return one(ctx, c, operation{Op: op, owner: r.Owner}, options, func(a answer) (RevisionsResult, error) {
		var runs wire.Runs
		err := codec.Decode(a.Report, &runs)
		return RevisionsResult{runs, a.validity, a.reply.Place, a.reply.Era}, err
	})
}
