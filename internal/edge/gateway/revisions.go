package gateway

import (
	"context"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/edge/api"
)

func (c *call) revisions(ctx context.Context, body *api.ListRevisions) (*api.Revisions, error) {
	result, err := c.client.Revisions(ctx, client.RevisionsRequest(*body), c.options()...)
	if err != nil {
		return nil, err
	}
	c.rely(result.Validity) // with no recheck, since the reply shows no record
	reply := &api.Revisions{Runs: make([][]uint64, len(result.Runs)), OwnerID: result.OwnerID, Era: result.Era}
	for i := range result.Runs {
		reply.Runs[i] = result.Runs[i][:]
	}
	return reply, nil
}
