package main

import (
	"context"
	"fmt"
	"io"

	"github.com/lanternway/lethe/internal/edge/api"
)

// ReopenCmd is `lethe reopen`.
type ReopenCmd struct {
	Owner string `short:"o" required:"" help:"The user or shared space."`
	RemoteFlags
}

// Run ends the closing that an erase gave an owner.
func (c *ReopenCmd) Run(ctx context.Context) error {
	return askOnce(ctx, &c.RemoteFlags, api.PathReopen, &api.Reopen{Owner: c.Owner}, func(w io.Writer, _ *struct{}) {
		fmt.Fprintf(w, "The owner is open. That is also so for a name that was never closed, so check the spelling of %+q.\n", c.Owner)
	})
}
