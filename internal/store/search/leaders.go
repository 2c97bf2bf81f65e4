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

// Leaders keeps the best of many hits.
type Leaders struct {
	Keep  int
	hits  []Hit // cut back to the best whenever there are twice as many
	worst *Hit  // of those kept at the last cut
}

// Beat reports whether a hit with this score is known not to be among the best.
func (l *Leaders) Beat(score float64) bool { return l.worst != nil && score < l.worst.Score }

// Offer adds a hit.
func (l *Leaders) Offer(hit Hit) {
	if l.Keep <= 0 || l.worst != nil && ByRank(hit, *l.worst) > 0 {
		return
	}
	if l.hits = append(l.hits, hit); len(l.hits) == 2*l.Keep {
		l.Best()
	}
}

// Best returns the hits so far, best first. They are valid until the next Offer.
func (l *Leaders) Best() []Hit {
	slices.SortFunc(l.hits, ByRank)
	if l.Keep > 0 && len(l.hits) >= l.Keep {
		l.hits, l.worst = l.hits[:l.Keep], new(l.hits[l.Keep-1])
	}
	return l.hits
}
