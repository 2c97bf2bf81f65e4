package read

import (
	"container/list"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
)

// A shelf keeps what one long read leaves for the next: the sketches of the embeddings that are
// being searched, and the rewrites that a walk has sorted. It takes up to half of the caches'
// memory, which the store then does without. It is safe for concurrent use.
//
// Sketching costs as much as a few searches. So only a second search has them made,
// and none that is in use makes room for another's.
type shelf struct {
	store *packed.Store
	limit int64 // of the caches
	lent  int64

	mu    sync.Mutex
	books map[scope]*list.Element
	byUse list.List // of *book, the latest in front
}

// A scope is what a search or a walk covers.
type scope struct {
	Owner     string
	Namespace memory.Namespace
	Names     any    // which say what those two mean
	Walk      uint64 // zero for a search
}

type book struct {
	scope
	content         any
	bytes, overhead int
	usedAt          time.Duration
}

const bookBytes = 224

// shelfLife is also how long a sketch may outlast its record.
const shelfLife = time.Minute

// open returns a scope's content, and how many bytes that may grow to. That is
// zero if none should be made.
func (b *shelf) open(of scope, now time.Duration) (content any, room int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	element := b.books[of]
	if element == nil {
		b.add(of, now)
		return nil, 0
	}
	b.byUse.MoveToFront(element)
	found := element.Value.(*book)
	found.usedAt = now
	return found.content, min(b.free()+found.bytes, b.largest())
}

func (b *shelf) free() int    { return int(b.limit/2 - b.lent) }
func (b *shelf) largest() int { return int(b.limit / 8) }

func (b *shelf) add(of scope, now time.Duration) {
	of.Owner, of.Namespace = strings.Clone(of.Owner), of.Namespace.Clone()
	fresh := &book{scope: of, overhead: bookBytes + len(of.Owner) + len(of.Namespace.String()), usedAt: now}
	if fresh.overhead > b.free() {
		return
	}
	if b.books == nil {
		b.books = map[scope]*list.Element{}
	}
	b.books[of] = b.byUse.PushFront(fresh)
	b.borrow(int64(fresh.overhead))
}

// keep replaces a scope's content, if that still fits.
func (b *shelf) keep(of scope, content any, bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if element := b.books[of]; element != nil {
		if found := element.Value.(*book); bytes-found.bytes <= b.free() {
			b.borrow(int64(bytes - found.bytes))
			found.content, found.bytes = content, bytes
		}
	}
}

// tidy drops what has not been used lately, and sooner if room is short.
func (b *shelf) tidy(now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.byUse.Len() > 0 {
		oldest, life := b.byUse.Back().Value.(*book), shelfLife
		if b.free() < b.largest() {
			life /= 30
		}
		if now-oldest.usedAt < life {
			return
		}
		b.byUse.Remove(b.books[oldest.scope])
		delete(b.books, oldest.scope)
		b.borrow(-int64(oldest.overhead + oldest.bytes))
	}
}

func (b *shelf) borrow(bytes int64) {
	b.lent += bytes
	b.store.Lend(bytes)
}
