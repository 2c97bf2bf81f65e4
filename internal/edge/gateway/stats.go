package gateway

import (
	"context"

	"github.com/lanternway/lethe/internal/edge/api"
)

func (c *call) stats(ctx context.Context, body *api.GetStats) (any, error) {
	return c.client.Stats(ctx, body.Owner, c.options()...)
}
