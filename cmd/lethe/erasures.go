package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// ErasuresCmd is `lethe erasures`.
type ErasuresCmd struct {
	Cursor string `help:"Go on from the cursor of an earlier run, and not from 30 days ago."`
	Follow bool   `short:"f" help:"Wait for further erases, also while the cluster cannot be reached."`
	RemoteFlags
}

// Run prints the feed of erases, page by page.
func (c *ErasuresCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		body := &api.ListErasures{Cursor: c.Cursor, Limit: new(wire.MaxLimit)}
		err := c.printPages(ctx, out, body)
		if body.Cursor != c.Cursor || err == nil {
			fmt.Fprintf(os.Stderr, "Go on from here with --cursor %s\n", body.Cursor)
		}
		return err
	})
}

func (c *ErasuresCmd) printPages(ctx context.Context, out console, body *api.ListErasures) error {
	for reached, failing := false, false; ; {
		page, err := remote.Call[api.Erasures](ctx, out.Gateway, api.PathErasures, body)
		if c.Follow && reached && ctx.Err() == nil && (errors.Is(err, memory.Unavailable) || errors.Is(err, memory.Overloaded)) {
			if !failing {
				fmt.Fprintf(os.Stderr, "Waiting: %v\n", err)
			}
			failing, _ = true, pause(ctx) // the next call tells of an interruption
			continue
		}
		if err == nil && (len(page.Erasures) > 0 || !reached) {
			err = out.print(page, func(w io.Writer) { show.Erasures(w, page) })
		}
		if err != nil {
			return err
		}
		if body.Cursor, reached, failing = page.Cursor, true, false; c.Follow {
			body.WaitSeconds = 20
		} else if len(page.Erasures) < *body.Limit {
			return nil
		}
	}
}
