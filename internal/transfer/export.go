// Package transfer moves memories between a cluster and JSON Lines of put bodies.
package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/lanternway/lethe/internal/api"
	"github.com/lanternway/lethe/internal/remote"
	"github.com/lanternway/lethe/internal/wire"
)

// An Exporter writes each owner's memories oldest first, so that importing them
// brings back the order of a list.
type Exporter struct {
	Gateway  *remote.Gateway
	Out      io.Writer
	Progress func(Exported) // called after each page; may be nil
	Exported

	cluster  string
	pageSize int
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

// Owner exports one owner. A memory that is written meanwhile leaves its place
// for the head of the list, so the export goes on until one read reaches from
// the head to what it has already written. Such a memory may appear twice, the
// newer last.
func (e *Exporter) Owner(ctx context.Context, owner string) error {
	if e.cluster == "" {
		nodes, err := remote.Call[api.Nodes](ctx, e.Gateway, api.PathNodes, nil)
		if err != nil {
			return err
		}
		e.cluster = nodes.Cluster
	}
	e.pageSize = exportPageSize

	// A list runs newest first. Walk down it keeping only the cursors, and come
	// back up reading each page anew: content that is kept would lapse.
	var written uint64 // the highest revision
	var done *string   // everything behind this cursor is written
	for cursors := []string{""}; len(cursors) > 0; {
		cursor := cursors[len(cursors)-1]
		page, err := e.read(ctx, owner, cursor, written, done)
		if err != nil {
			return err
		}
		if page.older != nil {
			cursors = append(cursors, *page.older)
			continue
		}
		if _, err := e.Out.Write(page.lines); err != nil {
			return err
		}
		if written == 0 && page.count > 0 {
			e.Owners++
		}
		cursors, written, done = cursors[:len(cursors)-1], page.written, &cursor
		e.Memories += page.count
		if e.Progress != nil {
			e.Progress(e.Exported)
		}
	}
	return nil
}

// An exportPage has either lines to write, or the cursor of older memories that
// must be written first.
type exportPage struct {
	older   *string
	lines   []byte
	count   int
	written uint64 // the highest revision, once the lines are written
}

func (e *Exporter) read(ctx context.Context, owner, cursor string, written uint64, done *string) (out exportPage, err error) {
	for {
		list := &api.List{Selection: api.Selection{Owner: owner, Limit: new(e.pageSize), WithEmbeddings: true}, Cursor: cursor}
		err = e.Gateway.Send(ctx, remote.Request{Path: api.PathList, Body: list, Validity: wire.MaxValidity}, func(reply []byte) error {
			var page api.Page
			if err := json.Unmarshal(reply, &page); err != nil {
				return err
			}
			out = e.prepare(&page, written, done)
			return nil
		})
		if !errors.Is(err, remote.ErrLapsed) || e.pageSize == 1 {
			return out, err
		}
		e.pageSize = max(1, e.pageSize/4)
	}
}

func (e *Exporter) prepare(page *api.Page, written uint64, done *string) exportPage {
	overlaps := len(page.Memories) > 0 && page.Memories[len(page.Memories)-1].Revision <= written
	if page.Cursor != nil && !overlaps && (done == nil || *page.Cursor != *done) {
		return exportPage{older: page.Cursor}
	}
	out := exportPage{written: written}
	for _, m := range slices.Backward(page.Memories) {
		if m.Revision > written {
			out.lines = api.AppendLine(out.lines, api.LineOf(e.cluster, &m, page.Epoch))
			out.count, out.written = out.count+1, m.Revision
		}
	}
	return out
}
