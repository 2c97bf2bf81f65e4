package gateway

import (
	"context"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/httpserver"
)

func (c *call) status(ctx context.Context, _ *struct{}) (any, error) { return c.client.Status(ctx) }

func (c *call) floor(ctx context.Context, body *api.Fleet) (any, error) {
	return c.client.Floor(ctx, body.Fleet)
}

func (c *call) raiseFloor(ctx context.Context, body *api.Raise) (any, error) {
	return c.client.RaiseFloor(ctx, body.Fleet.Fleet, body.Version, body.Evict)
}

func (c *call) withdrawRaise(ctx context.Context, body *api.Fleet) (any, error) {
	return c.client.WithdrawRaise(ctx, body.Fleet)
}

func (c *call) raises(ctx context.Context, _ *struct{}) (any, error) {
	raises, err := c.client.Raises(ctx)
	return api.Raises{Raises: raises}, err
}

func (c *call) proof(ctx context.Context, body *api.Proof) (any, error) {
	return c.client.Proof(ctx, body.Fleet.Fleet, body.Version)
}

func (c *call) proofs(ctx context.Context, _ *struct{}) (any, error) {
	proofs, err := c.client.Proofs(ctx)
	return api.Proofs{Proofs: proofs}, err
}

func (c *call) startMigration(ctx context.Context, body *api.StartMigration) (any, error) {
	return c.client.StartMigration(ctx, body.Migration, client.MigrationOptions{DryRun: body.DryRun, RowsPerSecond: orZero(body.RowsPerSecond), HandTo: body.HandTo})
}

func (c *call) migration(ctx context.Context, body *api.Migration) (any, error) {
	return c.client.Migration(ctx, body.Name)
}

func (c *call) paceMigration(ctx context.Context, body *api.Pace) (any, error) {
	return c.client.PaceMigration(ctx, body.Name, client.Pace{Paused: body.Paused, RowsPerSecond: body.RowsPerSecond})
}

func (c *call) commitMigration(ctx context.Context, body *api.Migration) (any, error) {
	return c.client.CommitMigration(ctx, body.Name)
}

func (c *call) rollBackMigration(ctx context.Context, body *api.Rollback) (any, error) {
	return c.client.RollBackMigration(ctx, body.Name, body.Evict)
}

// locate reads a record, so unlike the others here it takes a lease and can lapse.
func (c *call) locate(ctx context.Context, row *client.RowRef) (any, error) {
	result, err := c.client.Locate(ctx, *row, c.options()...)
	c.rely(result.Validity, func(ctx context.Context) ([]client.Validity, error) {
		again, err := c.client.Locate(ctx, *row, client.ValidFor(client.MaxValidity))
		if err == nil && again.Memory == nil && result.Memory != nil {
			err = httpserver.ErrWithdrawn
		}
		return []client.Validity{again.Validity}, err
	})
	if result.Memory == nil {
		return api.Located{}, err
	}
	return api.Located{Name: &api.Name{Owner: result.Memory.Owner, Namespace: result.Memory.Namespace, Key: result.Memory.Key}}, err
}

func (c *call) setPolicy(ctx context.Context, body *api.SetPolicy) (any, error) {
	return c.client.SetPolicy(ctx, client.Policy{
		Namespace: body.Namespace, MaxTTLSeconds: body.MaxTTLSeconds, Version: body.Version, CurrentNames: body.CurrentNames, Confirm: body.Confirm,
	})
}

func (c *call) deletePolicy(ctx context.Context, body *api.Policy) (any, error) {
	return c.client.DeletePolicy(ctx, body.Namespace)
}
