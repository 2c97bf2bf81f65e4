// Package transfer moves memories between a cluster and JSON Lines of put bodies.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// An Exporter writes each owner's memories oldest first, so that importing them
// brings back the order of a list.
type Exporter struct {
	Gateway  *remote.Gateway
	Out      io.Writer
	Progress func(Exported)           // called after each page; may be nil
	Escape   func(line string) string // may be nil
	Exported

	cluster      string
	pageSize     atomic.Int64
	ahead        readAhead // of owners
	text         []byte    // being written
	ownerCounted bool
	layout       memory.Hash // that its pages have had
	ownerID      memory.Hash // that this owner's pages have had
	gotAgain     bool        // a line of this owner's has been made or left out by a get, which tells no layout
	torn         bool        // as at mostTears
}

var errOldCluster = errors.New("the cluster is below store floor 3; upgrade it, or export with its own lethe binary")

var errOtherLayout = errors.New("a re-key has changed the names that it sees, and one file must not mix two layouts; export anew")

var errOtherOwner = errors.New("a re-key has given an owner's name to another, and one file must not mix the two; export anew")

// checkNames passes a page that has no layout or owner's id, which is from an older node or gateway.
func (e *Exporter) checkNames(page exportPage) error {
	if e.layout = cmp.Or(e.layout, page.layout); e.layout != cmp.Or(page.layout, e.layout) {
		return errOtherLayout
	}
	if e.ownerID = cmp.Or(e.ownerID, page.ownerID); e.ownerID != cmp.Or(page.ownerID, e.ownerID) {
		return errOtherOwner
	}
	return nil
}

// Exported counts what an Exporter has written.
type Exported struct {
	Memories int `json:"memories"`
	Owners   int `json:"owners"`
}

// A page with large embeddings must be fetched and rewritten within one validity.
const exportPageSize, exportPageBytes = 200, 768 << 10

// All exports every owner.
func (e *Exporter) All(ctx context.Context) error {
	for request := (api.ListOwners{Limit: new(wire.MaxLimit)}); ; {
		page, err := remote.Call[api.Owners](ctx, e.Gateway, api.PathOwners, &request)
		if err == nil {
			err = e.owners(ctx, page.Owners)
		}
		if err != nil || page.Cursor == nil {
			return err
		}
		request.Cursor = *page.Cursor
	}
}

// Owner exports one owner. A memory that is rewritten meanwhile may appear more than
// once, the newest last.
func (e *Exporter) Owner(ctx context.Context, owner string) error {
	return e.owners(ctx, []string{owner})
}

func (e *Exporter) owners(ctx context.Context, owners []string) error {
	if e.cluster == "" {
		nodes, err := remote.Call[api.Nodes](ctx, e.Gateway, api.PathNodes, nil)
		if err != nil {
			return err
		}
		e.cluster = nodes.Cluster
	}
	e.pageSize.Store(exportPageSize)
	stretches := make([]stretch, len(owners))
	for i, owner := range owners {
		stretches[i] = stretch{owner: owner, at: head}
	}
	return e.ahead.write(ctx, e, stretches)
}
