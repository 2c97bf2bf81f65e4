package search

import (
	"math"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Nearest finds the embeddings most similar to a query, exactly. Its scores are
// cosines, from -1 to 1.
type Nearest struct {
	query   []float64
	squares float64
	top     leaders
	misfit  int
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

// Offer ranks a record by the best of its embeddings. It reports false, and ignores
// it, if those have other dimensions than the query or either has no direction.
func (n *Nearest) Offer(id uint64, v memory.Vector) (ranked bool) {
	best := -1.0
	for part := range v.PartsOf(len(n.query)) {
		dot, squares := products(n.query, part)
		best, ranked = max(best, dot/math.Sqrt(squares*n.squares)), true
	}
	if !ranked && n.misfit == 0 {
		for part := range v.Parts() {
			n.misfit = part.Dimensions()
		}
	}
	if !ranked || math.IsNaN(best) {
		return false
	}
	n.top.offer(Hit{id, min(best, 1)})
	return true
}

// Misfit returns the dimensions of a record that was ignored for them, or zero.
func (n *Nearest) Misfit() int { return n.misfit }

// Best returns the hits so far, best first. They are valid until the next Offer.
func (n *Nearest) Best() []Hit { return n.top.best() }
