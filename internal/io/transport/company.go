package transport

import "sync/atomic"

// Company tells whether calls have lately been issued together. The first of such
// calls cannot see the others coming, and to yield for them costs a lone caller the
// waking of a thread.
//
// A call that overlaps another may be one of many, so it yields to find out. But on a
// slow link lone calls overlap too. So after such a yield in vain, the next few do not try.
type Company struct {
	credit atomic.Int32 // yields left, or below zero the overlaps still to pass over
}

const (
	// fruitlessYields in a row end the expectation of company.
	fruitlessYields = 8
	ignoredOverlaps = 16
)

// Likely reports whether a yield is worth its price. A race here costs a yield at most.
func (c *Company) Likely(overlaps bool) bool {
	credit := c.credit.Load()
	if overlaps && credit < 0 {
		c.credit.CompareAndSwap(credit, credit+1)
	}
	return credit > 0 || overlaps && credit == 0
}

// Note takes in whether a yield brought more calls.
func (c *Company) Note(joined bool) {
	switch credit := c.credit.Load(); {
	case joined && credit != fruitlessYields:
		c.credit.Store(fruitlessYields)
	case !joined && credit > 0:
		c.credit.Store(credit - 1)
	case !joined && credit == 0:
		c.credit.Store(-ignoredOverlaps)
	}
}
