package query

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/store/index"
	"github.com/lanternway/lethe/internal/wire"
)

// runBytes is about what a wire.Run takes on its way to a caller.
const runBytes = 16

// maxRevisionsScanned is the most revisions that a listing scans through. That takes a small part of a validity.
const maxRevisionsScanned = 2048

// revisions runs a ListRevisions. A slow one has no ranking to fall back on: all that it says must be valid at one moment.
// So a long one uses the catalog of an index. Callers share that, and one whose reply has lapsed does not scan again.
func (s *selection) revisions(result *wire.Result) {
	var runs wire.Runs
	before := s.bytes
	for revision := range s.liveRevisions {
		if revision < s.op.Row.Revision || s.full() {
			break
		}
		runs.Add(revision)
		s.bytes = before + runBytes*len(runs)
	}
	result.Report = codec.Append(nil, &runs)
}

// liveRevisions yields the highest first.
func (s *selection) liveRevisions(yield func(uint64) bool) {
	if s.owner.LastRevision() > s.op.Row.Revision+maxRevisionsScanned {
		if view := s.indexed(index.Wants{Namespaces: true}); view != nil {
			s.view.NoteDeadline(view.Due()) // so that the reply lapses in time on a node that is unsure of the present
			view.Revisions(yield)
			return
		}
	}
	for h := range s.hits() {
		if !yield(h.Revision()) {
			return
		}
	}
}
