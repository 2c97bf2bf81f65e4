package search

import (
	"iter"
	"slices"
)

// matches are the values that have a term of the query, as much as a score needs of them.
type matches struct {
	list     []match
	postings []posting // of all the list, in its order
	dropped  *ceiling  // nil if none was
	scores   []float64 // scratch
}

type match struct {
	id            uint64
	length, terms uint32
}

func (ms *matches) add(id uint64, postings []posting, length uint32) {
	if len(postings) > 0 {
		ms.list, ms.postings = append(ms.list, match{id, length, uint32(len(postings))}), append(ms.postings, postings...)
	}
}

func (ms *matches) all() iter.Seq2[match, []posting] {
	list, postings := ms.list, ms.postings
	return func(yield func(match, []posting) bool) {
		for _, m := range list {
			if !yield(m, postings[:m.terms]) {
				return
			}
			postings = postings[m.terms:]
		}
	}
}

// dropWeaker keeps no more than a quarter, by the weights so far.
func (ms *matches) dropWeaker(w *weights) {
	ms.scores = ms.scores[:0]
	for m, postings := range ms.all() {
		ms.scores = append(ms.scores, w.score(postings, m.length))
	}
	slices.Sort(ms.scores)
	cut, before := ms.scores[len(ms.scores)*3/4], ms.all()
	ms.list, ms.postings = ms.list[:0], ms.postings[:0]
	for m, postings := range before {
		if w.score(postings, m.length) > cut {
			ms.add(m.id, postings, m.length)
		}
	}
	if ms.dropped != nil {
		cut = max(cut, ms.dropped.under(w))
	}
	ms.dropped = &ceiling{cut, w}
}

// A ceiling is a score that no dropped match passed, under some weights.
type ceiling struct {
	score float64
	*weights
}

// under returns the ceiling for other weights. No part of a score grows by more
// than its term's rarity does, times the growth of the mean length.
func (c *ceiling) under(w *weights) float64 {
	const rounding = 1 + 1e-9
	growth := 0.0
	for term, rarity := range w.rarity {
		growth = max(growth, rarity/c.rarity[term])
	}
	return c.score * growth * max(1, w.meanLength/c.meanLength) * rounding
}
