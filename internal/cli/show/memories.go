package show

import (
	"fmt"
	"io"
	"strings"

	"github.com/lanternway/lethe/internal/edge/api"
)

// Memories writes a table, with scores if the memories have them.
func Memories(w io.Writer, memories []api.Memory) {
	if len(memories) == 0 {
		line(w, "No memories.")
		return
	}
	header := "NAMESPACE\tKEY\tREVISION\tEXPIRES\tVALUE"
	if memories[0].Score != nil {
		header = "SCORE\t" + header
	}
	rows := make([][]any, len(memories))
	for i, m := range memories {
		if m.Score != nil {
			rows[i] = []any{fmt.Sprintf("%.4f", *m.Score)}
		}
		rows[i] = append(rows[i], Namespace(m.Namespace), m.Key, m.Revision, Expiry(m.ExpiresAt), JSON(m.Value, false))
	}
	table(w, header, rows)
}

// Page writes a page of a list, and the way to the next.
func Page(w io.Writer, page *api.Page) {
	Memories(w, page.Memories)
	if page.Cursor != nil {
		line(w, "For more, add --cursor=%s", word(*page.Cursor))
	}
}

// Written confirms a put or touch.
func Written(w io.Writer, written *api.Written) {
	line(w, "Saved as revision %d, until %s.", written.Revision, strings.TrimPrefix(Expiry(written.ExpiresAt), "until "))
}

// Erased confirms an erase.
func Erased(w io.Writer, erased *api.Erased) {
	line(w, "Erased; the owner's epoch is now %d. Receipt: %s", erased.Epoch, erased.Receipt)
	if erased.Closed != nil && *erased.Closed {
		line(w, "The owner is closed, and takes no writes until `lethe reopen`.")
	}
}
