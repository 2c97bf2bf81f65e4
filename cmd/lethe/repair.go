package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/control/repair"
	"github.com/lanternway/lethe/internal/wire"
)

// RepairCmd is `lethe repair`.
type RepairCmd struct {
	AccessFlags
	Lost    []wire.NodeID `arg:"" optional:"" name:"id" help:"The nodes whose disks are gone. With none, it goes on with an earlier repair."`
	Cluster peersFlags    `embed:""`
	Yes     bool          `help:"Accept the loss."`
	JSON    bool          `help:"Print the repaired shards as JSON."`
}

func (r *RepairCmd) compareWays() { r.Cluster.mustAgree = true }

const repairRisk = `Each shard that has lost its majority goes on from one surviving replica. That replica takes the erases and deadlines ` +
	`which it has missed from the backup target, so none that was confirmed is undone. The puts that it has missed are lost.

The lost nodes are barred for ever. You vouch that they are off: two that are only cut off could go on serving old reads, and taking puts that are lost. ` +
	`As with declare-lost, you vouch for the disks of the other shards that they held. If one of them can be started again, start it instead.`

// Help explains the risk.
func (RepairCmd) Help() string { return repairRisk }

// Run returns once the shards are served. It is safe to repeat.
func (r *RepairCmd) Run(ctx context.Context) error {
	as := r.options(client.Options{})
	r.Cluster.gone = r.Lost // the survey asks them
	nodes, err := r.Cluster.find(ctx, as)
	if err != nil {
		return err
	}
	plan, err := as.SurveyRepair(ctx, nodes, r.Lost)
	if err != nil {
		return fmt.Errorf("%w\nNothing was changed", err)
	}
	if len(plan.Call.Shards) > 0 {
		if !r.Yes {
			show.Repairs(os.Stderr, plan.Shards)
			return fmt.Errorf("nothing was changed.\n\n%s\n\nTo repair these shards, repeat this command with --yes", repairRisk)
		}
		if err := r.order(ctx, plan); err != nil {
			return err
		}
	}
	if err := followRepair(ctx, plan); err != nil {
		return partWay(err)
	}
	switch {
	case r.JSON:
		return json.NewEncoder(os.Stdout).Encode(append([]repair.Shard{}, plan.Shards...))
	case len(plan.Shards) == 0:
		fmt.Println("No shard needs a repair.")
	default:
		show.Repairs(os.Stdout, plan.Shards)
		fmt.Println("\nThese shards are served again, and get their other replicas by themselves; lethe status shows how far that is.")
		fmt.Println("Receipts wait for the lost disks. Destroy each, then run: lethe node declare-destroyed ID")
	}
	return nil
}

func (r *RepairCmd) order(ctx context.Context, plan *client.RepairPlan) error {
	way := client.Options{Cluster: plan.Cluster().ID()}
	for _, node := range plan.Present() {
		way.Nodes = append(way.Nodes, node.Address)
	}
	c, err := client.Dial(ctx, r.options(way))
	if err != nil {
		return fmt.Errorf("%w\nA repair needs the control group. Nothing was changed", err)
	}
	defer c.Close()
	return c.Repair(ctx, plan)
}

func followRepair(ctx context.Context, plan *client.RepairPlan) error {
	var ticker show.Ticker
	for waits := plan.Follow(); len(waits) > 0; waits = plan.Follow() {
		if ticker.Due() {
			fmt.Fprintf(os.Stderr, "Waiting for %s:\n  %s\n", show.Count(len(waits), "shard", "shards"), strings.Join(waits[:min(len(waits), 5)], "\n  "))
		}
		if err := pause(ctx); err != nil {
			return err
		}
	}
	return nil
}
