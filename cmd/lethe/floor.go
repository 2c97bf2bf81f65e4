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

// FloorCmd is `lethe floor`.
type FloorCmd struct {
	Show     FloorShowCmd     `cmd:"" default:"withargs" help:"Show the floor, and who holds up a raise."`
	Raise    FloorRaiseCmd    `cmd:"" help:"Shut out every version below the given one, for good."`
	Withdraw FloorWithdrawCmd `cmd:"" help:"Call off a raise that is still draining."`
	Proofs   FloorProofsCmd   `cmd:"" help:"List the proofs of past raises."`
	Proof    FloorProofCmd    `cmd:"" help:"Show the proof of one raise."`
	Verify   FloorVerifyCmd   `cmd:"" help:"Check a proof from its JSON, without a cluster."`
}

// FleetFlags choose a fleet.
type FleetFlags struct {
	Fleet memory.Fleet `enum:"app,store" default:"app" help:"app, for your releases, or store, for the lethe binary."`
	RemoteFlags
}

func (f *FleetFlags) fleet() *api.Fleet { return &api.Fleet{Fleet: f.Fleet} }

// FloorShowCmd is `lethe floor show`.
type FloorShowCmd struct{ FleetFlags }

// Run prints the floor.
func (c *FloorShowCmd) Run(ctx context.Context) error {
	return askOnce(ctx, &c.RemoteFlags, api.PathFloorGet, c.fleet(), show.Floor)
}

// FloorRaiseCmd is `lethe floor raise`.
type FloorRaiseCmd struct {
	Version memory.Version `arg:"" help:"The lowest version that may still run."`
	// Ends the wait for old processes within a lease; the gain was not measured. It is off because those then get only errors, and
	// lose the outcome of their last writes (journal/drill.md). Turn it on for one that cannot be upgraded or stopped.
	Evict bool `help:"Refuse the renewals of older leases, rather than wait for their processes to stop."`
	Wait  bool `help:"Return once the floor has risen, and show meanwhile who holds it up."`
	FleetFlags
}

// Run starts a raise, or reports on it.
func (c *FloorRaiseCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		floor, err := remote.Call[wire.FloorStatus](ctx, out.Gateway, api.PathFloorRaise, &api.Raise{Fleet: *c.fleet(), Version: c.Version, Evict: c.Evict})
		if err == nil && c.Wait {
			// Repeating the raise would undo another operator's withdrawal.
			over := func(f *wire.FloorStatus) bool { return f.Floor >= c.Version || f.Target != c.Version }
			floor, err = follow(ctx, out, floor, api.PathFloorGet, c.fleet(), over, show.Floor)
		}
		if err != nil {
			return err
		}
		if floor.Target < c.Version || c.Wait && floor.Floor < c.Version {
			return memory.Errorf(memory.Conflict, "the raise to %d was withdrawn, and the floor is still %d; run this again to start anew", c.Version, floor.Floor)
		}
		return out.print(floor, func(w io.Writer) {
			if show.Floor(w, floor); floor.Floor < c.Version {
				fmt.Fprintln(w, "The raise goes on by itself. To follow it, add --wait.")
			}
		})
	})
}

// FloorWithdrawCmd is `lethe floor withdraw`.
type FloorWithdrawCmd struct{ FleetFlags }

// Run calls off a raise. At a gateway of store version 5 the call also succeeds once that has finished, so it looks before and after.
func (c *FloorWithdrawCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		floor, err := remote.Call[wire.FloorStatus](ctx, out.Gateway, api.PathFloorGet, c.fleet())
		if err != nil {
			return err
		}
		target := floor.Target
		if floor.Floor < target {
			if floor, err = remote.Call[wire.FloorStatus](ctx, out.Gateway, api.PathFloorWithdraw, c.fleet()); err != nil {
				return err
			}
		}
		if floor.Floor >= target {
			return floor.NothingWithdrawn()
		}
		return out.print(floor, func(w io.Writer) { show.Floor(w, floor) })
	})
}

// FloorProofsCmd is `lethe floor proofs`.
type FloorProofsCmd struct{ RemoteFlags }

// Run lists the raises of both fleets. As JSON it gives their whole proofs, which it fetches one by one.
func (c *FloorProofsCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		past, err := remote.Call[api.Raises](ctx, out.Gateway, api.PathFloorRaises, struct{}{})
		if err != nil {
			return err
		}
		var whole api.Proofs
		for i := 0; c.JSON && i < len(past.Raises); i++ {
			proof, err := fetchProof(ctx, out, past.Raises[i].Fleet, past.Raises[i].Version)
			if err != nil {
				return err
			}
			whole.Proofs = append(whole.Proofs, *proof)
		}
		return out.print(whole, func(w io.Writer) { show.Raises(w, past.Raises) })
	})
}

func fetchProof(ctx context.Context, from console, fleet memory.Fleet, version memory.Version) (*wire.DrainProof, error) {
	return remote.Call[wire.DrainProof](ctx, from.Gateway, api.PathFloorProof, api.Proof{Fleet: api.Fleet{Fleet: fleet}, Version: version})
}

// FloorProofCmd is `lethe floor proof`.
type FloorProofCmd struct {
	Version memory.Version `arg:"" help:"The version to which the floor rose."`
	FleetFlags
}

// Run prints one proof.
func (c *FloorProofCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		proof, err := fetchProof(ctx, out, c.Fleet, c.Version)
		if err != nil {
			return err
		}
		return out.print(proof, func(w io.Writer) { show.Proof(w, proof) })
	})
}
