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

// NoIncrements is the LagSeconds of a BackupTarget that gets no writes between its backups.
const NoIncrements = wire.NoIncrements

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
	Backup time.Time // zero: the newest that is complete, and holds nothing from after Until
	// Until is the time up to which writes are restored. Erases always are. Zero means the last write
	// or, with a Backup, none beyond that.
	Until time.Time
	// Rehearsal leaves the target to the cluster that uses it, which may be running.
	Rehearsal bool
	// ClocksWereAhead vouches that this cluster's clocks are right, though the evidence is dated later.
	ClocksWereAhead bool

	// The rest answer what a refusal has asked.

	// LostAt is when the target's cluster was lost. It must be within 5 s of the target's last write. A rehearsal needs none.
	LostAt time.Time
	// AcceptEarlyEnds is how many changes since a backup from below store floor 6 may end a live memory.
	AcceptEarlyEnds uint64
	// PolicyFollows names the policies of store version 1 or 2 that cap what re-keys have moved out
	// of their namespaces, and PolicyStays those that do not.
	PolicyFollows, PolicyStays [][]string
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

// SetPlainBackupTarget is SetBackupTarget without encryption. A cluster with TLS takes
// no other new target unless its nodes have a backup key.
func (c *Client) SetPlainBackupTarget(ctx context.Context, target BackupTarget) (*Backups, error) {
	return c.backups(ctx, wire.SetTarget, wire.BackupCall{Target: target, Plain: true})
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
	if !options.Until.IsZero() {
		call.Until = instant(options.Until)
	}
	if max(call.Time, call.Until) > memory.LastTime {
		return nil, memory.Errorf(ErrInvalidRequest, "the backup's time, or the one to restore until, is after the year 9999")
	}
	answers, err := options.answers()
	if err != nil {
		return nil, err
	}
	if !answers.IsZero() {
		call.Answers = &answers
		if err := c.checkStoreFloor(ctx, memory.RestoresAsk, wire.ErrAnswersNeedFloor); err != nil {
			return nil, err
		}
	}
	return c.backups(ctx, wire.RestoreBackup, call)
}

func (o *RestoreOptions) answers() (answers wire.RestoreAnswers, err error) {
	answers.EarlyEnds = o.AcceptEarlyEnds
	if !o.LostAt.IsZero() {
		answers.LostAt = instant(o.LostAt)
	}
	if answers.LostAt > memory.LastTime {
		return answers, memory.Errorf(ErrInvalidRequest, "the time of the loss is after the year 9999")
	}
	if answers.Follows, err = namespaces(o.PolicyFollows); err != nil {
		return answers, err
	}
	answers.Stays, err = namespaces(o.PolicyStays)
	return answers, err
}

func namespaces(lists [][]string) (all []memory.Namespace, _ error) {
	for _, labels := range lists {
		ns := memory.NewNamespace(labels...)
		if err := ns.Check(); err != nil {
			return nil, err
		}
		all = append(all, ns)
	}
	return all, nil
}

// checkStoreFloor is for arguments that an older leader would drop in silence.
func (c *Client) checkStoreFloor(ctx context.Context, needed memory.Version, refusal *memory.Error) error {
	status, err := c.Status(ctx)
	if err == nil && status.Floors.Store < needed {
		return refusal
	}
	return err
}

func (c *Client) backups(ctx context.Context, verb wire.Verb, call wire.BackupCall) (*Backups, error) {
	if call.NeedsIncrements() {
		if err := c.checkStoreFloor(ctx, memory.Increments, wire.ErrIncrementsNeedFloor); err != nil {
			return nil, err
		}
	}
	reply, err := c.control(ctx, wire.Call{Verb: verb, Backup: &call})
	return reply.Backups, err
}
