// Package transfer moves memories between a cluster and JSON Lines of put bodies.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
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
	pageSize     int
	ownerCounted bool
	layout       memory.Hash // that its pages have had
	gotAgain     bool        // a line of this owner's has been made or left out by a get, which tells no layout
}

var errOldCluster = errors.New("the cluster is below store floor 3; upgrade it, or export with its own lethe binary")

var errOtherLayout = errors.New("a re-key has changed the names that it sees, and one file must not mix two layouts; export anew")

// checkLayout passes a page that has none, which is from an older node or gateway.
func (e *Exporter) checkLayout(page *api.Page) error {
	if e.layout = cmp.Or(e.layout, page.Layout); e.layout != cmp.Or(page.Layout, e.layout) {
		return errOtherLayout
	}
	return nil
}

// Exported counts what an Exporter has written.
type Exported struct {
	Memories int `json:"memories"`
	Owners   int `json:"owners"`
}

// A page with large embeddings must be fetched and rewritten within one validity.
const exportPageSize = 200

// All exports every owner.
func (e *Exporter) All(ctx context.Context) error {
	for request := (api.ListOwners{}); ; {
		page, err := remote.Call[api.Owners](ctx, e.Gateway, api.PathOwners, &request)
		if err != nil {
			return err
		}
		for _, owner := range page.Owners {
			if err := e.Owner(ctx, owner); err != nil {
				return err
			}
		}
		if page.Cursor == nil {
			return nil
		}
		request.Cursor = *page.Cursor
	}
}

// Owner exports one owner. A memory that is rewritten meanwhile may appear more than
// once, the newest last.
func (e *Exporter) Owner(ctx context.Context, owner string) error {
	if e.cluster == "" {
		nodes, err := remote.Call[api.Nodes](ctx, e.Gateway, api.PathNodes, nil)
		if err != nil {
			return err
		}
		e.cluster = nodes.Cluster
	}
	e.pageSize, e.ownerCounted, e.gotAgain = exportPageSize, false, false
	if err := e.walk(ctx, owner); err != nil || !e.gotAgain {
		return err
	}
	e.pageSize = 1
	_, err := e.read(ctx, owner, "", func(*api.Page) exportPage { return exportPage{} }) // for its layout
	return err
}
