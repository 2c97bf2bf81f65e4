package show

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

func rowsOf(m *wire.MigrationStatus) (done, total uint64) {
	if m.State == wire.RollingBack {
		return m.Undone(), m.Moved
	}
	return m.Moved, m.ToMove
}

func progress(m *wire.MigrationStatus) string {
	if m.Inherited && m.Counts == (wire.Counts{}) {
		return "no counts since the restore"
	}
	done, total := rowsOf(m)
	switch m.State {
	case wire.Preparing, wire.Counted, wire.Refused:
		return fmt.Sprintf("%s to move, %s", Count(m.ToMove, "row", "rows"), Count(m.Collisions, "collision", "collisions"))
	case wire.Moved, wire.Committed:
		return Count(m.Moved, "row", "rows") + " moved"
	case wire.RolledBack:
		return restored(m.Counts)
	default:
		return fmt.Sprintf("%s of %s", number(min(done, total)), Count(total, "row", "rows"))
	}
}

func restored(c wire.Counts) string {
	return fmt.Sprintf("%s restored (%s written meanwhile); left out: %s erased, %s expired",
		Count(c.Restored, "row", "rows"), number(c.MappedBack), number(c.LeftOutErased), number(c.LeftOutExpired))
}

func migrationState(m *wire.MigrationStatus) string {
	switch {
	case m.Paused:
		return string(m.State) + " (paused)"
	case m.DryRun:
		return string(m.State) + " (dry run)"
	}
	return string(m.State)
}

// passes names those that do not go by the rows which progress shows.
var passes = map[wire.Phase]string{wire.Check: "check", wire.Audit: "audit", wire.Commit: "commit"}

// Progress writes where a migration stands, and its rate or else what it waits for.
func Progress(w io.Writer, m *wire.MigrationStatus) {
	state, pass := fmt.Sprintf("%s: %s, %s", m.Name, migrationState(m), progress(m)), cmp.Or(m.Pass, &wire.PassStatus{})
	if name := passes[pass.Phase]; name != "" {
		state += fmt.Sprintf("; the %s is %d%% done", name, int(100*pass.Done))
	}
	if pass.RowsPerSecond > 0 {
		state += fmt.Sprintf(", %s a second", Count(uint64(pass.RowsPerSecond), "row", "rows"))
	}
	if pass.SecondsLeft > 0 {
		line(w, "%s, about %s left.", state, seconds(pass.SecondsLeft))
		return
	}
	line(w, "%s.", state)
	waitingFor(w, m.WaitingFor)
}

// Migration writes its Progress, any refusal, and what to do next.
func Migration(w io.Writer, m *wire.MigrationStatus) {
	Progress(w, m)
	if m.Refusal != nil {
		line(w, "  refused: %s", *m.Refusal)
	}
	name := word(m.Name)
	switch {
	case m.State == wire.Counted:
		line(w, "Nothing has changed. To go ahead, run the same command without --dry-run.")
	case m.State == wire.Moved:
		line(w, "Both names work. Next: `lethe floor raise %d` and `lethe migrate commit %s` or, while the floor is below %[1]d, `lethe migrate rollback %[2]s`.", m.Version, name)
	case m.State == wire.RolledBack && m.Report != nil:
		line(w, "For the proof: `lethe migrate report %s`.", name)
	case m.State == wire.Committed || m.State == wire.RolledBack || m.State == wire.Refused:
	case m.Paused:
		line(w, "To go on: `lethe migrate resume %s`.", name)
	default:
		line(w, "To follow it: `lethe migrate show %s --wait`.", name)
	}
}

// Collision names the example of a collision, which is nil if that row is gone.
func Collision(w io.Writer, example *api.Name) {
	if example == nil {
		line(w, "  the row that was given as an example has since gone")
		return
	}
	line(w, "  for example: --owner %s --namespace %s --key %s", word(example.Owner), word(Namespace(example.Namespace)), word(example.Key))
}

// Pace puts a migration's rows per second into words.
func Pace(rowsPerSecond int) string {
	switch rowsPerSecond {
	case wire.Unthrottled:
		return "unthrottled"
	case 0:
		return "what calls leave free"
	}
	return "at most " + Count(rowsPerSecond, "row", "rows") + " a second per node"
}

// Layout writes what a migration does, and its pace.
func Layout(w io.Writer, m *wire.MigrationStatus) {
	line(w, "from     %s", wire.JSON(m.From))
	line(w, "to       %s", wire.JSON(m.To))
	if len(m.Fields) > 0 {
		line(w, "fields   %s", wire.JSON(m.Fields))
	}
	line(w, "version  %d", m.Version)
	line(w, "pace     %s", Pace(m.RowsPerSecond))
}

// Migrations writes a table.
func Migrations(w io.Writer, migrations []wire.MigrationStatus) {
	if len(migrations) == 0 {
		line(w, "No migrations.")
		return
	}
	var rows [][]any
	for _, m := range migrations {
		started := m.StartedAt.UTC().Format(time.RFC3339)
		if m.Inherited {
			started = "before the restore"
		}
		rows = append(rows, []any{m.Name, m.Version, migrationState(&m), started, progress(&m)})
	}
	table(w, "MIGRATION\tVERSION\tSTATE\tSTARTED\tPROGRESS", rows)
}

// Report writes a rollback's report.
func Report(w io.Writer, r *wire.RollbackReport) {
	line(w, "%s (version %d) was rolled back at %s, with the app fence at %d.", r.Migration, r.Version, r.FinishedAt.UTC().Format(time.RFC3339), r.AppFence)
	line(w, "%s. Evidence was found for %s.", restored(r.Totals), Count(r.Totals.EpochsAudited, "erase", "erases"))
	var rows [][]any
	for _, s := range r.Shards {
		rows = append(rows, []any{s.Shard, hashRange(s.Range), s.AuditedAt, s.RestoredAt, s.Restored, s.LeftOutErased, s.LeftOutExpired})
	}
	section(w, "SHARD\tRANGE\tAUDITED BY INDEX\tRESTORED BY INDEX\tROWS\tERASED\tEXPIRED", rows)
}
