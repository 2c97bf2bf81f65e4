package read

import (
	"cmp"
	"iter"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/raft/replica"
	"github.com/lanternway/lethe/internal/store/cache"
	"github.com/lanternway/lethe/internal/store/shard"
)

// readHead tries a short read on its owner's cached head alone. After a miss, the try
// keeps what the head did have.
func (s *Shard) readHead(t *try) (found shard.Found, hit bool) {
	if t.length != short {
		return found, false
	}
	t.misses = len(t.Ops)
	head := s.cache.Head(t.grant.Place(), t.Arrived)
	if head == nil {
		return found, false
	}
	if found = t.admission.ReadHead(s.server.replyBytes(t.Request, nil), head, nil, t.Present, nil); found.Partial != nil {
		t.admission, t.misses = t.admission.After(found.Partial), found.Partial.Missed()
	}
	return found, found.Corrupt == nil && found.Partial == nil
}

// awaitLoad has a read wait if another is loading its owner, so that the reads of one
// turn do not all go to the disk for the same rows. It is then served afresh.
func (s *Shard) awaitLoad(req *Request, leads replica.Leadership, place memory.Hash) (waits bool) {
	return s.cache.Await(place, func() { s.serveCold(req, leads) })
}

// endFill gives the cache what a read has learnt, and starts what waited for that.
func (s *Shard) endFill(place memory.Hash, fill *cache.Fill, good bool) {
	now := s.server.host.Elapsed()
	s.mu.Lock()
	ending := s.cache.End(fill, good, now)
	s.mu.Unlock()
	for _, resume := range ending.Waiting {
		resume()
	}
	if ending.Load > 0 {
		s.server.host.Go(func() { s.load(place, ending.Load) })
	}
}

// load reads a large owner whole, while no read waits for that. It leaves an error
// to the read that needs the row.
func (s *Shard) load(place memory.Hash, rows int) {
	s.mu.RLock()
	snapshot, fill := s.server.store.SnapshotOf(kv.Place(place)), s.cache.BeginLoad(place, rows)
	// No commit would follow the head of a place that has left the shard meanwhile.
	ours := s.state.Founded() && s.state.Range().Contains(place)
	s.mu.RUnlock()
	_, err := fill.Open(snapshot)
	s.endFill(place, fill, cmp.Or(snapshot.Close(), err) == nil && ours)
}

// maxScanned is how many keys a read may step over and still be short.
const maxScanned = 1024

// A shortReader is the reader of a short read. Once it has overrun, it has cut a scan
// short, and nothing that it returned may be used.
type shortReader struct {
	kv.Reader
	scanned int
}

func (r *shortReader) overrun() bool { return r.scanned > maxScanned }

// Scan implements kv.Reader.
func (r *shortReader) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range r.Reader.Scan(span) {
			if r.scanned++; r.overrun() || !yield(key, value) {
				return
			}
		}
	}
}
