package shard_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/wire"
)

// BenchmarkRekeyBeside times one replica's part in a re-key of one row in 24 and in its rollback, write-back included.
// Each shape runs with just the rows that move, and then with the others too.
func BenchmarkRekeyBeside(b *testing.B) {
	const rows = 480_000
	for _, shape := range []struct {
		name  string
		each  int // rows to an owner
		moves func(owner, row int) bool
	}{
		{"all owners", 240, func(_, row int) bool { return row < 10 }},
		{"few owners", 240, func(owner, _ int) bool { return owner%24 == 0 }},
		{"interleaved", 240, func(_, row int) bool { return row%24 == 0 }},
		{"interleaved in large owners", 4800, func(_, row int) bool { return row%24 == 0 }},
		{"interleaved in one owner", rows, func(_, row int) bool { return row%24 == 0 }},
	} {
		for _, others := range []bool{false, true} {
			b.Run(fmt.Sprint(shape.name, "/others=", others), func(b *testing.B) {
				store := must(disk.Open(b.TempDir(), disk.Options{}))
				defer store.Close()
				s := newBenchOn(b, storeOn(store, packed.Options{}))
				s.store.random = nil
				value := `"` + strings.Repeat("x", 398) + `"`
				for i := 0; i < rows; i += 240 {
					var ops []wire.Op
					for row := i % shape.each; row < i%shape.each+240; row++ {
						if shape.moves(i/shape.each, row) {
							ops = append(ops, put(fmt.Sprint("notes/", row), value, forever))
						} else if others {
							ops = append(ops, put(fmt.Sprint("other/", row), value, forever))
						}
					}
					if ops != nil {
						s.ok(fmt.Sprint("user-", i/shape.each), ops...)
					}
				}
				s.store.Tidy()
				s.store.writeBack(s.id, s.state)
				for b.Loop() {
					for _, phase := range []wire.Phase{wire.Check, wire.Move, wire.Audit, wire.Restore} {
						s.store.SetRekeying(true)
						s.run(migrationOf("notes>facts"), phase)
						s.store.SetRekeying(false)
						s.store.writeBack(s.id, s.state)
					}
				}
				b.ReportMetric(float64(b.Elapsed())/float64(uint64(b.N)*s.state.Report().Migration.Moved), "ns/row")
			})
		}
	}
}
