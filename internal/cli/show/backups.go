package show

import (
	"fmt"
	"io"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// Backups describes a cluster's backups, and its latest restore.
func Backups(w io.Writer, b *wire.Backups) {
	if b.Restore != nil {
		restore(w, b.Restore)
	}
	if t := b.Target; t != nil {
		line(w, "Target %s (%s): a backup every %s, kept for %s.", t.Location, b.State, period(t.Every()), period(t.Retention()))
		if b.LagSeconds > 0 {
			line(w, "Writes follow within %d s.", b.LagSeconds)
		}
	} else {
		line(w, "There is no backup target. Set one with `lethe backup TARGET`.")
	}
	backupKeys(w, b)
	if len(b.Kept) > 0 {
		BackupList(w, b.Kept)
	}
	obstacles(w, b)
}

// BackupList lists backups.
func BackupList(w io.Writer, backups []wire.Backup) {
	var rows [][]any
	for _, b := range backups {
		state := "incomplete"
		if b.Complete {
			state = "complete"
		}
		rows = append(rows, []any{b.Time, state, number(b.Rows), megabytes(b.Bytes)})
	}
	table(w, "BACKUP\tSTATE\tMEMORIES\tSIZE", rows)
}

// LatestBackup describes the backup that is under way, or else the last.
func LatestBackup(w io.Writer, b *wire.Backups) {
	if len(b.Kept) > 0 {
		last, state := b.Kept[len(b.Kept)-1], "is under way"
		if last.Complete {
			state = "is complete"
		}
		line(w, "Backup %s %s: %s, %s.", last.Time, state, Count(last.Rows, "memory", "memories"), megabytes(last.Bytes))
	}
	obstacles(w, b)
}

// Restore describes a restore, which the cluster must have begun.
func Restore(w io.Writer, b *wire.Backups) {
	restore(w, b.Restore)
	obstacles(w, b)
}

func restore(w io.Writer, r *wire.RestoreStatus) {
	switch r.State {
	case wire.Restored:
		line(w, "Restored backup %s: %s", r.Backup, Tally(r.Tally))
		Extent(w, r.Certain())
		APIKeys(w, "It has brought back", r.APIKeys, r.APIKeysLost)
	case wire.RestoreRefused:
		line(w, "The restore was refused: %s.", *r.Refusal)
	case wire.RestoreLoading, wire.RestoreOpening:
		line(w, "Restoring backup %s, of %s: so far %s", r.Backup, Count(r.Rows, "memory", "memories"), Tally(r.Tally))
		if r.Replayed > 0 {
			line(w, "It has read %s since that backup.", Count(r.Replayed, "change", "changes"))
		}
	case wire.RestoreClosing, wire.RestoreChecking:
		line(w, "Restoring from %s: %s.", r.Location, r.State)
	}
}

// Extent says which writes a restore has beyond its backup, and which it lacks.
func Extent(w io.Writer, e wire.Extent) {
	if e.LastWrite != 0 {
		line(w, "It has every write that was confirmed before %s.", e.LastWrite)
	}
	for _, lack := range e.Lacks {
		line(w, "It lacks %s.", lack)
	}
}

// Tally says what has become of a backup's rows.
func Tally(t wire.Tally) string {
	text := fmt.Sprintf("%s live; left out %s erased and %s expired", Count(t.Restored, "memory", "memories"), number(t.Erased), number(t.Expired))
	if t.Unfit > 0 {
		text += fmt.Sprintf(", and %s overwritten that a later re-key cannot map", number(t.Unfit))
	}
	return text + "."
}

func obstacles(w io.Writer, b *wire.Backups) {
	if b.Problem != nil {
		line(w, "Problem: %s.", *b.Problem)
	}
	waitingFor(w, b.WaitingFor)
}

func megabytes(n uint64) string { return fmt.Sprintf("%.1f MB", float64(n)/1e6) }

func period(d time.Duration) string {
	const day = 24 * time.Hour
	if d%day == 0 {
		return Count(int(d/day), "day", "days")
	}
	return d.String()
}
