package search

import (
	"cmp"
	"slices"
)

// A Hit is a record and its score. Higher is better.
type Hit struct {
	ID    uint64
	Score float64
}

// ByRank puts better hits first, and of equal ones the higher id.
func ByRank(a, b Hit) int { return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(b.ID, a.ID)) }

// leaders keeps the best of many hits.
type leaders struct {
	keep  int
	hits  []Hit // cut back to the best whenever there are twice as many
	worst *Hit  // of those kept at the last cut
}

func (l *leaders) offer(hit Hit) {
	if l.keep <= 0 || l.worst != nil && ByRank(hit, *l.worst) > 0 {
		return
	}
	if l.hits = append(l.hits, hit); len(l.hits) == 2*l.keep {
		l.worst = new(l.best()[l.keep-1])
	}
}

// best returns the hits so far, best first. They are valid until the next offer.
func (l *leaders) best() []Hit {
	slices.SortFunc(l.hits, ByRank)
	l.hits = l.hits[:min(len(l.hits), max(l.keep, 0))]
	return l.hits
}
