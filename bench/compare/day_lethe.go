package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/wire"
)

// These are the nodes' defaults, which a day cannot wait to see.
const (
	digestsPerDay = 24     // on a small node, such as these
	digestBytes   = 7200e6 // the most that a node hashes in an hour
	purgesPerDay  = 2.5    // each node's come every 8 to 11.5 hours
)

// customerDigests is the share of those digests that the customer's larger nodes make.
const customerDigests = digestBytes / (customerRows * customerRowBytes)

func (t *trial) digestEvery() time.Duration { return t.shape.lifetime() / digestsPerDay }

// beginDay sets a backup target, since one costs something at all times. Digests begin with the nodes' next start.
func (l *lethe) beginDay(ctx context.Context, t *trial) error {
	l.servers.nodeFlags = []string{"--digest-every=" + t.digestEvery().String()}
	if err := os.Mkdir(l.servers.backups(), 0o700); err != nil {
		return err
	}
	if _, err := l.Client.SetPlainBackupTarget(ctx, client.BackupTarget{Location: l.servers.backups()}); err != nil {
		return err
	}
	return l.awaitBackups(ctx, 1)
}

func (l *lethe) awaitBackups(ctx context.Context, count int) error {
	return poll(ctx, func() (bool, error) {
		backups, err := l.Client.Backups(ctx)
		if err == nil && backups.Problem != nil {
			err = errors.New(*backups.Problem)
		}
		return err == nil && len(backups.Kept) >= count && backups.Kept[count-1].Complete, err
	})
}

// awaitDay waits until digests come at their full rate, which is half a period after a start.
func (l *lethe) awaitDay(ctx context.Context, t *trial) (err error) {
	if left := t.digestEvery()/2 - time.Since(l.servers.restarted); left > 0 {
		_, err = t.steady(ctx, left)
	}
	return err
}

func (l *lethe) pauseDigests(ctx context.Context, _ *trial) (bool, error) {
	l.servers.nodeFlags = nil
	return true, l.servers.restartNodes(ctx)
}

func (l *lethe) backUp(ctx context.Context) error {
	before, err := l.Client.Backups(ctx)
	if err != nil {
		return err
	}
	if _, err := l.Client.TakeBackup(ctx); err != nil {
		return err
	}
	return l.awaitBackups(ctx, len(before.Kept)+1)
}

// rekeyNotes is a whole release: the move, the floor's raise and the commit.
func (l *lethe) rekeyNotes(ctx context.Context, t *trial) error {
	migration := client.Migration{
		Name: "day", Version: benchVersion, Fields: map[string]string{"text": "content"},
		From: client.Pattern{Namespace: &notes}, To: client.Pattern{Namespace: &[]string{rekeyedNotes}},
	}
	reach := func(state wire.MigrationState) error {
		return poll(ctx, func() (bool, error) {
			status, err := l.Client.Migration(ctx, migration.Name)
			if err == nil && status.Refusal != nil {
				err = errors.New(*status.Refusal)
			}
			return err == nil && status.State == state, err
		})
	}
	if _, err := l.Client.StartMigration(ctx, migration, client.MigrationOptions{RowsPerSecond: cmp.Or(t.RekeyRate, wire.Unthrottled)}); err != nil {
		return err
	}
	if err := reach(client.Moved); err != nil {
		return err
	}
	err := poll(ctx, func() (bool, error) {
		floor, err := l.Client.RaiseFloor(ctx, client.AppFleet, benchVersion, false)
		return err == nil && floor.State == client.Raised, err
	})
	if err != nil {
		return err
	}
	if _, err := l.Client.CommitMigration(ctx, migration.Name); err != nil {
		return err
	}
	return reach(client.Committed)
}

func (l *lethe) eraseOwner(ctx context.Context, owner string, _ []string) error {
	erased, err := l.Client.ClearOwner(ctx, owner)
	l.receipt.Store(&erased.Receipt)
	return err
}

// ownChores is a purge, which lasts until the last erase's receipt says so. Only a start with a nearer deadline
// brings one on. With this one it is due at once, and the next not for 40 s.
func (l *lethe) ownChores(t *trial) []chore {
	const deadline = 2 * time.Minute
	prepare := func(ctx context.Context) error {
		l.servers.nodeFlags = []string{"--purge-within=" + deadline.String()}
		if err := l.servers.restartNodes(ctx); err != nil {
			return err
		}
		_, err := t.steady(ctx, warmup/2) // a pass begins with a longer wait than this
		return err
	}
	run := func(ctx context.Context) error {
		return poll(ctx, func() (bool, error) {
			receipt, err := l.Client.Receipt(ctx, *l.receipt.Load())
			return receipt.State == client.Purged, err
		})
	}
	return []chore{{name: "purge", perDay: purgesPerDay, prepare: prepare, run: run}}
}
