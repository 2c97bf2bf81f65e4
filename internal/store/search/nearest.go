package search

import (
	"cmp"
	"math"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Nearest finds the embeddings most similar to a query, exactly. Its scores are
// cosines, from -1 to 1.
type Nearest struct {
	query    []float64
	squares  float64
	top      Leaders
	model    string // empty if unknown
	misfit   Misfit
	farthest float64
}

// A Misfit says why a record's embedding does not compare with a query's. It is zero if all do.
type Misfit struct {
	Dimensions int    // if they differ
	Model      string // or else this
}

// NewNearest returns a search that keeps the given number of hits.
func NewNearest(query memory.Vector, keep int) *Nearest {
	query, model := query.Split()
	n := &Nearest{query: make([]float64, query.Dimensions()), model: string(model), top: Leaders{Keep: keep}, farthest: 1}
	for i := range n.query {
		n.query[i] = float64(query.At(i))
	}
	_, n.squares = Products(n.query, query)
	return n
}

// Offer ranks a record by its Cosine, and reports whether it has one.
func (n *Nearest) Offer(id uint64, v memory.Vector) (ranked bool) {
	cosine := n.Cosine(v)
	if cosine == NoCosine {
		return false
	}
	n.top.Offer(Hit{id, cosine})
	n.farthest = min(n.farthest, cosine)
	return true
}

// Cosine is that of the best of a record's embeddings. It is NoCosine if those have other
// dimensions or another model than the query, or either has no direction.
func (n *Nearest) Cosine(v memory.Vector) float64 {
	v, model := v.Split()
	if n.IsOtherModel(string(model)) {
		n.misfit = cmp.Or(n.misfit, Misfit{Model: string(model)})
		return NoCosine
	}
	best := float64(NoCosine)
	for part := range v.PartsOf(len(n.query)) {
		dot, squares := Products(n.query, part)
		best = max(best, -1, dot/math.Sqrt(squares*n.squares))
	}
	if best >= -1 {
		return min(best, 1)
	}
	for part := range v.Parts() {
		if part.Dimensions() != len(n.query) {
			n.misfit = cmp.Or(n.misfit, Misfit{Dimensions: part.Dimensions()})
		}
	}
	return NoCosine
}

// Farthest is the lowest score of all that were ranked.
func (n *Nearest) Farthest() float64 { return n.farthest }

// IsOtherModel reports whether a model is known to differ from the query's.
func (n *Nearest) IsOtherModel(model string) bool {
	return model != "" && n.model != "" && model != n.model
}

// Misfit tells of the first record that was ignored for its embedding.
func (n *Nearest) Misfit() Misfit { return n.misfit }

// Best returns the hits so far, best first. They are valid until the next Offer.
func (n *Nearest) Best() []Hit { return n.top.Best() }
