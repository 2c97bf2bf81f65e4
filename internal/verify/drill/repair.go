package drill

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/dev"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// repairFault bars two nodes for ever, so it follows all else.
const repairFault = "repair"

// A wreck is the loss of two of a shard's disks, while its third node has been down. That one
// misses only erases, shortened deadlines and moves, so the checker need forgive nothing.
type wreck struct {
	*blow
	survivor *dev.Process
	lost     []*dev.Process
}

func (d *drill) playRepair(ctx context.Context) error {
	w := &wreck{blow: &blow{drill: d, rng: d.rng}}
	err := d.round(ctx, func(ctx context.Context) error {
		d.heading("Lose two disks of a shard, and repair it from a node that has been down")
		return inOrder(ctx, w.prepare, d.load, d.staff, beat, d.fleet.retire, d.deriveSome, d.whole, w.loseAndRepair, d.epilogue)
	})
	if err != nil {
		return err
	}
	// These are fresh owners, since a put of what a missed erase has covered is refused for 10 minutes.
	return d.round(ctx, func(ctx context.Context) error {
		return inOrder(ctx, d.load, d.staff, beat, d.fleet.retire, d.clearAway)
	})
}

func (w *wreck) prepare(ctx context.Context) error {
	defer w.ledger.beginFault(check.Crash, "all")()
	if _, err := w.prepareSilence(ctx); err != nil {
		return err
	}
	for _, node := range w.cluster.Nodes { // so that the survivor keeps its replicas, however slow this machine is
		node.Argv = dev.Overridden(append(node.Argv, "--replace-after=1h"))
	}
	if err := errors.Join(kill(w.cluster.Nodes...), start(w.cluster.Nodes...), w.whole(ctx)); err != nil {
		return err
	}
	_, err := w.takeBackup(ctx)
	return err
}

func (w *wreck) loseAndRepair(ctx context.Context) error {
	voters, err := w.prepareSilence(ctx)
	if err != nil {
		return err
	}
	w.rng.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	w.survivor, w.lost = w.cluster.Nodes[voters[0]-1], []*dev.Process{w.cluster.Nodes[voters[1]-1], w.cluster.Nodes[voters[2]-1]}

	defer w.beginIncident(repairFault, check.Crash)()
	if err := kill(w.survivor); err != nil {
		return err
	}
	if err := inOrder(ctx, w.moveSome, w.forgetSome, w.shortenSome); err != nil {
		return err
	}
	if err := errors.Join(kill(w.lost...), w.survivor.Start()); err != nil {
		return err
	}
	plan, err := w.repair(ctx, voters[1:])
	if err != nil {
		return err
	}
	missed := 0
	for _, shard := range plan.Shards {
		missed += shard.Missed
	}
	w.say("%s: %s and %s are lost, and %s took %s from the target.", repairFault, w.lost[0].Name, w.lost[1].Name, count(len(plan.Shards), "shard"), count(missed, "note"))
	return host.Sleep(ctx, wire.DefaultNotAfter) // until then a new write may pass for a lost one
}

// moveSome gives a record of each owner another key, in one batch. So every shard that has records takes part.
func (d *drill) moveSome(ctx context.Context) error {
	moves := min(d.world.Records(), max(d.world.Owners, 50))
	d.say("%s of keys, each in one batch.", count(moves, "move"))
	return d.withClerk(ctx, moves, func(ctx context.Context, c *clerk, i int) error {
		_, _, err := c.insist(ctx, func(p *workload.Process) *workload.Call {
			call := p.Load(c.names, i)
			call.Ops = append(call.Ops, wire.Op{Kind: wire.EraseKey, Namespace: call.Ops[0].Namespace, Key: call.Ops[0].Key})
			call.Ops[0].Key += "~moved"
			return call
		})
		return err
	})
}

// repair does what the command does.
func (w *wreck) repair(ctx context.Context, lost []wire.NodeID) (plan *client.RepairPlan, err error) {
	var members []client.Member
	for _, node := range w.cluster.Nodes {
		members = append(members, client.Member{ID: node.ID, Address: node.Address})
	}
	if err := await(ctx, "a repair to be ordered", func() error {
		if plan, err = (client.Options{}).SurveyRepair(ctx, members, slices.Clone(lost)); err != nil {
			return err
		}
		return w.admin.Repair(ctx, plan)
	}); err != nil {
		return nil, err
	}
	return plan, await(ctx, "the shards to be repaired", func() error {
		if waits := plan.Follow(); len(waits) > 0 {
			return errors.New(waits[0])
		}
		return nil
	})
}
