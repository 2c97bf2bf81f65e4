package gateway

import (
	"context"

	"github.com/lanternway/lethe/internal/edge/api"
)

func (c *call) reopen(ctx context.Context, body *api.Reopen) (any, error) {
	return struct{}{}, c.client.ReopenOwner(ctx, body.Owner, c.options()...)
}
