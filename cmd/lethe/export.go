package main

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/cli/transfer"
	"github.com/lanternway/lethe/internal/edge/api"
)

// ExportCmd is `lethe export`.
type ExportCmd struct {
	Owner *string `short:"o" help:"Export only this owner (default: all)."`
	RemoteFlags
}

// Run writes JSON Lines to standard output, and all else to standard error.
func (c *ExportCmd) Run(ctx context.Context) error {
	debug.SetGCPercent(400) // pages make much garbage, and few are kept
	summaryAsJSON := c.JSON
	c.JSON = false // a refusal must not land among the memories
	return c.with(func(out console) (err error) {
		if err := out.CheckStoreFloor(ctx); err != nil {
			return err
		}
		var ticker show.Ticker
		exporter := transfer.Exporter{Gateway: out.Gateway, Out: os.Stdout, Progress: func(counts transfer.Exported) {
			if ticker.Due() {
				fmt.Fprintf(os.Stderr, "%s so far\n", describeExport(counts))
			}
		}}
		if stdoutIsTerminal() {
			exporter.Escape = show.SafeLines
		}
		if c.Owner != nil {
			err = exporter.Owner(ctx, *c.Owner)
		} else {
			err = exporter.All(ctx)
		}
		switch {
		case err != nil:
			return fmt.Errorf("the export is incomplete: %w", err)
		case summaryAsJSON:
			fmt.Fprintf(os.Stderr, "%s\n", api.Append(nil, exporter.Exported))
		default:
			fmt.Fprintf(os.Stderr, "Exported %s.\n", describeExport(exporter.Exported))
		}
		return nil
	})
}

func describeExport(counts transfer.Exported) string {
	return show.Count(counts.Memories, "memory", "memories") + " of " + show.Count(counts.Owners, "owner", "owners")
}
