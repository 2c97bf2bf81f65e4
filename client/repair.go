package client

import (
	"context"

	"github.com/lanternway/lethe/internal/control/repair"
	"github.com/lanternway/lethe/internal/wire"
)

// A RepairPlan lists the shards that have lost their majority, and what a repair would lose of each.
type RepairPlan = repair.Plan

// SurveyRepair finds out whether shards can go on without some nodes, and changes nothing. It needs
// all the cluster's nodes. The context covers the plan's Follow too.
func (o Options) SurveyRepair(ctx context.Context, nodes []Member, lost []NodeID) (*RepairPlan, error) {
	return repair.Survey(nodes, lost, nodeAsker(o.askNode).all(ctx))
}

// Repair bars the plan's lost nodes for ever, and has the survivors rebuild its shards. The caller
// vouches that those nodes are off. It returns once that is ordered; the plan's Follow shows the rest.
func (c *Client) Repair(ctx context.Context, plan *RepairPlan) error {
	if len(plan.Call.Shards) == 0 {
		return nil
	}
	_, err := c.control(ctx, wire.Call{Verb: wire.RepairShards, Repair: &plan.Call})
	return err
}
