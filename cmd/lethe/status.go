package main

import (
	"context"

	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
)

// StatusCmd is `lethe status`.
type StatusCmd struct{ RemoteFlags }

// Run prints the floors, nodes, leases, migrations and policies.
func (c *StatusCmd) Run(ctx context.Context) error {
	return askOnce(ctx, &c.RemoteFlags, api.PathStatus, struct{}{}, show.Status)
}
