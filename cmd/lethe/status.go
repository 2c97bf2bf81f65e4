package main

import (
	"context"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
)

// StatusCmd is `lethe status`.
type StatusCmd struct {
	ReceiptKeys bool `help:"Print only the public keys that verify the proofs of erases."`
	RemoteFlags
}

// Run prints the floors, nodes, leases, migrations and policies.
func (c *StatusCmd) Run(ctx context.Context) error {
	if c.ReceiptKeys {
		return c.with(func(out console) error { return printReceiptKeys(ctx, out) })
	}
	return askOnce(ctx, &c.RemoteFlags, api.PathStatus, struct{}{}, show.Status)
}
