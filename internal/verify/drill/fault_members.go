package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/control/placement"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/wire"
)

// A join or a drain excuses no failed call. It only starts the moves, which then
// meet the faults that follow.

// spares is how many nodes may join. They are known from the start, so that every
// link has its relay.
const spares = 2

func (d *drill) prepareSpares() error {
	d.machines = slices.Clone(d.cluster.Nodes)
	if !slices.ContainsFunc(d.chosenFaults(), func(f fault) bool { return f.joins }) {
		return nil
	}
	for range spares {
		spare, err := d.cluster.Spare(wire.NodeID(len(d.machines) + 1))
		if err != nil {
			return err
		}
		d.machines = append(d.machines, spare)
	}
	for _, node := range d.machines {
		// No fault is this long, but it also bounds the rest between a shard's moves.
		node.Argv = append(node.Argv, "--replace-after=10s")
	}
	return nil
}

// joinNode adds a spare. If none is left, the last joins again from an empty
// directory, in its own place.
func (b *blow) joinNode(ctx context.Context) (string, error) {
	if have := len(b.cluster.Nodes); have < len(b.machines) {
		spare := b.machines[have]
		return spare.Name + " has joined", patiently(ctx, func(ctx context.Context) error { return b.cluster.Admit(ctx, spare) })
	}
	node := b.machines[len(b.machines)-1]
	defer b.ledger.beginFault(check.Crash, node.Name)()
	if err := kill(node); err != nil {
		return "", err
	}
	if err := errors.Join(node.ForgetWitness(), os.RemoveAll(node.Dir), node.Start(fmt.Sprint("--id=", node.ID))); err != nil {
		return "", err
	}
	return node.Name + " has joined again in its own place, from an empty directory", b.whole(ctx)
}

func (b *blow) drainNode(ctx context.Context) (string, error) {
	if len(b.cluster.Nodes) <= placement.Replication {
		if _, err := b.joinNode(ctx); err != nil {
			return "", err
		}
	}
	if err := b.endDrain(ctx); err != nil {
		return "", err
	}
	b.draining = b.node
	return b.node.Name + " has begun to drain", await(ctx, "a drain to begin", func() error {
		_, err := b.admin.DrainNode(ctx, b.node.ID)
		return err
	})
}

// endDrain waits until the draining node, if there is one, holds nothing. It may
// then hold replicas again.
func (d *drill) endDrain(ctx context.Context) error {
	node := d.draining
	if node == nil {
		return nil
	}
	if err := await(ctx, node.Name+" to drain", func() error { return d.drained(ctx, node) }); err != nil {
		return err
	}
	d.draining = nil
	d.say("drain: %s holds nothing, and may take replicas again.", node.Name)
	return await(ctx, "a drain to end", func() error {
		_, err := d.admin.UndrainNode(ctx, node.ID)
		return err
	})
}

func (d *drill) drained(ctx context.Context, node *dev.Process) error {
	listed, err := d.admin.GetNode(ctx, node.ID)
	if err != nil {
		return err
	}
	state, err := node.State(ctx)
	if err == nil && listed.Groups+len(state.Groups) > 0 {
		return fmt.Errorf("the map gives it %s, and it has %d", count(listed.Groups, "replica"), len(state.Groups))
	}
	return err
}
