package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/cli/show"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// RestoreCmd is `lethe restore`.
type RestoreCmd struct {
	Target locationArg `arg:"" help:"The lost cluster's backup target, which this cluster takes over."`
	Backup *time.Time  `placeholder:"TIME" help:"The backup, as listed. No later restore gets a newer one (default: the newest that is complete)."`
	Until  *time.Time  `placeholder:"TIME" help:"Restore the writes up to this time, and every erase (default: the last write, or none beyond a --backup)."`
	Yes    bool        `help:"With --until: accept that no later restore can get the writes after that time."`
	// Tries a backup while its cluster runs; the gain was not measured. It is off because a copy that takes no claim on the target
	// (journal/backup-fencing.md) keeps what is erased later. Turn it on for a trial, and delete the copy afterwards.
	Rehearsal bool `help:"Only read the target, and leave it to its cluster. Later erases there do not reach this copy."`
	// Saves the memories that a start with wrong clocks has ended. It is off because clocks that are behind look the same, and would
	// bring back what has expired (journal/leaps-of-the-clocks.md). Turn it on only after checking this cluster's clocks.
	ClocksWereAhead bool `help:"The lost cluster started with its clocks ahead, and this one's are right. If they are behind, expired memories come back."`

	LostAt          *time.Time   `placeholder:"TIME" help:"When the cluster was lost, such as 2027-01-09T22:40:07Z. It must be within 5 s of the target's last write. A rehearsal needs none."`
	AcceptEarlyEnds uint64       `placeholder:"COUNT" help:"Accept that so many changes since a backup from below store floor 6 may end a live memory."`
	PolicyFollows   []labelsFlag `placeholder:"NAMESPACE" sep:"none" help:"This policy of store version 1 or 2 caps what re-keys have moved out of its namespace. Can be repeated."`
	PolicyStays     []labelsFlag `placeholder:"NAMESPACE" sep:"none" help:"This policy of store version 1 or 2 does not. Can be repeated."`
	RemoteFlags
}

// Help says what the command needs.
func (RestoreCmd) Help() string {
	return "Start a new cluster of any size first. It serves nothing until it is whole, and carries on through crashes. " +
		"Run the command again to follow a restore that is under way."
}

// Run returns once the cluster serves, or the restore is refused.
func (c *RestoreCmd) Run(ctx context.Context) error {
	if c.Until != nil && !c.Yes && !c.Rehearsal && !c.ClocksWereAhead { // the cluster refuses the last with --until
		return c.askForConsent()
	}
	return c.with(func(out console) error {
		body := api.Restore{
			Location: string(c.Target), Backup: c.Backup, Until: c.Until, Rehearsal: c.Rehearsal, ClocksWereAhead: c.ClocksWereAhead,
			LostAt: c.LostAt, AcceptEarlyEnds: c.AcceptEarlyEnds, PolicyFollows: labelsOf(c.PolicyFollows), PolicyStays: labelsOf(c.PolicyStays),
		}
		status, err := remote.Call[wire.Backups](ctx, out.Gateway, api.PathBackupsRestore, &body)
		if err == nil && status.Restore.State == wire.Restored {
			return c.repeated(out, status)
		}
		if err == nil {
			ended := func(b *wire.Backups) bool { return !b.Restore.Running() }
			status, err = follow(ctx, out, status, api.PathBackupsGet, struct{}{}, ended, show.Restore)
			if errors.Is(err, memory.Unauthenticated) {
				return fmt.Errorf("the restore may have brought back the lost cluster's API keys; run the command again with one of its admin keys in LETHE_API_KEY: %w", err)
			}
		}
		switch {
		case err != nil:
			return err
		case status.Restore.State == wire.RestoreRefused:
			return memory.Errorf(memory.Conflict, "nothing was restored: %s", *status.Restore.Refusal)
		}
		return out.print(status, func(w io.Writer) { show.Restore(w, &wire.Backups{Restore: status.Restore}) })
	})
}

// askForConsent comes before any call, since a restore that has begun cannot be called off.
func (c *RestoreCmd) askForConsent() error {
	until, span := c.Until.UTC().Format(time.RFC3339Nano), ""
	if c.LostAt != nil {
		span = fmt.Sprintf(", which is %s before the loss", c.LostAt.Sub(*c.Until).Round(time.Second))
	}
	return wrongUsage("this gives up for good all writes after %s%s: it cannot be stopped, and no later restore gets them.\n"+
		"See what it would restore with `lethe backup verify TARGET --until %[1]s`, and then add --yes. Nothing was restored", until, span)
}

func labelsOf(flags []labelsFlag) (lists [][]string) {
	for _, flag := range flags {
		lists = append(lists, flag.labels)
	}
	return lists
}

// followsWithin is for how long after its end a restore may still be followed, as by a command that is tried again.
const followsWithin = 10 * time.Minute

// repeated is for a restore that had finished before this command.
func (c *RestoreCmd) repeated(out console, status *wire.Backups) error {
	r := status.Restore
	if c.Rehearsal {
		return fmt.Errorf("nothing was tried: this cluster holds the finished rehearsal of %s; rehearse on a new one", r.StartedAt)
	}
	since := slices.DeleteFunc(slices.Clone(status.Kept), func(b wire.Backup) bool { return b.Time < r.StartedAt }) // the first began at its end
	if len(since) != 1 || time.Since(since[0].Time.UTC()) > followsWithin {
		return memory.Errorf(memory.Conflict, "nothing was restored: this cluster has been in use since its restore of %s; restore into a new one. No restore gets the writes that an earlier one has left out", r.StartedAt)
	}
	return out.print(status, func(w io.Writer) {
		fmt.Fprintf(w, "Nothing was restored anew. The restore of %s had finished, with this result:\n", r.StartedAt)
		show.Restore(w, &wire.Backups{Restore: r})
	})
}
