package read

import (
	"container/list"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/store/shard"
)

// A shelf keeps what one long read leaves for the next: the indexes of what is being searched, and
// the rewrites that a walk has sorted. The store's cache does without that memory. It is safe for
// concurrent use.
//
// To make an index costs as much as a few scans. So a scope's first read makes none, and one
// displaces only those that nobody has used since the read before. Owners who come in turn then
// do not drive each other out.
type shelf struct {
	lend  func(bytes int64)
	limit int

	mu       sync.Mutex
	returned sync.Cond
	bytes    int
	books    map[scope]*book
	byUse    list.List // of *book, the latest in front
}

// A scope is what a search or a walk covers.
type scope struct {
	shard.Subject
	// Only of a walk.
	Names any
	Walk  uint64
}

type book struct {
	scope
	content          any           // its borrower's
	element          *list.Element // nil once it has left the shelf
	bytes, overhead  int
	usedAt, beforeAt time.Duration
	out              bool
	hasWords         atomic.Bool // its index has those of all its records
}

const bookBytes = 512

// A book that is not used lasts for a pause in a conversation, but less once the shelf is half full.
const shelfLife, crowdedShelfLife = 10 * time.Minute, time.Minute

// leastShelfLife is how long a book is safe from the growth of others.
const leastShelfLife = 2 * time.Second

func (s *shelf) open(limit int, lend func(bytes int64)) {
	s.limit, s.lend, s.returned.L, s.books = limit, lend, &s.mu, map[scope]*book{}
}

// unnoticed is the time of a loan that is no read. It adds no book, and gives none a claim to more room or a longer life.
const unnoticed time.Duration = -1

// borrow returns nil if a scope should have no content. While another read has the book, it
// waits for as long as it is patient.
func (s *shelf) borrow(of scope, now time.Duration, patient func() bool) *book {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		switch b := s.books[of]; {
		case b == nil && now == unnoticed:
			return nil
		case b == nil:
			if s.add(of, now); s.books[of] == nil || !of.Listing { // whose index costs no more than its scan
				return nil
			}
			continue
		case !b.out && now == unnoticed:
			b.out = true
			return b
		case !b.out:
			s.byUse.MoveToFront(b.element)
			b.out, b.usedAt, b.beforeAt = true, max(now, b.usedAt), b.usedAt
			return b
		case patient == nil:
			return nil
		}
		s.returned.Wait()
		s.mu.Unlock()
		more := patient()
		if s.mu.Lock(); !more {
			return nil
		}
	}
}

func (s *shelf) hasWords(of scope) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.books[of]
	return b != nil && b.hasWords.Load()
}

func (s *shelf) add(of scope, now time.Duration) {
	of.Owner, of.Namespace, of.Filter = strings.Clone(of.Owner), of.Namespace.Clone(), strings.Clone(of.Filter)
	b := &book{scope: of, overhead: bookBytes + len(of.Owner) + len(of.Namespace.String()) + len(of.Filter) + len(of.Fields), usedAt: now}
	if b.overhead <= s.limit/4 && s.makeRoom(s.limit-b.overhead, now) {
		s.books[of], b.element = b, s.byUse.PushFront(b)
		s.take(b.overhead)
	}
}

// resize sets the bytes of a borrowed book's content, if there is room. Some is left for scopes that have none yet.
func (s *shelf) resize(b *book, bytes int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fit(b, bytes, s.limit-s.limit/32)
}

func (s *shelf) fit(b *book, bytes, limit int) bool {
	more := bytes - b.bytes
	if b.element == nil || more > 0 && (bytes > limit || !s.makeRoom(limit-more, min(b.beforeAt, b.usedAt-leastShelfLife))) {
		return false
	}
	s.take(more)
	b.bytes = bytes
	return true
}

// giveBack drops the content unless it fits.
func (s *shelf) giveBack(b *book, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.fit(b, bytes, s.limit) {
		s.fit(b, 0, s.limit)
		b.content = nil
	}
	b.out = false
	s.returned.Broadcast()
}

// makeRoom drops books that were last used before some time, and reports whether the others then fit in some bytes.
func (s *shelf) makeRoom(bytes int, usedBefore time.Duration) bool {
	for s.bytes > bytes && s.byUse.Len() > 0 {
		oldest := s.byUse.Back().Value.(*book)
		if oldest.usedAt >= usedBefore || oldest.out {
			break
		}
		s.drop(oldest)
	}
	return s.bytes <= bytes
}

// tidy drops what has not been used lately, and has the reads that wait ask again whether they should.
func (s *shelf) tidy(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.makeRoom(0, now-shelfLife)
	s.makeRoom(s.limit/2, now-crowdedShelfLife)
	s.returned.Broadcast()
}

// clear also drops the books that are out, whose content then ends with its read.
func (s *shelf) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.byUse.Len() > 0 {
		s.drop(s.byUse.Back().Value.(*book))
	}
}

func (s *shelf) drop(b *book) {
	s.byUse.Remove(b.element)
	delete(s.books, b.scope)
	s.take(-b.overhead - b.bytes)
	b.element = nil
}

func (s *shelf) take(bytes int) {
	if s.bytes += bytes; bytes != 0 {
		s.lend(int64(bytes))
	}
}
