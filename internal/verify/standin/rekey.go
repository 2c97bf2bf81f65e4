package standin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/control"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/ledger"
	"github.com/lanternway/lethe/internal/wire"
)

// A rekeying is the act that moves records to the new layout, lets a tenth
// of the fleet use it, and rolls it back. The erases keep step with the rows.
type rekeying struct {
	*director
	cfg       Config
	migration client.Migration
	status    *client.MigrationStatus
}

func (d *director) rekey(ctx context.Context) error {
	p := d.current()
	r := &rekeying{director: d, cfg: p.Config, migration: p.migration(p.Version + 1)}
	if err := d.metered(ctx, "check and re-key", func() error { return r.move(ctx) }); err != nil {
		return err
	}
	if err := d.metered(ctx, "roll back", func() error { return r.rollBack(ctx) }); err != nil {
		return err
	}
	d.report.Rekey = &r.status.Counts
	if err := control.VerifyRollback(r.status.Report); err != nil {
		d.report.Verdict.note(ledger.Broken(5, "the rollback's report does not hold: %v", err))
	}
	finish := func(p *plan) { p.NewLayout, p.RolledBack, p.ErasesDue = false, true, p.Erases }
	return d.awaitCrews(ctx, "the last erases", finish, func(a *account) (string, bool) {
		return fmt.Sprintf("%d erases", a.Erased), a.Erased == int64(p.Erases)
	})
}

func (r *rekeying) move(ctx context.Context) error {
	start := func() (*client.MigrationStatus, error) {
		return r.client.StartMigration(ctx, r.migration, client.MigrationOptions{RowsPerSecond: r.cfg.RekeyRate})
	}
	r.scene("check for collisions")
	if err := r.repeat(ctx, start, r.in(client.Moving, client.Moved)); err != nil {
		return err
	}
	r.scene("re-key")
	r.change(func(p *plan) { p.NewLayout = true })
	if err := r.shift(ctx, max(r.cfg.Processes/10, 1)); err != nil {
		return err
	}
	return r.pass(ctx, "re-key", start, client.Moved, func(c *wire.Counts) (done, all uint64) { return c.Moved, c.ToMove })
}

func (r *rekeying) rollBack(ctx context.Context) error {
	if err := r.shift(ctx, 0); err != nil {
		return err
	}
	if err := r.pace(ctx, r.cfg.RekeyRate); err != nil {
		return err
	}
	ask := func() (*client.MigrationStatus, error) {
		return r.client.RollBackMigration(ctx, r.migration.Name, false)
	}
	return r.pass(ctx, "roll back", ask, client.RolledBack, func(c *wire.Counts) (done, all uint64) {
		return c.Restored - c.MappedBack + c.LeftOutErased + c.LeftOutExpired, c.Moved
	})
}

// pass follows the rows to a goal. One node moves all of a giant's, so it would
// keep the whole cluster waiting; once little else is left, the throttle comes off.
func (r *rekeying) pass(
	ctx context.Context, scene string, ask func() (*client.MigrationStatus, error), goal wire.MigrationState, rows func(*wire.Counts) (done, all uint64),
) error {
	arrived := r.in(goal)
	err := r.repeat(ctx, ask, func() bool {
		done, all := rows(&r.status.Counts)
		return arrived() || r.cfg.Giants > 0 && done+uint64(r.cfg.Giants*giantRecords/r.cfg.RekeyOneIn) >= all
	})
	if err != nil || arrived() {
		return err
	}
	r.scene(scene + " unthrottled")
	if err := r.pace(ctx, client.Unthrottled); err != nil {
		return err
	}
	return r.repeat(ctx, ask, arrived)
}

func (r *rekeying) pace(ctx context.Context, rowsPerSecond int) error {
	_, err := persist(ctx, func() (*client.MigrationStatus, error) {
		return r.client.PaceMigration(ctx, r.migration.Name, client.Pace{RowsPerSecond: &rowsPerSecond})
	})
	if client.CodeOf(err) == client.ErrConflict { // it has ended meanwhile
		return nil
	}
	return err
}

func (r *rekeying) in(states ...wire.MigrationState) func() bool {
	return func() bool { return slices.Contains(states, r.status.State) }
}

// repeat makes a call again and again, until the status that it brings is enough.
func (r *rekeying) repeat(ctx context.Context, ask func() (*client.MigrationStatus, error), enough func() bool) error {
	return r.await(ctx, "the migration", func() (string, bool, error) {
		s, err := persist(ctx, ask)
		if err != nil {
			return "", false, err
		}
		if r.status = s; s.Refusal != nil {
			return "", false, errors.New(*s.Refusal)
		}
		if s.Pass != nil {
			r.report.Phases.note(host.Elapsed(), fmt.Sprint(s.Pass.Phase), s.Pass.Done, strings.Join(s.WaitingFor, "; "))
		} else {
			r.report.Phases.end(host.Elapsed())
		}
		share := min(float64(s.Moved+s.Restored)/float64(2*max(s.ToMove, 1)), 1)
		r.change(func(p *plan) { p.ErasesDue = max(p.ErasesDue, int(share*float64(p.Erases))) })
		return fmt.Sprintf("%s, %d of %d rows moved, %d restored", s.State, s.Moved, s.ToMove, s.Restored), enough(), nil
	})
}
