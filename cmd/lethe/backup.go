package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// BackupCmd is `lethe backup`.
type BackupCmd struct {
	Take   BackupTakeCmd   `cmd:"" default:"withargs" help:"Take a backup, and keep taking them. The word take may be left out."`
	Status BackupStatusCmd `cmd:"" help:"Show the cluster's target and backups."`
	List   BackupListCmd   `cmd:"" help:"List the backups at a target. Needs no cluster."`
	Verify BackupVerifyCmd `cmd:"" help:"Read a backup and its evidence as a restore would. Needs no cluster."`
	Adopt  BackupAdoptCmd  `cmd:"" help:"After moving the target's directory, take the one that is now at its path."`
	Keygen BackupKeygenCmd `cmd:"" help:"Make a key. Nodes that get it with --backup-key encrypt a new target."`
	Stop   BackupStopCmd   `cmd:"" help:"Delete all backups and give up the target."`
}

// Help says what a target is.
func (BackupCmd) Help() string {
	return "To begin: lethe backup TARGET\n\nA target is a directory that all nodes share, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME " +
		"with credentials in each node's environment, such as AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY."
}

// locationArg is a backup target. A directory is made absolute, for the nodes.
type locationArg string

func (l *locationArg) UnmarshalText(text []byte) (err error) {
	location := string(text)
	switch {
	case location == "":
		return errors.New("it is empty")
	case !strings.Contains(location, "/") && !exists(location):
		// A mistyped command, such as `lethe backup stats`, must not copy every record there.
		return fmt.Errorf("%q is neither a command nor a directory; for a new directory, write ./%s", location, location)
	case !strings.Contains(location, "://"):
		location, err = filepath.Abs(location)
	}
	*l = locationArg(location)
	return err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// BackupTakeCmd is `lethe backup take`.
type BackupTakeCmd struct {
	Target    locationArg  `arg:"" optional:"" help:"A directory or s3:// location (default: the cluster's). From then on an erase is acknowledged only once its evidence is there."`
	Every     *secondsFlag `placeholder:"1d" help:"How often the cluster backs itself up (default: 1d, or as it is)."`
	Retention *secondsFlag `placeholder:"7d" help:"How long a backup is kept, and with it what was erased after it began (default: 7d, or as it is)."`
	// Spares a cluster with TLS the key that must outlive it. It is off because whoever reads the target then reads every memory
	// (journal/backup-encryption.md). Turn it on where the target is guarded as well as the nodes.
	Plain bool         `help:"Do not encrypt a new target. A cluster with TLS otherwise needs a key from 'lethe backup keygen'."`
	Lag   *secondsFlag `placeholder:"2s" xor:"lag" help:"How far the target may be behind the writes, up to 1m. A longer lag takes fewer requests (default: 2s, or as it is)."`
	// Saves about 3 requests a second for each node (journal/increments.md). It is off because a restore then lacks up to a day
	// of writes. Turn it on for data that can be made again.
	NoIncrements bool `xor:"lag" help:"Send no writes between backups, so that a restore lacks them. --lag sends them again."`
	RemoteFlags
}

// Validate is called by the parser.
func (c *BackupTakeCmd) Validate() error {
	for _, period := range []*secondsFlag{c.Every, c.Retention, c.Lag} {
		if period != nil && (*period < 1 || *period > math.MaxInt32 || float64(*period) != math.Trunc(float64(*period))) {
			return errors.New("--every, --retention and --lag must be whole numbers of seconds, from 1s to 60 years")
		}
	}
	return nil
}

// Run returns once a backup that began after it is complete.
func (c *BackupTakeCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		before, err := remote.Call[wire.Backups](ctx, out.Gateway, api.PathBackupsGet, struct{}{})
		if err != nil {
			return err
		}
		status, err := c.setTarget(ctx, out, before)
		if err == nil {
			status, err = endBackupUnderWay(ctx, out, status)
		}
		if err == nil && before.Target != nil { // a new target's first backup starts by itself
			status, err = takeBackup(ctx, out)
		}
		if err != nil {
			return err
		}
		return out.print(status, func(w io.Writer) { show.Backups(w, status) })
	})
}

func (c *BackupTakeCmd) setTarget(ctx context.Context, out console, status *wire.Backups) (*wire.Backups, error) {
	body := api.SetTarget{Location: string(c.Target), Plain: c.Plain}
	switch {
	case c.Target == "" && status.Target == nil:
		return nil, memory.Errorf(memory.Conflict, "the cluster has no backup target; give one, as in `lethe backup /mnt/backups`")
	case c.Target == "":
		body.Location = status.Target.Location
	}
	if c.Every != nil {
		body.EverySeconds = int64(*c.Every)
	}
	if c.Retention != nil {
		body.RetentionSeconds = int64(*c.Retention)
	}
	if c.Lag != nil {
		body.LagSeconds = int64(*c.Lag)
	} else if c.NoIncrements {
		body.LagSeconds = wire.NoIncrements
	}
	return remote.Call[wire.Backups](ctx, out.Gateway, api.PathBackupsSet, &body)
}

// endBackupUnderWay asks for one if the last is failing, since the cluster then replaces it if it cannot be sealed.
func endBackupUnderWay(ctx context.Context, out console, status *wire.Backups) (*wire.Backups, error) {
	if status.State == wire.TargetActive && status.Problem != nil && !backupEnded(status)(status) {
		return takeBackup(ctx, out)
	}
	return awaitBackup(ctx, out, status)
}

func takeBackup(ctx context.Context, out console) (*wire.Backups, error) {
	status, err := remote.Call[wire.Backups](ctx, out.Gateway, api.PathBackupsTake, struct{}{})
	if err != nil {
		return nil, err
	}
	return awaitBackup(ctx, out, status)
}

// backupEnded tells when the newest backup of a status, or a later one, is complete. The next may begin in the same moment.
func backupEnded(status *wire.Backups) func(*wire.Backups) bool {
	var awaited memory.Time
	if len(status.Kept) > 0 {
		awaited = status.Kept[len(status.Kept)-1].Time
	}
	return func(b *wire.Backups) bool {
		return b.State == wire.NoTarget || slices.ContainsFunc(b.Kept, func(kept wire.Backup) bool { return kept.Complete && kept.Time >= awaited })
	}
}

func awaitBackup(ctx context.Context, out console, status *wire.Backups) (*wire.Backups, error) {
	status, err := follow(ctx, out, status, api.PathBackupsGet, struct{}{}, backupEnded(status), show.LatestBackup)
	switch {
	case err != nil || status.State != wire.NoTarget:
		return status, err
	case status.Problem != nil:
		return nil, memory.Errorf(memory.Conflict, "%s", *status.Problem)
	}
	return nil, memory.Errorf(memory.Conflict, "backups were stopped meanwhile")
}

// BackupStatusCmd is `lethe backup status`.
type BackupStatusCmd struct{ RemoteFlags }

// Run fails if the target does, so that a script can watch it.
func (c *BackupStatusCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		status, err := ask(ctx, out, api.PathBackupsGet, struct{}{}, show.Backups)
		if err == nil && status.Target != nil && status.Problem != nil {
			return errors.New("the backup target has a problem")
		}
		return err
	})
}

// BackupAdoptCmd is `lethe backup adopt`.
type BackupAdoptCmd struct{ RemoteFlags }

// Run returns once the adopted directory has a new backup.
func (c *BackupAdoptCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		status, err := remote.Call[wire.Backups](ctx, out.Gateway, api.PathBackupsAdopt, struct{}{})
		if err == nil {
			status, err = follow(ctx, out, status, api.PathBackupsGet, struct{}{}, func(b *wire.Backups) bool { return !b.Adopting }, show.Backups)
		}
		if err == nil && status.State == wire.TargetActive {
			status, err = awaitBackup(ctx, out, status)
		}
		if err != nil {
			return err
		}
		return out.print(status, func(w io.Writer) { show.Backups(w, status) })
	})
}

// BackupStopCmd is `lethe backup stop`.
type BackupStopCmd struct {
	DeleteBackups bool `xor:"how" required:"" help:"Delete every backup first. Without the evidence of later erases, none could be restored safely."`
	TargetLost    bool `xor:"how" required:"" help:"Vouch that the target and all its backups are gone for good. Erases are then acknowledged without it."`
	RemoteFlags
}

// Run returns once the cluster has no target.
func (c *BackupStopCmd) Run(ctx context.Context) error {
	return c.with(func(out console) error {
		status, err := remote.Call[wire.Backups](ctx, out.Gateway, api.PathBackupsStop, &api.StopBackups{TargetLost: c.TargetLost})
		if err == nil {
			stopped := func(b *wire.Backups) bool { return b.State != wire.TargetStopping }
			status, err = follow(ctx, out, status, api.PathBackupsGet, struct{}{}, stopped, show.Backups)
		}
		if err != nil {
			return err
		}
		return out.print(status, func(w io.Writer) { fmt.Fprintln(w, "The cluster has no backups, and takes none.") })
	})
}
