package gateway

import (
	"context"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/edge/api"
)

func (c *call) erasures(ctx context.Context, body *api.ListErasures) (*api.Erasures, error) {
	c.forCPU.Leave() // it mostly waits
	// Half of the call's time is left for its last poll.
	wait := time.Duration(min(body.WaitSeconds, max(c.timeLeft()/2, 0).Seconds()) * float64(time.Second))
	result, err := c.client.Erasures(ctx, client.ErasuresRequest{Cursor: body.Cursor, Limit: orZero(body.Limit), Wait: wait})
	reply := &api.Erasures{Erasures: make([]api.Erasure, len(result.Erasures)), Cursor: result.Cursor}
	for i, e := range result.Erasures {
		reply.Erasures[i] = api.Erasure{OwnerID: e.OwnerID, Scope: string(e.Scope), Epoch: e.Epoch, ErasedAt: e.ErasedAt, Receipt: e.Receipt}
		if e.Reference != "" {
			reply.Erasures[i].Reference = &e.Reference
		}
		if e.KeyID != "" {
			reply.Erasures[i].KeyID = &e.KeyID
		}
	}
	return reply, err
}
