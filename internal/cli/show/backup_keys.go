package show

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/lanternway/lethe/internal/wire"
)

// BackupKey says whether a target is encrypted.
func BackupKey(w io.Writer, id string) {
	if id == "" {
		line(w, "It is not encrypted.")
	} else {
		line(w, "It is encrypted, and needs only key %s.", id)
	}
}

func backupKeys(w io.Writer, b *wire.Backups) {
	if b.Target != nil {
		BackupKey(w, b.Key)
	}
	if !slices.ContainsFunc(b.Keys, func(k wire.BackupKey) bool { return !k.Needed }) {
		return
	}
	var rows [][]any
	for _, k := range b.Keys {
		rows = append(rows, []any{k.ID, map[bool]string{true: "yes", false: "no"}[k.Needed], nodeList(k.Nodes), nodeList(k.FirstOn)})
	}
	table(w, "KEY\tNEEDED\tON NODES\tFIRST ON", rows)
}

func nodeList(ids []wire.NodeID) string { return cmp.Or(strings.Trim(fmt.Sprint(ids), "[]"), "-") }

// APIKeys says what a restore does about those of the lost cluster, if that had any.
func APIKeys(w io.Writer, does string, count int, lost bool) {
	if lost {
		line(w, "%s no API key, since the target's list of them is damaged or out of date.", does)
	} else if count > 0 {
		line(w, "%s %s.", does, Count(count, "API key", "API keys"))
	}
}
