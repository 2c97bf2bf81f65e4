package read

import (
	"github.com/lanternway/lethe/internal/store/index"
	"github.com/lanternway/lethe/internal/store/shard"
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
	shelf.giveBack(b, x.Bytes())
}

// Purge drops all indexes, which may have traces of dead records.
func (s *Server) Purge() { s.shelf.clear() }

// ShelfBytes is the memory of what reads have left for later ones.
func (s *Server) ShelfBytes() int {
	s.shelf.mu.Lock()
	defer s.shelf.mu.Unlock()
	return s.shelf.bytes
}
