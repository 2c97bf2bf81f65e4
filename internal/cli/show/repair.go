package show

import (
	"io"

	"github.com/lanternway/lethe/internal/control/repair"
)

// Repairs writes what a repair loses of each shard.
func Repairs(w io.Writer, shards []repair.Shard) {
	var rows [][]any
	for _, s := range shards {
		rows = append(rows, []any{s.Shard, s.Survivor, s.Time, s.Missed})
	}
	table(w, "SHARD\tFROM NODE\tPUTS ARE LOST AFTER\tNOTES TAKEN FROM THE TARGET", rows)
}
