package shard_test

import (
	"fmt"
	"testing"

	"github.com/lanternway/lethe/internal/wire"
)

// BenchmarkGuard times a put whose guard has missed a delete, so that each read is looked up.
func BenchmarkGuard(b *testing.B) {
	for _, reads := range []int{0, 20, 1000, 8000} {
		for _, rekeyed := range []bool{false, true} {
			b.Run(fmt.Sprint(reads, " reads, re-keyed ", rekeyed), func(b *testing.B) {
				r := runOn(newBench(b))
				for i := range reads {
					r.guard.Reads = append(r.guard.Reads, wire.Read{Basis: wire.Basis{Source: source(fmt.Sprint("facts/", i))}, Revision: 1})
				}
				if r.erase("absent"); rekeyed {
					r.openRekey("facts", "kept")
				}
				for b.Loop() {
					r.saves(copyOf("summary"))
				}
			})
		}
	}
}
