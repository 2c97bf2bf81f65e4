package show

import (
	"io"
	"time"

	"github.com/lanternway/lethe/internal/edge/api"
)

// Receipt says how far an erase has come.
func Receipt(w io.Writer, receipt *api.Receipt) {
	line(w, "Unreadable since %s.", receipt.ErasedAt.Format(time.RFC3339))
	if n := receipt.DerivedErased; n != nil && *n > 0 {
		line(w, "%s went with it.", Count(*n, "derived memory", "derived memories"))
	}
	if receipt.PurgedAt == nil {
		line(w, "Its bytes may still be on disks.")
	} else {
		line(w, "Purged from every replica by %s.", receipt.PurgedAt.Format(time.RFC3339))
	}
	if receipt.BackupsUntil != nil {
		line(w, "Backups may hold its bytes until %s; no restore brings it back.", receipt.BackupsUntil.Format(time.RFC3339))
	}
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
