package show

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// Keys writes a table of the live keys.
func Keys(w io.Writer, all *api.Keys) {
	if len(all.Keys) == 0 {
		line(w, "No keys.")
		return
	}
	var rows [][]any
	for _, k := range all.Keys {
		owners := "all"
		if k.Owner != "" {
			owners = "only " + k.Owner
		} else if k.OwnerPrefix != "" {
			owners = "prefix " + k.OwnerPrefix
		}
		var bytes any = k.BytesPerSecond
		if k.BytesPerSecond == 0 {
			bytes = "unlimited"
		}
		rows = append(rows, []any{k.ID, k.Name, strings.Trim(fmt.Sprint(k.Roles), "[]"), owners, k.Rate, bytes, k.CreatedAt.UTC().Format(time.RFC3339)})
	}
	table(w, "ID\tNAME\tROLES\tOWNERS\tRATE\tBYTES/S\tCREATED", rows)
}

// Key says how far a change of a key has come.
func Key(w io.Writer, k *wire.KeyStatus) {
	line(w, "Key %s is %s.", k.ID, k.State)
	for _, what := range k.WaitingFor {
		line(w, "  for %s", what)
	}
}

// Audit writes a table of admin actions.
func Audit(w io.Writer, trail *api.Audit) {
	if len(trail.Entries) == 0 {
		line(w, "No admin actions.")
		return
	}
	var rows [][]any
	for _, e := range trail.Entries {
		by := strings.TrimSpace(e.By.Name + " " + string(e.By.Key))
		rows = append(rows, []any{e.Seq, e.At.UTC().Format(time.RFC3339), by, e.Action, e.Outcome, JSON(e.Details, false)})
	}
	table(w, "SEQ\tTIME\tBY\tACTION\tOUTCOME\tDETAILS", rows)
}
