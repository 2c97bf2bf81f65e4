package standin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/control/floor"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/ledger"
)

// An act is one part of the story.
type act func(*director, context.Context) error

var acts = map[string]act{
	"steady":   (*director).steady,
	"roll":     (*director).roll,
	"restart":  (*director).restart,
	"rekey":    (*director).rekey,
	"saturate": (*director).saturate,
	"faults":   (*director).faults,
}

// actNamed knows the acts above, and rate=N.
func actNamed(name string) (act, error) {
	if number, ok := strings.CutPrefix(name, "rate="); ok {
		rate, err := strconv.ParseFloat(number, 64)
		if err != nil || !(rate > 0 && rate < maxRate) {
			return nil, fmt.Errorf("the act %q needs a number of turns a second above 0", name)
		}
		return func(d *director, ctx context.Context) error { return d.changeRate(ctx, rate) }, nil
	}
	if acts[name] == nil {
		return nil, fmt.Errorf("there is no act %q; choose from steady, faults, roll, restart, rekey, saturate and rate=N", name)
	}
	return acts[name], nil
}

// tell runs the stages in order, and the acts while the workers serve.
func (d *director) tell(ctx context.Context) error {
	if err := d.prepare(ctx); err != nil {
		return err
	}
	defer d.client.Close()
	d.scene("start")
	if err := d.staff(ctx, func(p *plan) { p.Stage = serving }); err != nil {
		return err
	}
	if err := d.settle(ctx); err != nil {
		return err
	}
	for _, name := range d.current().Acts {
		play, _ := actNamed(name) // Check has seen it
		if err := play(d, ctx); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}

	d.scene("drain")
	err := d.awaitCrews(ctx, "every call to be judged", func(p *plan) { p.Stage = draining }, func(a *account) (string, bool) {
		return fmt.Sprintf("%d of %d calls judged", a.Verdict.Judged, a.Observed), a.Finished == draining && a.Verdict.Judged >= a.Observed
	})
	if err != nil {
		return err
	}
	d.scene("read back")
	return d.awaitCrews(ctx, "the read-back", func(p *plan) { p.Stage = readingBack }, func(a *account) (string, bool) {
		d.noteCrews("read back", readingBack)
		return fmt.Sprintf("%d records read back", a.ReadBack), a.Finished == readingBack
	})
}

// prepare finds the cluster and the crews, and has the records loaded.
func (d *director) prepare(ctx context.Context) (err error) {
	cfg := d.current().Config
	d.scene("gather")
	if d.client, err = d.access.dial(ctx, client.Options{Nodes: cfg.Nodes}); err != nil {
		return err
	}
	status, err := persist(ctx, func() (*client.FloorStatus, error) { return d.client.Floor(ctx, client.AppFleet) })
	if err != nil {
		return err
	}
	d.report.Nodes = len(d.client.Members())
	err = d.await(ctx, "the crews", func() (string, bool, error) {
		here := len(d.current().Judges)
		return fmt.Sprintf("%d of %d crews", here, cfg.Crews), here == cfg.Crews, nil
	})
	if err != nil {
		return err
	}
	d.scene("load")
	return d.awaitCrews(ctx, "the load", func(p *plan) { p.Stage, p.Version = loading, status.Target }, func(a *account) (string, bool) {
		d.noteCrews("load", loading)
		return fmt.Sprintf("%d records loaded", a.Loaded), a.Finished == loading
	})
}

// staff changes the plan, and waits until every worker serves as it says.
func (d *director) staff(ctx context.Context, edit func(*plan)) error {
	wanted := d.current().Processes
	return d.awaitCrews(ctx, "the workers", edit, func(a *account) (string, bool) {
		return fmt.Sprintf("%d of %d processes serve", a.Serving, wanted), a.Serving == wanted
	})
}

// settle leaves new processes time to connect to the nodes.
func (d *director) settle(ctx context.Context) error {
	return host.Sleep(ctx, min(d.current().Hold/2, 15*time.Second))
}

func (d *director) steady(ctx context.Context) error { return d.hold(ctx, "steady") }

func (d *director) hold(ctx context.Context, scene string) error {
	return d.metered(ctx, scene, func() error { return host.Sleep(ctx, d.current().Hold) })
}

// faults makes the fault file, and lets the load run until the operator deletes it.
func (d *director) faults(ctx context.Context) error {
	path := d.current().FaultFile
	if err := os.WriteFile(path, nil, 0o644); err != nil {
		return err
	}
	return d.metered(ctx, "faults", func() error {
		for {
			if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
				return nil
			}
			if err := host.Sleep(ctx, pollEvery); err != nil {
				return err
			}
		}
	})
}

// changeRate starts all processes again, at another rate.
func (d *director) changeRate(ctx context.Context, rate float64) error {
	d.scene("change the rate")
	if err := d.staff(ctx, func(p *plan) { p.Rate = rate }); err != nil {
		return err
	}
	return d.settle(ctx)
}

// metered plays a scene, and measures what it costs the nodes.
func (d *director) metered(ctx context.Context, scene string, play func() error) error {
	before := d.readMeters(ctx)
	d.scene(scene)
	if err := play(); err != nil {
		return err
	}
	d.report.Costs = append(d.report.Costs, costBetween(scene, before, d.readMeters(ctx)))
	return nil
}

func (d *director) saturate(ctx context.Context) error {
	d.scene("speed up")
	if err := d.staff(ctx, func(p *plan) { p.Saturate = true }); err != nil {
		return err
	}
	if err := errors.Join(d.settle(ctx), d.hold(ctx, "saturate")); err != nil {
		return err
	}
	d.scene("slow down")
	return d.staff(ctx, func(p *plan) { p.Saturate = false })
}

// restart stops all processes at once, and starts them again.
func (d *director) restart(ctx context.Context) error {
	if err := d.metered(ctx, "restart", func() error { return d.staff(ctx, func(p *plan) { p.Generation++ }) }); err != nil {
		return err
	}
	return d.settle(ctx)
}

// shift moves processes to the next version or back, a few at a time.
func (d *director) shift(ctx context.Context, to int) error {
	const waves = 20
	p := d.current()
	for wave := max(p.Processes/waves, 1); p.Upgraded != to; p = d.current() {
		if err := d.staff(ctx, func(p *plan) { p.Upgraded = min(max(to, p.Upgraded-wave), p.Upgraded+wave) }); err != nil {
			return err
		}
	}
	return nil
}

// roll upgrades all processes but one. That one is paused while the floor rises,
// and must be refused when it wakes.
func (d *director) roll(ctx context.Context) error {
	d.scene("roll")
	p := d.current()
	if err := d.shift(ctx, p.stragglerSlot()); err != nil {
		return err
	}
	d.scene("raise the floor")
	if err := d.staff(ctx, func(p *plan) { p.Straggler = paused }); err != nil {
		return err
	}
	var status *client.FloorStatus
	heldAt := host.Elapsed()
	err := d.await(ctx, "the floor", func() (_ string, done bool, err error) {
		asked := host.Elapsed()
		status, err = persist(ctx, func() (*client.FloorStatus, error) {
			return d.client.RaiseFloor(ctx, client.AppFleet, p.Version+1, false)
		})
		if err != nil {
			return "", false, err
		}
		if len(status.Holdouts) > 0 {
			heldAt = asked
		}
		return fmt.Sprintf("%s, %d holdouts", status.State, len(status.Holdouts)), status.State == client.Raised, nil
	})
	if err != nil {
		return err
	}
	raisedAt := host.Elapsed()
	d.report.FloorSeconds = (raisedAt - heldAt).Seconds()
	if err := floor.Verify(status.Proof); err != nil {
		d.report.Verdict.note(ledger.Broken(4, "the drain proof does not hold: %v", err))
	}

	wake := func(p *plan) { p.Floor, p.RaisedAt, p.Straggler = p.Version+1, raisedAt, resumed }
	err = d.awaitCrews(ctx, "the straggler to be refused", wake, func(a *account) (string, bool) {
		return "the straggler is awake", a.Verdict.Fenced > 0 || a.Verdict.Violations[3] > 0
	})
	if err != nil {
		return err
	}
	return d.staff(ctx, func(p *plan) { p.Version, p.Upgraded, p.Straggler = p.Version+1, 0, noStraggler })
}
