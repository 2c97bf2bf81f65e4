package main

import (
	"context"
	"fmt"
	"io"
	"strconv"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// rateFlag is rows a second per node.
type rateFlag int

func (f *rateFlag) UnmarshalText(text []byte) error {
	switch rate, err := strconv.Atoi(string(text)); {
	case string(text) == "max":
		*f = wire.Unthrottled
	case string(text) == "default":
		*f = 0
	case err != nil || rate < 1:
		return fmt.Errorf("%q is not a number of rows from 1, max or default; to stop, use `lethe migrate pause`", text)
	default:
		*f = rateFlag(rate)
	}
	return nil
}

// MigratePauseCmd is `lethe migrate pause`.
type MigratePauseCmd struct{ MigrationFlags }

// Run pauses a migration. Both names go on working.
func (c *MigratePauseCmd) Run(ctx context.Context) error { return c.pace(ctx, new(true), nil) }

// MigrateResumeCmd is `lethe migrate resume`.
type MigrateResumeCmd struct{ MigrationFlags }

// Run resumes a migration.
func (c *MigrateResumeCmd) Run(ctx context.Context) error { return c.pace(ctx, new(false), nil) }

// MigrateThrottleCmd is `lethe migrate throttle`.
type MigrateThrottleCmd struct {
	MigrationFlags
	Rate rateFlag `arg:"" help:"Rows a second per node, max or default."`
}

// Run sets a migration's pace.
func (c *MigrateThrottleCmd) Run(ctx context.Context) error {
	return c.pace(ctx, nil, new(int(c.Rate)))
}

func (f *MigrationFlags) pace(ctx context.Context, paused *bool, rate *int) error {
	pace := &api.Pace{Migration: *f.migration(), Paused: paused, RowsPerSecond: rate}
	return askOnce(ctx, &f.RemoteFlags, api.PathMigrationPace, pace, func(w io.Writer, m *wire.MigrationStatus) {
		if rate != nil {
			fmt.Fprintf(w, "The pace is now %s.\n", show.Pace(m.RowsPerSecond))
		}
		show.Migration(w, m)
	})
}
