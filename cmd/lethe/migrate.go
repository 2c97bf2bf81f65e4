package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// MigrateCmd is `lethe migrate`.
type MigrateCmd struct {
	List     MigrateListCmd     `cmd:"" default:"withargs" help:"List the migrations, and the progress of the open one."`
	Start    MigrateStartCmd    `cmd:"" help:"Give memories new names, while the old ones go on working."`
	Show     MigrateShowCmd     `cmd:"" help:"Show one migration's progress, rate and time left."`
	Pause    MigratePauseCmd    `cmd:"" help:"Stop moving rows for now."`
	Resume   MigrateResumeCmd   `cmd:"" help:"Go on moving rows."`
	Throttle MigrateThrottleCmd `cmd:"" help:"Change how fast rows move."`
	Commit   MigrateCommitCmd   `cmd:"" help:"Retire the old names, for good."`
	Rollback MigrateRollbackCmd `cmd:"" help:"Prove and restore the old names, and retire the new."`
	Report   MigrateReportCmd   `cmd:"" help:"Show what a rollback proved."`
	Verify   MigrateVerifyCmd   `cmd:"" help:"Check a rollback's report from its JSON, without a cluster."`
}

// MigrationFlags name a migration.
type MigrationFlags struct {
	Name string `arg:"" help:"The migration's name."`
	RemoteFlags
}

func (f *MigrationFlags) migration() *api.Migration { return &api.Migration{Name: f.Name} }

// MigrateStartCmd is `lethe migrate start`.
type MigrateStartCmd struct {
	MigrationFlags
	Version memory.Version            `required:"" placeholder:"N" help:"The first app version that uses the new names."`
	From    decodedFlag[wire.Pattern] `required:"" placeholder:"JSON" help:"The old names, such as '{\"namespace\": [\"notes\"], \"key\": \"{id}\"}'."`
	To      decodedFlag[wire.Pattern] `required:"" placeholder:"JSON" help:"The new names, with the same variables."`
	Field   []string                  `placeholder:"OLD=NEW" sep:"none" help:"Rename a field in the values of those rows. May be repeated."`
	Rate    *rateFlag                 `placeholder:"N" help:"Rows a second per node, or max."`
	HandTo  []string                  `placeholder:"PREFIX" sep:"none" help:"Let the keys that are confined to this prefix of owners gain the renamed owners. May be repeated."`
	DryRun  bool                      `help:"Change nothing; count what would move and what collides."`
	Wait    bool                      `help:"Return once every row has moved, and show progress meanwhile."`
}

// Run starts a migration. It always waits for the check for collisions, so that
// a refusal fails the command.
func (c *MigrateStartCmd) Run(ctx context.Context) error {
	fields, err := c.fields()
	if err != nil {
		return err
	}
	start := &api.StartMigration{
		Migration: wire.Migration{Name: c.Name, Version: c.Version, From: c.From.value, To: c.To.value, Fields: fields},
		DryRun:    c.DryRun, RowsPerSecond: (*int)(c.Rate), HandTo: c.HandTo,
	}
	return c.drive(ctx, api.PathMigrationStart, start, func(m *wire.MigrationStatus) bool {
		return m.State == wire.Preparing || c.Wait && m.State == wire.Moving
	})
}

func (c *MigrateStartCmd) fields() (map[string]string, error) {
	if len(c.Field) == 0 {
		return nil, nil
	}
	fields := map[string]string{}
	for _, pair := range c.Field {
		old, renamed, isPair := strings.Cut(pair, "=")
		if !isPair {
			return nil, wrongUsage("--field %q is not OLD=NEW", pair)
		}
		if _, twice := fields[old]; twice {
			return nil, wrongUsage("--field renames %q twice; give each field one new name", old)
		}
		fields[old] = renamed
	}
	return fields, nil
}

// warnIfFinal tells of a migration whose version the floor has reached. A key that cannot see the floor goes without.
func warnIfFinal(ctx context.Context, out console, m *wire.MigrationStatus) {
	floor, err := remote.Call[wire.FloorStatus](ctx, out.Gateway, api.PathFloorGet, &api.Fleet{Fleet: memory.AppFleet})
	if err == nil && floor.Floor >= m.Version {
		fmt.Fprintf(os.Stderr, "Warning: the app floor is already %d, so a migration for version %d cannot be rolled back.\n", floor.Floor, m.Version)
	}
}

// MigrateCommitCmd is `lethe migrate commit`.
type MigrateCommitCmd struct {
	MigrationFlags
	Wait bool `help:"Return once it is committed, and show meanwhile what it waits for."`
}

// Run starts a commit, or reports on it.
func (c *MigrateCommitCmd) Run(ctx context.Context) error {
	return c.drive(ctx, api.PathMigrationCommit, c.migration(), func(m *wire.MigrationStatus) bool { return c.Wait && !ended(m) })
}

// MigrateRollbackCmd is `lethe migrate rollback`.
type MigrateRollbackCmd struct {
	MigrationFlags
	// Off for the reason given at FloorRaiseCmd.Evict, which also says what it gains and when to turn it on.
	Evict bool `help:"Refuse the renewals of leases at or above the migration's version, rather than wait for their processes to stop."`
	Wait  bool `help:"Return once it is rolled back, and show progress meanwhile."`
}

// Run starts a rollback, or reports on it.
func (c *MigrateRollbackCmd) Run(ctx context.Context) error {
	rollback := &api.Rollback{Migration: *c.migration(), Evict: c.Evict}
	return c.drive(ctx, api.PathMigrationRollback, rollback, func(m *wire.MigrationStatus) bool { return c.Wait && !ended(m) })
}

func ended(m *wire.MigrationStatus) bool {
	return slices.Contains([]wire.MigrationState{wire.Committed, wire.RolledBack, wire.Refused, wire.Counted}, m.State)
}

// drive makes a call, follows the migration while it is pending, and prints
// where it stands.
func (f *MigrationFlags) drive(ctx context.Context, path string, body any, pending func(*wire.MigrationStatus) bool) error {
	return f.with(func(out console) error {
		m, err := remote.Call[wire.MigrationStatus](ctx, out.Gateway, path, body)
		if err != nil {
			return err
		}
		start, starts := body.(*api.StartMigration)
		if starts { // repeating a start would run a refused one again
			path, body = api.PathMigrationGet, f.migration()
			warnIfFinal(ctx, out, m)
		}
		if m, err = watch(ctx, out, m, path, body, pending); err != nil {
			return err
		}
		if m.State == wire.Refused {
			err = errors.New("the migration was refused, and nothing has moved")
		} else if undone := m.CheckStarted(); starts && undone != nil {
			err = errors.New(undone.Error()) // no refusal, since the start may have taken effect
		}
		err = errors.Join(err, printMigration(ctx, out, m, func(w io.Writer) { show.Migration(w, m) }))
		if starts && m.State == wire.Counted && m.ToMove > 0 {
			reportAbsentFields(ctx, out.Gateway, start.Migration)
		}
		return err
	})
}

func watch(ctx context.Context, out console, m *wire.MigrationStatus, path string, body any, pending func(*wire.MigrationStatus) bool) (*wire.MigrationStatus, error) {
	return follow(ctx, out, m, path, body, func(m *wire.MigrationStatus) bool { return !pending(m) }, show.Progress)
}

// printMigration adds the name of a collision's example, which only the row holds.
func printMigration(ctx context.Context, out console, m *wire.MigrationStatus, words func(io.Writer)) error {
	reply := struct {
		wire.MigrationStatus
		Example *api.Name `json:"collision_name,omitzero"`
	}{MigrationStatus: *m}
	if m.Collision != nil {
		located, err := remote.Call[api.Located](ctx, out.Gateway, api.PathLocate, &m.Collision.Row)
		if errors.Is(err, memory.Forbidden) {
			fmt.Fprintln(os.Stderr, "To name the row that collides, run `lethe migrate show` with a key that may also read.")
			return out.print(reply, words)
		}
		if err != nil {
			return errors.Join(out.print(reply, words), fmt.Errorf("cannot name the row that collides: %v", err)) //nolint:errorlint // not the command's own refusal
		}
		reply.Example = located.Name
	}
	return out.print(reply, func(w io.Writer) {
		if words(w); m.Collision != nil {
			show.Collision(w, reply.Example)
		}
	})
}
