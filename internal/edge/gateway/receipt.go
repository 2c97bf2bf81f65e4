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
	erase, err := namedErase(body.Erase)
	switch {
	case err != nil:
		return client.ReceiptStatus{}, err
	case erase != nil:
		return c.client.ReceiptOf(ctx, body.Receipt, *erase, c.options()...)
	}
	return c.client.Receipt(ctx, body.Receipt, c.options()...)
}

func (c *call) proveErase(ctx context.Context, body *api.GetReceipt) (proof api.EraseProof, _ error) {
	erase, err := namedErase(body.Erase)
	if err == nil {
		proof.Proof, err = c.client.ProveErase(ctx, body.Receipt, erase, c.options()...)
	}
	return proof, err
}

func namedErase(e *api.Erase) (erase *client.Erase, _ error) {
	if e == nil {
		return erase, nil
	}
	if e.Key != nil { // the client would take an empty one for none
		if err := memory.CheckText("key", *e.Key); err != nil {
			return nil, err
		}
	}
	return &client.Erase{Owner: e.Owner, Namespace: e.Namespace, Key: orZero(e.Key)}, nil
}

func timeOrNull(t time.Time) *time.Time {
	if t.IsZero() {
		return nil
	}
	return &t
}
