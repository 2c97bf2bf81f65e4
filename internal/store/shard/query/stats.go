package query

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// stats runs a GetStats. It counts what a list would show the caller.
func (s *selection) stats(result *wire.Result) *memory.Error {
	var stats wire.Stats
	for h := range s.hits() {
		bytes := len(h.name.Key) + len(s.owner.ValueIn(&s.mapped, h.Live, h.name)) + len(h.Embedding().Floats())
		if !s.pace.Allows(bytes) {
			return errCutShort
		}
		stats.Memories++
		stats.Bytes += uint64(bytes)
	}
	result.Report = codec.Append(nil, &stats)
	return nil
}
