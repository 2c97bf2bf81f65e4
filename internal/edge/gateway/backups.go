package gateway

import (
	"context"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/edge/api"
)

func (c *call) backups(ctx context.Context, _ *struct{}) (any, error) { return c.client.Backups(ctx) }

func (c *call) setTarget(ctx context.Context, body *api.SetTarget) (any, error) {
	target := client.BackupTarget{Location: body.Location, EverySeconds: body.EverySeconds, RetentionSeconds: body.RetentionSeconds, LagSeconds: body.LagSeconds}
	if body.Plain {
		return c.client.SetPlainBackupTarget(ctx, target)
	}
	return c.client.SetBackupTarget(ctx, target)
}

func (c *call) takeBackup(ctx context.Context, _ *struct{}) (any, error) {
	return c.client.TakeBackup(ctx)
}

func (c *call) adoptTarget(ctx context.Context, _ *struct{}) (any, error) {
	return c.client.AdoptBackupTarget(ctx)
}

func (c *call) stopBackups(ctx context.Context, body *api.StopBackups) (any, error) {
	return c.client.StopBackups(ctx, body.TargetLost)
}

func (c *call) restore(ctx context.Context, body *api.Restore) (any, error) {
	return c.client.Restore(ctx, body.Location, client.RestoreOptions{
		Backup: orZero(body.Backup), Until: orZero(body.Until), Rehearsal: body.Rehearsal, ClocksWereAhead: body.ClocksWereAhead,
		LostAt: orZero(body.LostAt), AcceptEarlyEnds: body.AcceptEarlyEnds, PolicyFollows: body.PolicyFollows, PolicyStays: body.PolicyStays,
	})
}
