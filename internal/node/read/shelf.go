package read

import (
	"container/list"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/search"
)

// A shelf keeps the sketches of the embeddings that are being searched. It takes up
// to half of the caches' memory, which the store then does without. It is safe for concurrent use.
//
// Sketching costs as much as a few searches. So only a second search has them made,
// and none that is in use makes room for another's.
type shelf struct {
	store *packed.Store
	limit int64 // of the caches
	lent  int64

	mu    sync.Mutex
	books map[searchScope]*list.Element
	byUse list.List // of *book, the latest in front
}

// A searchScope is what a search covers.
type searchScope struct {
	Owner     string
	Namespace memory.Namespace
	Names     any // which say what those two mean
}

type book struct {
	searchScope
	search.Sketchbook
	overhead int
	usedAt   time.Duration
}

const bookBytes = 224

// shelfLife is also how long a sketch may outlast its record.
const shelfLife = time.Minute

// open returns a scope's sketches, and how many bytes they may grow to. That is
// zero if none should be made.
func (b *shelf) open(scope searchScope, now time.Duration) (_ search.Sketchbook, room int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	element := b.books[scope]
	if element == nil {
		b.add(scope, now)
		return search.Sketchbook{}, 0
	}
	b.byUse.MoveToFront(element)
	found := element.Value.(*book)
	found.usedAt = now
	return found.Sketchbook, min(b.free()+found.Bytes, b.largest())
}

func (b *shelf) free() int    { return int(b.limit/2 - b.lent) }
func (b *shelf) largest() int { return int(b.limit / 8) }

func (b *shelf) add(scope searchScope, now time.Duration) {
	scope.Owner, scope.Namespace = strings.Clone(scope.Owner), scope.Namespace.Clone()
	fresh := &book{searchScope: scope, overhead: bookBytes + len(scope.Owner) + len(scope.Namespace.String()), usedAt: now}
	if fresh.overhead > b.free() {
		return
	}
	if b.books == nil {
		b.books = map[searchScope]*list.Element{}
	}
	b.books[scope] = b.byUse.PushFront(fresh)
	b.borrow(int64(fresh.overhead))
}

// keep replaces a scope's sketches, if they still fit.
func (b *shelf) keep(scope searchScope, sketches search.Sketchbook) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if element := b.books[scope]; element != nil {
		if found := element.Value.(*book); sketches.Bytes-found.Bytes <= b.free() {
			b.borrow(int64(sketches.Bytes - found.Bytes))
			found.Sketchbook = sketches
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
		b.byUse.Remove(b.books[oldest.searchScope])
		delete(b.books, oldest.searchScope)
		b.borrow(-int64(oldest.overhead + oldest.Bytes))
	}
}

func (b *shelf) borrow(bytes int64) {
	b.lent += bytes
	b.store.Lend(bytes)
}
