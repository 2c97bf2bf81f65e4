package check

import (
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// The hard cases of the feed of erases.
const (
	FeedCaughtUp    Case = "acknowledged erases that a follower had seen when it caught up"
	FeedUnknownSeen Case = "erases that a follower saw without their acknowledgement"
)

// FeedCases lists them in order.
var FeedCases = []Case{FeedCaughtUp, FeedUnknownSeen}

// A Feed is what one follower saw, who began before any erase and always went on from its cursor.
type Feed struct {
	Acknowledged []Acknowledged   // from store floor 7
	Receipted    []wire.ErasureID // others, whose receipt the store has answered
	Pages        []FeedPage       // in order
}

// An Acknowledged erase is one whose caller had the reply At some time.
type Acknowledged struct {
	wire.Erasure
	At Time
}

// A FeedPage is one that was served.
type FeedPage struct {
	Start   Time
	Limit   int
	Entries []wire.Erasure
}

// JudgeFeed demands that each entry is a real erase, as it was asked for, and that a page which
// is not full has reached every erase that was acknowledged before it began.
func JudgeFeed(f *Feed) *Report {
	j := &judge{}
	j.report.Add(&Report{Calls: len(f.Pages)})
	asked := map[wire.ErasureID]wire.ErasureFacts{}
	for _, e := range f.Acknowledged {
		asked[e.ID] = e.ErasureFacts
	}
	var last wire.ErasureID
	seen, due := map[wire.ErasureID]bool{}, slices.Clone(f.Acknowledged)
	for _, page := range f.Pages {
		for _, e := range page.Entries {
			facts, known := asked[e.ID]
			switch {
			case e.ID.Compare(last) <= 0:
				j.violate(page.Start, []Promise{Gone}, "the feed shows %+v after %+v", e, last)
			case known && (e.Reference != facts.Reference || e.Scope != facts.Scope && e.Scope != wire.NoScope):
				j.violate(page.Start, []Promise{Gone}, "the feed shows %+v for an erase of %+v", e, facts)
			case !known && !slices.Contains(f.Receipted, e.ID):
				j.violate(page.Start, []Promise{Gone}, "the feed shows %+v, which never happened", e)
			case !known:
				j.count(FeedUnknownSeen)
			}
			seen[e.ID], last = true, e.ID
		}
		if len(page.Entries) == page.Limit {
			continue
		}
		due = slices.DeleteFunc(due, func(e Acknowledged) bool {
			if e.At >= page.Start {
				return false
			}
			if j.test(Gone, FeedCaughtUp); !seen[e.ID] {
				j.violate(page.Start, []Promise{Gone}, "the feed has passed over the acknowledged %+v", e.Erasure)
			}
			return true
		})
	}
	return &j.report
}
