package read

import (
	"slices"

	"github.com/lanternway/lethe/internal/store/index"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// lendIndex is a read's shard.Indexes. One that has long waited for another's work on the index counts as huge.
func (p *pace) lendIndex(of shard.Subject, use func(*index.Index, index.Room)) {
	shelf := &p.server.shelf
	b := shelf.borrow(scope{Subject: of}, p.began, func() bool { return p.spend(hugeBytes) })
	if b == nil {
		return
	}
	if b.content == nil {
		b.content = new(index.Index)
	}
	x := b.content.(*index.Index)
	use(x, func(bytes int) bool { return shelf.resize(b, bytes) })
	b.hasWords.Store(x.HasWords())
	shelf.giveBack(b, x.Bytes())
}

func (req *Request) onlySearchesText() bool {
	return !slices.ContainsFunc(req.Ops, func(op wire.Op) bool { return op.Kind != wire.Search || op.Embedding != nil || op.WithEmbeddings })
}

// readIndexed releases the read lock, and tries searches by text on memory alone. A snapshot would take
// a quarter of their time.
func (s *Shard) readIndexed(t *try) (found shard.Found, hit bool) {
	p, rows, indexed := t.pace, new(packed.Cached), true
	rows.Open(s.server.store, t.grant.Place(), nil)
	s.mu.RUnlock()

	allows := func(bytes int) bool { return indexed && !rows.Missed() && p.spend(bytes) }
	lend := func(of shard.Subject, use func(*index.Index, index.Room)) {
		if indexed = indexed && s.server.shelf.hasWords(scope{Subject: of}); indexed {
			p.lendIndex(of, use)
		}
	}
	reader := &countedReader{rows, func() bool { return allows(keyBytes) }}
	found = t.admission.WithPace(allows).WithIndexes(lend).Read(s.server.replyBytes(t), reader, t.Present, s.slow(t))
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
