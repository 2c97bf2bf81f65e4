package main

import (
	"context"
	"fmt"
	"io"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// MigrateListCmd is `lethe migrate list`.
type MigrateListCmd struct{ RemoteFlags }

// Run lists every migration.
func (c *MigrateListCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		status, err := remote.Call[wire.Status](ctx, out.Gateway, api.PathStatus, struct{}{})
		if err != nil {
			return err
		}
		reply := struct {
			Migrations []wire.MigrationStatus `json:"migrations"`
		}{status.Migrations}
		return out.print(reply, func(w io.Writer) {
			show.Migrations(w, status.Migrations)
			if last := len(status.Migrations) - 1; last >= 0 && !ended(&status.Migrations[last]) {
				fmt.Fprintln(w)
				show.Migration(w, &status.Migrations[last])
			}
		})
	})
}

// MigrateShowCmd is `lethe migrate show`.
type MigrateShowCmd struct {
	MigrationFlags
	Wait bool `help:"Return once the step under way is done, and show progress meanwhile."`
}

// Run prints one migration.
func (c *MigrateShowCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		m, err := remote.Call[wire.MigrationStatus](ctx, out.Gateway, api.PathMigrationGet, c.migration())
		if err != nil {
			return err
		}
		m, err = watch(ctx, out, m, api.PathMigrationGet, c.migration(), func(m *wire.MigrationStatus) bool {
			return c.Wait && m.State != wire.Moved && !ended(m)
		})
		if err != nil {
			return err
		}
		return printMigration(ctx, out, m, func(w io.Writer) {
			show.Layout(w, m)
			show.Migration(w, m)
		})
	})
}

// MigrateReportCmd is `lethe migrate report`.
type MigrateReportCmd struct{ MigrationFlags }

// Run prints a rollback's report.
func (c *MigrateReportCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		m, err := remote.Call[wire.MigrationStatus](ctx, out.Gateway, api.PathMigrationGet, c.migration())
		if err != nil {
			return err
		}
		if m.Report == nil {
			return memory.Errorf(memory.NotFound, "%s is %s, and only a rollback that has restored rows leaves a report; see `lethe migrate show`", m.Name, m.State)
		}
		return out.print(m.Report, func(w io.Writer) { show.Report(w, m.Report) })
	})
}
