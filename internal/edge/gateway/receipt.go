package gateway

import (
	"context"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
)

func (c *call) receipt(ctx context.Context, body *api.GetReceipt) (any, error) {
	status, err := c.receiptStatus(ctx, body)
	receipt := api.Receipt{State: string(status.State), Epoch: status.Epoch, ErasedAt: status.ErasedAt, PurgedAt: timeOrNull(status.PurgedAt)}
	receipt.BackupsUntil, receipt.DerivedErased = timeOrNull(status.BackupsUntil), status.DerivedErased
	for _, r := range status.Replicas {
		receipt.Replicas = append(receipt.Replicas, api.ReplicaPurge{Node: uint64(r.Node), PurgedAt: timeOrNull(r.PurgedAt), Former: r.Former, Vouched: r.Vouched})
	}
	return receipt, err
}

func (c *call) receiptStatus(ctx context.Context, body *api.GetReceipt) (client.ReceiptStatus, error) {
	if e := body.Erase; e != nil {
		if e.Key != nil { // the client would take an empty one for none
			if err := memory.CheckText("key", *e.Key); err != nil {
				return client.ReceiptStatus{}, err
			}
		}
		return c.client.ReceiptOf(ctx, body.Receipt, client.Erase{Owner: e.Owner, Namespace: e.Namespace, Key: orZero(e.Key)}, c.options()...)
	}
	return c.client.Receipt(ctx, body.Receipt, c.options()...)
}

func timeOrNull(t time.Time) *time.Time {
	if t.IsZero() {
		return nil
	}
	return &t
}
