package main

import (
	"context"
	"fmt"
	"io"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// StatsCmd is `lethe stats`.
type StatsCmd struct {
	Owner string `short:"o" required:"" help:"The user or shared space."`
	RemoteFlags
}

// Run prints how much an owner has.
func (c *StatsCmd) Run(ctx context.Context) error {
	return askOnce(ctx, &c.RemoteFlags, api.PathStats, &api.GetStats{Owner: c.Owner}, func(w io.Writer, stats *wire.Stats) {
		fmt.Fprintf(w, "%s, %s.\n", show.Count(stats.Memories, "memory", "memories"), show.Count(stats.Bytes, "byte", "bytes"))
	})
}
