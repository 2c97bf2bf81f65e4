package read

import (
	"testing"
	"testing/synctest"
	"time"
)

// use reports whether a scope had its content already.
func (s *shelf) use(walk uint64, bytes int, now time.Duration) (had bool) {
	b := s.borrow(scope{Walk: walk}, now, nil)
	if b == nil {
		return false
	}
	if had = b.content != nil; s.resize(b, bytes) {
		b.content = true
	}
	s.giveBack(b, b.bytes)
	return had
}

func TestOwnersInTurnDoNotDriveEachOtherOffTheShelf(t *testing.T) {
	const limit = 1 << 20
	var s shelf
	var lent int64
	s.open(limit, func(bytes int64) {
		if lent += bytes; lent > limit {
			t.Fatalf("it has taken %d bytes", lent)
		}
	})
	var now time.Duration
	round := func(first, owners uint64) (had int) {
		for owner := range owners {
			if now += time.Second; s.use(first+owner, 100_000, now) {
				had++
			}
		}
		return had
	}
	for i, c := range []struct {
		first, owners uint64
		had           int
	}{{0, 15, 0}, {0, 15, 0}, {0, 15, 10}, {0, 15, 10}, {100, 3, 0}, {100, 3, 0}, {100, 3, 3}} {
		if had := round(c.first, c.owners); had != c.had {
			t.Errorf("in round %d, %d had their content, want %d", i, had, c.had)
		}
	}
	if s.tidy(now + shelfLife + 1); lent != 0 {
		t.Errorf("%d bytes are kept for nobody", lent)
	}
}

func TestAReadWaitsForABookWhileItIsPatient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s shelf
		s.open(1<<20, func(int64) {})
		s.use(0, 0, 0)
		out, got := s.borrow(scope{}, 1, nil), make(chan *book)
		for _, patient := range []bool{true, false} {
			go func() { got <- s.borrow(scope{}, 2, func() bool { return patient }) }()
		}
		synctest.Wait()
		if s.tidy(3); <-got != nil {
			t.Error("two reads have one book")
		}
		if s.giveBack(out, 0); <-got != out {
			t.Error("the patient read did not get the book")
		}
	})
}
