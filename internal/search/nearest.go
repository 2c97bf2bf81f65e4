package search

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/memory"
)

// A Hit is a record and its cosine similarity to the query, from -1 to 1.
type Hit struct {
	ID    uint64
	Score float64
}

// byRank puts better hits first, and of equal ones the higher id.
func byRank(a, b Hit) int { return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(b.ID, a.ID)) }

// Nearest finds the embeddings most similar to a query, exactly.
type Nearest struct {
	query   []float64
	squares float64
	keep    int
	hits    []Hit // cut back to the best whenever there are twice as many
	worst   *Hit  // of those kept at the last cut
}

// NewNearest returns a search that keeps the given number of hits.
func NewNearest(query memory.Vector, keep int) *Nearest {
	n := &Nearest{query: make([]float64, query.Dimensions()), keep: max(keep, 0)}
	for i := range n.query {
		n.query[i] = float64(query.At(i))
	}
	_, n.squares = products(n.query, query)
	return n
}

// Offer ranks an embedding. It reports false, and ignores it, if it has other
// dimensions than the query or either has no direction.
func (n *Nearest) Offer(id uint64, v memory.Vector) (ranked bool) {
	if len(v) != 4*len(n.query) {
		return false
	}
	dot, squares := products(n.query, v)
	cosine := dot / math.Sqrt(squares*n.squares)
	if math.IsNaN(cosine) {
		return false
	}
	hit := Hit{id, max(-1, min(cosine, 1))}
	if n.keep == 0 || n.worst != nil && byRank(hit, *n.worst) > 0 {
		return true
	}
	if n.hits = append(n.hits, hit); len(n.hits) == 2*n.keep {
		n.worst = new(n.Best()[n.keep-1])
	}
	return true
}

// Best returns the hits so far, best first. They are valid until the next Offer.
func (n *Nearest) Best() []Hit {
	slices.SortFunc(n.hits, byRank)
	n.hits = n.hits[:min(len(n.hits), n.keep)]
	return n.hits
}
