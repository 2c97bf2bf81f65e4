package read

import (
	"iter"
	"sync"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
)

var spareReaders = sync.Pool{New: func() any { return new(packed.Cached) }}

// readCached tries a short read on memory alone.
func (s *Shard) readCached(t *try) (found shard.Found, hit bool) {
	if t.length != short {
		return found, false
	}
	hit = s.onCached(t.grant.Place(), func(r packed.Reader) {
		found = t.admission.Read(s.server.replyBytes(t), r, t.Present, nil)
	})
	return found, hit
}

// onCached reports whether memory had all that read has asked of it.
func (s *Shard) onCached(place memory.Hash, read func(packed.Reader)) (hit bool) {
	cached := spareReaders.Get().(*packed.Cached)
	if cached.Open(s.server.store, place); !cached.Missed() {
		read(cached)
	}
	hit, *cached = !cached.Missed(), packed.Cached{}
	spareReaders.Put(cached)
	return hit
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
