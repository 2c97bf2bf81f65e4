package cache

import (
	"container/list"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
)

// A shelf keeps the sketches of the embeddings that are being searched. It takes up
// to half of its Budget, which the caches then do without. It is safe for concurrent use.
//
// Sketching costs as much as a few searches. So only a second search has them made,
// and none that is in use makes room for another'b.
type shelf struct {
	lent atomic.Int64

	mu    sync.Mutex
	books map[Scope]*list.Element
	byUse list.List // of *book, the latest in front
}

// A Scope is what a search covers.
type Scope struct {
	Owner     string
	Namespace memory.Namespace
	Names     any // which say what those two mean
}

type book struct {
	Scope
	search.Sketchbook
	overhead int
	usedAt   time.Duration
}

// shelfLife is also how long a sketch may outlast its record.
const shelfLife = time.Minute

// OpenSketches returns a scope's sketches, and how many bytes they may grow to. That is
// zero if none should be made.
func (b *Budget) OpenSketches(scope Scope, now time.Duration) (_ search.Sketchbook, room int) {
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

func (b *Budget) free() int    { return int(b.Limit/2 - b.lent.Load()) }
func (b *Budget) largest() int { return int(b.Limit / 8) }

func (b *Budget) add(scope Scope, now time.Duration) {
	scope.Owner, scope.Namespace = strings.Clone(scope.Owner), scope.Namespace.Clone()
	fresh := &book{Scope: scope, overhead: ownerBytes + len(scope.Owner) + len(scope.Namespace.String()), usedAt: now}
	if fresh.overhead > b.free() {
		return
	}
	if b.books == nil {
		b.books = map[Scope]*list.Element{}
	}
	b.books[scope] = b.byUse.PushFront(fresh)
	b.lent.Add(int64(fresh.overhead))
}

// KeepSketches replaces a scope's sketches, if they still fit.
func (b *Budget) KeepSketches(scope Scope, sketches search.Sketchbook) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if element := b.books[scope]; element != nil {
		if found := element.Value.(*book); sketches.Bytes-found.Bytes <= b.free() {
			b.lent.Add(int64(sketches.Bytes - found.Bytes))
			found.Sketchbook = sketches
		}
	}
}

// TidySketches drops what has not been used lately, and sooner if room is short.
func (b *Budget) TidySketches(now time.Duration) {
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
		b.byUse.Remove(b.books[oldest.Scope])
		delete(b.books, oldest.Scope)
		b.lent.Add(-int64(oldest.overhead + oldest.Bytes))
	}
}
