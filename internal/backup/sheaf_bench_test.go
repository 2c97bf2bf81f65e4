package backup

import (
	"encoding/binary"
	"runtime"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// BenchmarkAMillionErasesOfOneOwner reports what a restore holds of them while it proves that owner's rows.
func BenchmarkAMillionErasesOfOneOwner(b *testing.B) {
	for b.Loop() {
		s := sheaf{wants: wire.Everywhere.Contains, limit: maxSheaf}
		for i := range uint64(1e6) {
			note := Note{Time: memory.Time(i + 1), Epoch: i + 1}
			binary.BigEndian.PutUint64(note.Scope[:], i*0x9e3779b97f4a7c15)
			s.add(note)
		}
		notes, folded := s.of(memory.Hash{})
		h, err := newHistory(memory.Hash{}, []*era{{Era: Era{Range: wire.Everywhere}}}, notes, folded)
		if err != nil {
			b.Fatal(err)
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		b.ReportMetric(float64(stats.HeapAlloc)/1e6, "MB")
		runtime.KeepAlive([]any{h, &s})
	}
}
