package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// ask makes one admin call, records it, and passes what it says of the names on
// to the fleet.
func (d *drill) ask(ctx context.Context, call wire.Call) (reply wire.Reply, err error) {
	start := d.clock.now()
	switch call.Verb {
	case wire.RaiseFloor:
		reply.Floor, err = d.admin.RaiseFloor(ctx, call.Fleet, call.Version, call.Evict)
	case wire.WithdrawRaise:
		reply.Floor, err = d.admin.WithdrawRaise(ctx, call.Fleet)
	case wire.StartMigration:
		reply.Migration, err = d.admin.StartMigration(ctx, *call.Migration, client.MigrationOptions{RowsPerSecond: *call.RowsPerSecond})
	case wire.GetMigration:
		reply.Migration, err = d.admin.Migration(ctx, call.Name)
	case wire.CommitMigration:
		reply.Migration, err = d.admin.CommitMigration(ctx, call.Name)
	case wire.RollBackMigration:
		reply.Migration, err = d.admin.RollBackMigration(ctx, call.Name, call.Evict)
	case wire.SetPolicy:
		p := call.Policy
		reply.Policy, err = d.admin.SetPolicy(ctx, client.Policy{Namespace: p.Namespace.Labels(), MaxTTLSeconds: p.MaxTTLSeconds, Version: p.Version})
	case wire.DeletePolicy:
		reply.Policy, err = d.admin.DeletePolicy(ctx, call.Policy.Namespace.Labels())
	default:
		panic("drill: no method for " + call.Verb)
	}
	reply.Err, _ = errors.AsType[*memory.Error](err)
	d.ledger.addStep(check.Step{Start: start, End: d.clock.now(), Call: call, Reply: reply})
	if reply.Migration != nil {
		names := d.fleet.names()
		names.Observe(reply.Migration)
		d.fleet.announce(names)
	}
	return reply, err
}

// pursue repeats an admin call until done likes the reply, or the call is refused.
func (d *drill) pursue(ctx context.Context, call wire.Call, done func(wire.Reply) bool) (wire.Reply, error) {
	var counts wire.Counts
	for progressed := time.Now(); ; {
		reply, err := d.ask(ctx, call)
		switch {
		case ctx.Err() != nil:
			return reply, context.Cause(ctx)
		case err == nil && done(reply), err != nil && !unserved(memory.CodeOf(err)):
			return reply, err
		case reply.Migration != nil && reply.Migration.Counts != counts:
			counts, progressed = reply.Migration.Counts, time.Now()
		case time.Since(progressed) > patience:
			return reply, fmt.Errorf("stalled: %s made no progress for %s: %s", call.Verb, patience, wire.JSON(reply))
		}
		if err := host.Sleep(ctx, pollEvery); err != nil {
			return reply, err
		}
	}
}

func answered(wire.Reply) bool { return true }

func floorRaised(r wire.Reply) bool { return r.Floor.State == wire.Raised }

func migrationIs(states ...wire.MigrationState) func(wire.Reply) bool {
	return func(r wire.Reply) bool { return slices.Contains(states, r.Migration.State) }
}

func raising(version memory.Version, evict bool) wire.Call {
	return wire.Call{Verb: wire.RaiseFloor, Fleet: memory.AppFleet, Version: version, Evict: evict}
}

// startRekey draws a re-key of one of the forms, and returns once it is active or refused.
func (d *drill) startRekey(ctx context.Context, version memory.Version, rowsPerSecond int, forms ...workload.Form) (*wire.MigrationStatus, error) {
	names := d.fleet.names()
	migration := d.world.DrawRekey(names, d.rng, version, forms...)
	d.fleet.announce(names)
	if _, err := d.pursue(ctx, wire.Call{Verb: wire.StartMigration, Migration: &migration, RowsPerSecond: &rowsPerSecond}, answered); err != nil {
		names = d.fleet.names()
		if reuses := names.Refuse() && errors.Is(err, memory.Conflict); !reuses && !errors.Is(err, memory.NeedsFloor) { // the checker demands the cause
			return nil, err
		}
		d.fleet.announce(names)
		return &wire.MigrationStatus{Migration: migration, State: wire.Refused, Refusal: new(err.Error())}, nil
	}
	return d.follow(ctx, migration.Name, wire.Moving, wire.Moved, wire.Refused)
}

func (d *drill) follow(ctx context.Context, name string, until ...wire.MigrationState) (*wire.MigrationStatus, error) {
	reply, err := d.pursue(ctx, wire.Call{Verb: wire.GetMigration, Name: name}, migrationIs(until...))
	return reply.Migration, err
}

func (d *drill) rollBack(ctx context.Context, name string, evict bool) (*wire.MigrationStatus, error) {
	reply, err := d.pursue(ctx, wire.Call{Verb: wire.RollBackMigration, Name: name, Evict: evict}, migrationIs(wire.RolledBack))
	return reply.Migration, err
}

// goForward brings the fleet and the floor to a re-key's version, and commits it.
func (d *drill) goForward(ctx context.Context, rekey *wire.MigrationStatus) error {
	if err := d.moveUp(ctx, rekey.Version); err != nil {
		return err
	}
	return d.commit(ctx, rekey.Name)
}

func (d *drill) commit(ctx context.Context, name string) error {
	_, err := d.pursue(ctx, wire.Call{Verb: wire.CommitMigration, Name: name}, migrationIs(wire.Committed))
	return err
}

// rollBackInVain asks for a rollback that must be refused, and returns the refusal.
func (d *drill) rollBackInVain(ctx context.Context, name string) (*memory.Error, error) {
	reply, err := d.pursue(ctx, wire.Call{Verb: wire.RollBackMigration, Name: name}, migrationIs(wire.RolledBack))
	if errors.Is(err, memory.RollbackRefused) {
		return reply.Err, nil
	}
	if err == nil {
		err = fmt.Errorf("%s was rolled back, which should have been refused", name)
	}
	return nil, err
}

// moveUp brings the whole fleet to a version and raises the floor to it.
func (d *drill) moveUp(ctx context.Context, version memory.Version) error {
	d.version = version
	if err := d.staff(ctx); err != nil {
		return err
	}
	_, err := d.pursue(ctx, raising(version, false), floorRaised)
	return err
}
