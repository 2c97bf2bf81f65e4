package client

import (
	"context"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

type (
	// Backups is a cluster's backup target, what is kept there, and its latest restore.
	Backups = wire.Backups
	// A BackupTarget is where backups go, how often and for how long.
	BackupTarget = wire.Target
)

// The values of Backups.State.
const (
	NoTarget       = wire.NoTarget
	TargetSetting  = wire.TargetSetting
	TargetActive   = wire.TargetActive
	TargetStopping = wire.TargetStopping
)

// The values of Backups.Restore.State once a restore has ended.
const (
	Restored       = wire.Restored
	RestoreRefused = wire.RestoreRefused
)

// RestoreOptions choose a backup, and what becomes of its target.
type RestoreOptions struct {
	Backup time.Time // zero: the newest that is complete
	// Rehearsal leaves the target to the cluster that uses it, which may be running.
	Rehearsal bool
	// ClocksWereAhead vouches that this cluster's clocks are right, though the evidence is dated later.
	ClocksWereAhead bool
}

// Lineage returns the ClusterID or, in a restored cluster, that of the first one
// that held its records. A Client learns of a restore with the next Ping.
func (c *Client) Lineage() string { return wire.ClusterID(c.link.session.Map().Placer()) }

// Backups reports on backups and restores. The calls below return at once, and
// this one shows how they go on.
func (c *Client) Backups(ctx context.Context) (*Backups, error) {
	return c.backups(ctx, wire.GetBackups, wire.BackupCall{})
}

// SetBackupTarget starts regular backups, or changes their periods. From then on
// no erase is acknowledged until its evidence has reached the target.
func (c *Client) SetBackupTarget(ctx context.Context, target BackupTarget) (*Backups, error) {
	return c.backups(ctx, wire.SetTarget, wire.BackupCall{Target: target})
}

// TakeBackup starts a backup, unless one is under way.
func (c *Client) TakeBackup(ctx context.Context) (*Backups, error) {
	return c.backups(ctx, wire.TakeBackup, wire.BackupCall{})
}

// AdoptBackupTarget has the cluster take the directory that is now at its target's path, after a move,
// and start a backup there. Until then it confirms no erase at a copy.
func (c *Client) AdoptBackupTarget(ctx context.Context) (*Backups, error) {
	return c.backups(ctx, wire.AdoptTarget, wire.BackupCall{})
}

// StopBackups deletes all backups, and then gives up the target. With targetLost
// the caller vouches that they are gone, and the target is not asked.
func (c *Client) StopBackups(ctx context.Context, targetLost bool) (*Backups, error) {
	return c.backups(ctx, wire.StopBackups, wire.BackupCall{TargetLost: targetLost})
}

// Restore starts to restore a backup into this cluster, which must be new; a
// repeat reports on it. The cluster serves nothing until it is whole.
func (c *Client) Restore(ctx context.Context, location string, options RestoreOptions) (*Backups, error) {
	call := wire.BackupCall{Target: BackupTarget{Location: location}, Rehearsal: options.Rehearsal, UndoLeap: options.ClocksWereAhead}
	if !options.Backup.IsZero() {
		call.Time = instant(options.Backup)
	}
	if call.Time > memory.LastTime {
		return nil, memory.Errorf(ErrInvalidRequest, "the backup's time is after the year 9999")
	}
	return c.backups(ctx, wire.RestoreBackup, call)
}

func (c *Client) backups(ctx context.Context, verb wire.Verb, call wire.BackupCall) (*Backups, error) {
	reply, err := c.control(ctx, wire.Call{Verb: verb, Backup: &call})
	return reply.Backups, err
}
