package search

import (
	"math"

	"github.com/lanternway/lethe/internal/memory"
)

// Nearest finds the embeddings most similar to a query, exactly. Its scores are
// cosines, from -1 to 1.
type Nearest struct {
	query   []float64
	squares float64
	top     leaders
}

// NewNearest returns a search that keeps the given number of hits.
func NewNearest(query memory.Vector, keep int) *Nearest {
	n := &Nearest{query: make([]float64, query.Dimensions()), top: leaders{keep: keep}}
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
	n.top.offer(Hit{id, max(-1, min(cosine, 1))})
	return true
}

// Best returns the hits so far, best first. They are valid until the next Offer.
func (n *Nearest) Best() []Hit { return n.top.best() }
