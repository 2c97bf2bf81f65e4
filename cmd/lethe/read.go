package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
)

// GetCmd is `lethe get`.
type GetCmd struct {
	NameFlags
	RemoteFlags
}

// Run prints a memory's value. With --json, a missing memory is a null and no failure.
func (c *GetCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		found, err := ask(ctx, out, api.PathGet, &api.Get{Name: c.name()}, func(w io.Writer, found *api.Found) {
			if found.Memory != nil {
				fmt.Fprintln(w, show.JSON(found.Memory.Value, false))
			}
		})
		if err == nil && found.Memory == nil && !c.JSON {
			return errors.New("no such memory: it was never saved, has expired or was erased. `lethe list` shows those that live")
		}
		return err
	})
}

// SelectionFlags are what list and search share.
type SelectionFlags struct {
	ScopeFlags
	Filter decodedFlag[json.RawMessage] `placeholder:"JSON" help:"Conditions on fields of the value, $created_at or $updated_at, such as '{\"kind\": \"fact\"}'."`
	Limit  *int                         `placeholder:"N" help:"At most this many, up to 1000 (default: 20 in a list, 10 in a search)."`
}

func (f *SelectionFlags) selection() api.Selection {
	return api.Selection{Owner: f.Owner, Namespace: f.Namespace.labels, Filter: f.Filter.value, Limit: f.Limit}
}

// ListCmd is `lethe list`.
type ListCmd struct {
	SelectionFlags
	Cursor string `help:"Go on from the previous page."`
	RemoteFlags
}

// Run prints a page of memories, last written first.
func (c *ListCmd) Run(ctx context.Context) error {
	return askOnce(ctx, &c.RemoteFlags, api.PathList, &api.List{Selection: c.selection(), Cursor: c.Cursor}, show.Page)
}

// SearchCmd is `lethe search`.
type SearchCmd struct {
	SelectionFlags
	Query     string                 `short:"q" placeholder:"TEXT" help:"The words to look for. With --embedding, both count."`
	Words     []string               `arg:"" optional:"" help:"The same as --query."`
	Embedding decodedFlag[[]float32] `placeholder:"JSON" help:"The list of numbers to compare with."`
	Fields    []string               `placeholder:"NAME" help:"Look for the words only in these fields of the value, such as text,meta.title."`
	HalfLife  *secondsFlag           `placeholder:"30d" help:"Halve a memory's score for each such span of its age."`
	Offset    int                    `placeholder:"N" help:"Skip this many of the best."`
	RemoteFlags
}

// Run prints the memories that match best, best first.
func (c *SearchCmd) Run(ctx context.Context) error {
	query := strings.TrimSpace(c.Query + " " + strings.Join(c.Words, " "))
	search := &api.Search{Selection: c.selection(), Query: query, Embedding: c.Embedding.value, Offset: c.Offset}
	search.Fields, search.HalfLife = c.Fields, (*float64)(c.HalfLife)
	return askOnce(ctx, &c.RemoteFlags, api.PathSearch, search, func(w io.Writer, hits *api.Hits) { show.Memories(w, hits.Memories) })
}
