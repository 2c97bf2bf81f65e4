package gateway

import (
	"context"
	"time"

	"github.com/lanternway/lethe/internal/api"
)

func (c *call) receipt(ctx context.Context, body *api.GetReceipt) (any, error) {
	status, err := c.client.Receipt(ctx, body.Receipt, c.options()...)
	receipt := api.Receipt{State: string(status.State), Epoch: status.Epoch, ErasedAt: status.ErasedAt, PurgedAt: timeOrNull(status.PurgedAt)}
	receipt.BackupsUntil, receipt.DerivedErased = timeOrNull(status.BackupsUntil), status.DerivedErased
	for _, r := range status.Replicas {
		receipt.Replicas = append(receipt.Replicas, api.ReplicaPurge{Node: uint64(r.Node), PurgedAt: timeOrNull(r.PurgedAt), Former: r.Former, Vouched: r.Vouched})
	}
	return receipt, err
}

func timeOrNull(t time.Time) *time.Time {
	if t.IsZero() {
		return nil
	}
	return &t
}
