package read

import (
	"iter"
	"sync"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
)

var spareReaders = sync.Pool{New: func() any { return new(packed.Cached) }}

// readCached tries a short read on memory alone.
func (s *Shard) readCached(t *try) (found shard.Found, hit bool) {
	if t.length != short {
		return found, false
	}
	cached := spareReaders.Get().(*packed.Cached)
	if cached.Open(s.server.store, t.grant.Place()); !cached.Missed() {
		found = t.admission.Read(s.server.replyBytes(t.Request, nil), cached, t.Present, nil)
	}
	hit, *cached = !cached.Missed(), packed.Cached{}
	spareReaders.Put(cached)
	return found, hit
}

// maxScanned is how many keys and rows a read may step over and still be short.
const maxScanned = 1024

// A countedReader asks before each key or row of a scan whether to go on. Once it has been
// told no, nothing that it returned may be used.
type countedReader struct {
	packed.Reader
	step func() (more bool)
}

// Scan implements packed.Reader.
func (r *countedReader) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range r.Reader.Scan(span) {
			if !r.step() || !yield(key, value) {
				return
			}
		}
	}
}

// Rows implements packed.Reader.
func (r *countedReader) Rows(q packed.Query, yield func(packed.Row) bool) {
	r.Reader.Rows(q, func(row packed.Row) bool { return r.step() && yield(row) })
}
