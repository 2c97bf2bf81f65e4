package query

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/wire"
)

// runBytes is about what a wire.Run takes on its way to a caller.
const runBytes = 16

// revisions runs a ListRevisions. A slow one has no ranking to fall back on: all that it says must be valid at one moment.
func (s *selection) revisions(result *wire.Result) {
	var runs wire.Runs
	before := s.bytes
	for h := range s.hits() {
		if h.Revision() < s.op.Row.Revision || s.full() {
			break
		}
		runs.Add(h.Revision())
		s.bytes = before + runBytes*len(runs)
	}
	result.Report = codec.Append(nil, &runs)
}
