package query

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// These keep a page well within a reply's validity. Only a count that fits one page is exact beside writes.
const statsPageBytes, statsPageMemories = 4 << 20, 8192

// stats runs a GetStats. It counts what a list would show the caller.
func (s *selection) stats(result *wire.Result) *memory.Error {
	var stats wire.Stats
	if from := s.op.Row.Revision; from != 0 {
		s.walk.next = from
	}
	for h := range s.hits() {
		if stats.Bytes >= statsPageBytes || stats.Memories >= statsPageMemories {
			result.Revision = h.Revision()
			break
		}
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
