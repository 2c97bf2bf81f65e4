package show

import (
	"io"
	"time"

	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// Receipt says how far an erase has come.
func Receipt(w io.Writer, receipt *api.Receipt) {
	line(w, "Unreadable since %s.", receipt.ErasedAt.Format(time.RFC3339))
	if n := receipt.DerivedErased; n != nil && *n > 0 {
		line(w, "%s went with it.", Count(*n, "derived memory", "derived memories"))
	}
	purge(w, receipt.PurgedAt, receipt.BackupsUntil)
	var rows [][]any
	for _, replica := range receipt.Replicas {
		role, purged := "current", "not yet"
		if replica.Former {
			role = "former"
		}
		if replica.PurgedAt != nil {
			purged = replica.PurgedAt.Format(time.RFC3339)
		}
		if replica.Vouched {
			purged += ", by an operator's word"
		}
		rows = append(rows, []any{replica.Node, role, purged})
	}
	table(w, "NODE\tREPLICA\tPURGED", rows)
}

func purge(w io.Writer, purgedAt, backupsUntil *time.Time) {
	if purgedAt == nil || purgedAt.IsZero() {
		line(w, "Its bytes may still be on disks.")
	} else {
		line(w, "Purged from every replica by %s.", purgedAt.Format(time.RFC3339))
	}
	if backupsUntil != nil && !backupsUntil.IsZero() {
		line(w, "Backups may hold its bytes until %s; no restore brings it back.", backupsUntil.Format(time.RFC3339))
	}
}

// Statement says what a proof that holds has shown.
func Statement(w io.Writer, s *wire.Statement, named bool) {
	if named {
		line(w, "The proof holds, and is that of this %s.", s.Scope)
	} else {
		line(w, "The proof holds for some erase of the owner with the id %s. Give --owner to check which.", s.OwnerID)
	}
	if s.FormerHolder {
		line(w, "But a re-key has since given the name to another owner, whose memories this erase did not touch.")
	}
	line(w, "Unreadable since %s.", s.ErasedAt.Format(time.RFC3339))
	purge(w, &s.PurgedAt, &s.BackupsUntil)
	if s.Vouched {
		line(w, "For some disk, that rests on an operator's word.")
	}
	if s.Restored {
		line(w, "The signer was restored since, and cannot report on the lost cluster's disks.")
	}
}
