package read

import (
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/wire"
)

// maxSketchedHits is the most that a search may want, and still gain by fetching
// its embeddings one by one.
const maxSketchedHits = 100

// lendSketches gives a plain search by embedding those of its namespace. It needs
// the lock under which the snapshot is taken, and returns what to call if the read
// went well.
func (s *Shard) lendSketches(req *Request, hinted *barrier.HintedReader) (keep func()) {
	op, cached := &req.Ops[0], &s.server.shelf
	if op.Kind != wire.Search || len(req.Ops) > 1 || op.Query != "" || op.Filter != nil || op.Only != nil || len(op.Cursor) > 0 ||
		op.Offset+op.Limit > maxSketchedHits {
		return func() {}
	}
	scope := scope{Owner: req.Owner, Namespace: op.Namespace, Names: s.state.Naming()}
	kept, room := cached.open(scope, req.Arrived)
	if room <= 0 {
		return func() {}
	}
	book, _ := kept.(search.Sketchbook)
	hinted.Sketches = &barrier.Sketches{Sketchbook: book, Room: room}
	return func() { cached.keep(scope, hinted.Sketches.Sketchbook, hinted.Sketches.Bytes) }
}
