package read

import (
	"iter"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
)

// A cachedRead is the memory of a read that needs no snapshot.
type cachedRead struct {
	rows          packed.Cached
	server        *Server
	req           *Request
	began         time.Duration // to use the disk, or zero
	refused       bool          // it needed the disk, and may not wait where it runs
	mayWait, slow func() bool   // bound once
}

var spareReads = sync.Pool{New: func() any {
	r := new(cachedRead)
	r.mayWait, r.slow = r.beginWait, func() bool { return r.began != 0 && r.server.isSlow(r.req) }
	return r
}}

func (r *cachedRead) beginWait() bool {
	if r.refused = !r.server.mayWait(r.req); !r.refused {
		r.began = r.server.beginAtDisk()
	}
	return !r.refused
}

func (r *cachedRead) release() {
	r.rows.Close()
	r.server, r.req, r.began, r.refused = nil, nil, 0, false
	spareReads.Put(r)
}

// readCached tries a short read without a snapshot, and releases the read lock. If it misses for
// any other reason than that it may not wait, the request needs one.
func (s *Shard) readCached(t *try) (found shard.Found, hit bool) {
	r := spareReads.Get().(*cachedRead)
	defer r.release()
	r.server, r.req = s.server, t.Request
	r.rows.Open(s.server.store, t.grant.Place(), r.mayWait)
	r.rows.Borrow()
	s.mu.RUnlock()

	if !r.rows.Missed() {
		found = t.admission.Read(s.server.replyBytes(t), &r.rows, t.Present, r.slow)
	}
	if r.began != 0 {
		s.server.endAtDisk(r.began, found.Response)
	}
	t.needsSnapshot = r.rows.Missed() && !r.refused
	return found, !r.rows.Missed()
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
