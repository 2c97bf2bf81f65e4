package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/vault"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/io/bucket"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/wire"
)

// TargetFlags are those of the commands that read a target themselves.
type TargetFlags struct {
	Target locationArg    `arg:"" help:"A directory or s3:// location."`
	JSON   bool           `help:"Print JSON."`
	Keys   backupKeyFlags `embed:""`
}

// with leaves the work behind at an interrupt, since it only reads.
func (f *TargetFlags) with(ctx context.Context, work func(backup.Bucket, console) error) error {
	keys, err := f.Keys.load()
	if err != nil {
		return err
	}
	target, err := bucket.Open(string(f.Target))
	if err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() {
		b := (&vault.Keeper{Keys: keys, Random: host.Random}).Wrap(target, wire.TargetIdentity{})
		err := backup.Unlock(b, len(keys) > 0)
		if err == nil {
			err = work(b, console{json: f.JSON})
		}
		ended <- err
	}()
	select {
	case err = <-ended:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// BackupListCmd is `lethe backup list`.
type BackupListCmd struct{ TargetFlags }

// Run lists the backups.
func (c *BackupListCmd) Run(ctx context.Context) error {
	return c.with(ctx, func(b backup.Bucket, out console) error {
		backups, err := backup.List(b)
		if err != nil {
			return err
		}
		if len(backups) == 0 {
			return fmt.Errorf("%s holds no backup", c.Target)
		}
		return out.print(&struct {
			Backups []wire.Backup `json:"backups"`
		}{backups}, func(w io.Writer) { show.BackupList(w, backups) })
	})
}

// BackupVerifyCmd is `lethe backup verify`.
type BackupVerifyCmd struct {
	TargetFlags
	Backup *time.Time `placeholder:"TIME" help:"The backup, as listed (default: the newest that is complete)."`
	Until  *time.Time `placeholder:"TIME" help:"As in a restore."`
}

// Run fails unless the backup could be restored.
func (c *BackupVerifyCmd) Run(ctx context.Context) error {
	var chosen, until memory.Time
	if c.Until != nil {
		until = max(memory.TimeOf(*c.Until), 1)
	}
	if c.Backup != nil {
		chosen = memory.TimeOf(*c.Backup)
	}
	return c.with(ctx, func(b backup.Bucket, out console) error {
		plan, _, err := backup.NewPlanUntil(b, chosen, until)
		if err == nil && chosen != 0 && until == 0 {
			err = backup.UndoLeap(b, plan, memory.TimeOf(time.Now()))
		}
		if err != nil {
			return fmt.Errorf("the backup cannot be restored: %w", err)
		}
		var ticker show.Ticker
		tally, err := backup.Verify(b, plan, memory.TimeOf(time.Now()), func(t wire.Tally) {
			if ticker.Due() {
				fmt.Fprintf(os.Stderr, "Of %s, so far %s\n", show.Count(plan.Rows, "memory", "memories"), show.Tally(t))
			}
		})
		if err != nil {
			return fmt.Errorf("the backup cannot be restored: %w", err)
		}
		questions, err := backup.Questions(b, plan, &wire.Task{}, memory.TimeOf(time.Now()))
		if err != nil {
			return fmt.Errorf("the backup cannot be restored: %w", err)
		}
		keys, err := backup.APIKeys(b, plan)
		if err != nil {
			return err
		}
		return out.print(&struct {
			Backup        memory.Time `json:"backup"`
			EvidenceUntil memory.Time `json:"evidence_until"`
			Key           string      `json:"key,omitempty"`
			wire.Tally
			wire.Extent
			Questions []string `json:"questions,omitempty"`
		}{plan.Backup, plan.Time, backup.KeysOf(b).Operator, tally, plan.Extent, questions}, func(w io.Writer) {
			fmt.Fprintf(w, "Backup %s is whole, and its evidence has no gap up to %s.\nA restore now: %s\n", plan.Backup, plan.Time, show.Tally(tally))
			show.Extent(w, plan.Extent)
			show.APIKeys(w, "It would bring back", len(keys.Live), keys.Lost)
			show.BackupKey(w, backup.KeysOf(b).Operator)
			for _, question := range questions {
				fmt.Fprintf(w, "It would ask: %s.\n", show.Safe(question))
			}
		})
	})
}
