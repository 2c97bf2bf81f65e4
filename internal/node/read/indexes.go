package read

import (
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/store/index"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// lendIndex is a read's shard.Indexes. One that has long waited for another's work on the index counts as huge.
func (p *pace) lendIndex(of shard.Subject, use func(*index.Index, index.Room)) {
	p.server.shelf.lendIndex(of, p.began, func() bool { return p.spend(hugeBytes) }, use)
}

func (s *shelf) lendIndex(of shard.Subject, now time.Duration, patient func() bool, use func(*index.Index, index.Room)) (lent bool) {
	b := s.borrow(scope{Subject: of}, now, patient)
	if b == nil {
		return false
	}
	if b.content == nil {
		b.content = new(index.Index)
	}
	x := b.content.(*index.Index)
	use(x, func(bytes int) bool { return s.resize(b, bytes) })
	b.hasWords.Store(x.HasWords())
	s.giveBack(b, x.Bytes())
	return true
}

func (req *Request) onlySearchesText() bool {
	return !slices.ContainsFunc(req.Ops, func(op wire.Op) bool { return op.Kind != wire.Search || op.Embedding != nil || op.WithEmbeddings })
}

// A brief search takes no longer than a short list, so it too runs where it arrives.
const briefHits, briefQueryBytes, briefBytes = 32, 512, 96 << 10

func (req *Request) mayBeBrief() bool {
	op := &req.Ops[0]
	return len(req.Ops) == 1 && req.onlySearchesText() && !req.needsSnapshot && op.Only == nil && op.Cursor == nil &&
		op.Offset+op.Limit <= briefHits && len(op.Query)+len(op.Filter) <= briefQueryBytes
}

// readIndexed releases the read lock, and tries searches by text on memory alone. A snapshot would take
// a quarter of their time. Without a pace it gives up unless they are brief, and waits for no index.
func (s *Shard) readIndexed(t *try) (found shard.Found, hit bool) {
	p, shelf, now, rows := t.pace, &s.server.shelf, t.Arrived, new(packed.Cached)
	rows.Open(s.server.store, t.grant.Place(), nil)
	s.mu.RUnlock()

	indexed, spent := true, 0
	allows := func(bytes int) bool {
		spent += bytes
		return indexed && !rows.Missed() && (p == nil && spent <= briefBytes || p != nil && p.spend(bytes))
	}
	lend := func(of shard.Subject, use func(*index.Index, index.Room)) {
		if indexed = indexed && shelf.hasWords(scope{Subject: of}); indexed && p != nil {
			p.lendIndex(of, use)
		} else if indexed {
			indexed = shelf.lendIndex(of, now, nil, use)
		}
	}
	reader := &countedReader{rows, func() bool { return allows(keyBytes) }}
	found = t.admission.WithPace(allows).WithIndexes(lend).Read(s.server.replyBytes(t), reader, t.Present, s.slow(t))
	if err := s.server.store.Err(); err != nil { // the read that failed may have left a short index
		return shard.Found{Corrupt: err}, true
	}
	return found, allows(0)
}

// Purge drops all indexes, which may have traces of dead records.
func (s *Server) Purge() { s.shelf.clear() }

// ShelfBytes is the memory of what reads have left for later ones.
func (s *Server) ShelfBytes() int {
	s.shelf.mu.Lock()
	defer s.shelf.mu.Unlock()
	return s.shelf.bytes
}
