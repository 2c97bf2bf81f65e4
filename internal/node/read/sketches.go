package read

import (
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/cache"
	"github.com/lanternway/lethe/internal/wire"
)

// maxSketchedHits is the most that a search may want, and still gain by fetching
// its embeddings one by one.
const maxSketchedHits = 100

// lendSketches gives a plain search by embedding those of its namespace. It needs
// the lock under which the snapshot is taken, and returns what to call if the read
// went well.
func (s *Shard) lendSketches(req *Request, hinted *barrier.HintedReader) (keep func()) {
	op, cached := &req.Ops[0], &s.server.Caches
	if op.Kind != wire.Search || len(req.Ops) > 1 || op.Query != "" || op.Filter != nil || op.Only != nil ||
		op.Offset+op.Limit > maxSketchedHits {
		return func() {}
	}
	scope := cache.Scope{Owner: req.Owner, Namespace: op.Namespace, Names: s.state.Naming()}
	book, room := cached.OpenSketches(scope, req.Arrived)
	if room <= 0 {
		return func() {}
	}
	hinted.Sketches = &barrier.Sketches{Sketchbook: book, Room: room}
	return func() { cached.KeepSketches(scope, hinted.Sketches.Sketchbook) }
}
