package search

import (
	"iter"
	"math"
)

// The parameters of BM25. Memories are short, so these are the values that are
// usual for passages, not those for whole documents.
const (
	saturation   = 0.9 // k1
	lengthWeight = 0.4 // b
)

// maxPostings bounds the matches that a search holds on to, at some 2 MiB.
const maxPostings = 1 << 16

// Text returns the best of the values that share a word with the query, by BM25.
//
// The statistics are those of the values given, so nothing
// else can sway a score. A score needs them all, so the matches wait for the end
// of the scan. Of too many, the weaker are dropped on the way, and if one of those
// might have been among the best after all, the values are scanned again.
func (s *Scale) Text(query string, values iter.Seq2[uint64, []byte], keep int) []Hit {
	return s.TextAt(nil, query, values, keep)
}

// TextAt is Text at a pace, which is told of the text that is slow to compare.
func (s *Scale) TextAt(pace Pace, query string, values iter.Seq2[uint64, []byte], keep int) []Hit {
	terms := queryTerms(query)
	if len(terms) == 0 || keep <= 0 {
		return nil
	}
	counter, stats := newCounter(terms), &s.statistics
	counter.pace = pace
	if s.fixed {
		return stats.weights().rank(counter, values, keep)
	}
	stats.holders = make([]int, len(terms))
	var held matches
	for id, value := range values {
		found, length := counter.count(value)
		stats.add(found, length)
		if held.add(id, found, length); len(held.postings) > maxPostings {
			held.dropWeaker(stats.weights())
		}
	}
	weights, top := stats.weights(), Leaders{Keep: keep}
	for m, postings := range held.all() {
		top.Offer(Hit{m.id, weights.score(postings, m.length)})
	}
	if best := top.Best(); held.dropped == nil || len(best) == keep && best[keep-1].Score > held.dropped.under(weights) {
		return best
	}
	return weights.rank(counter, values, keep)
}

func (w *weights) rank(counter *counter, values iter.Seq2[uint64, []byte], keep int) []Hit {
	top := Leaders{Keep: keep}
	for id, value := range values {
		if found, length := counter.count(value); len(found) > 0 {
			top.Offer(Hit{id, w.score(found, length)})
		}
	}
	return top.Best()
}

type statistics struct {
	values, words int
	holders       []int // by term: how many values have it
}

func (s *statistics) add(postings []posting, length uint32) {
	s.values, s.words = s.values+1, s.words+int(length)
	for _, p := range postings {
		s.holders[p.term]++
	}
}

// weights are what a score takes from the statistics.
type weights struct {
	rarity     []float64 // by term
	meanLength float64
}

func (s *statistics) weights() *weights {
	w := &weights{make([]float64, len(s.holders)), float64(s.words) / float64(s.values)}
	for term, holders := range s.holders {
		w.rarity[term] = Rarity(holders, s.values)
	}
	return w
}

func (w *weights) score(postings []posting, length uint32) (score float64) {
	for _, p := range postings {
		score += TermScore(w.rarity[p.term], w.meanLength, p.count, length)
	}
	return score
}

// Rarity is positive, so that a word counts even if most of a user's few memories have it.
func Rarity(holders, values int) float64 {
	return math.Log(float64(values+1) / (float64(holders) + 0.5))
}

// TermScore is what a term adds to the score of a value that has it count times.
func TermScore(rarity, meanLength float64, count, length uint32) float64 {
	damping := saturation * (1 - lengthWeight + lengthWeight*float64(length)/meanLength)
	return rarity * float64(count) * (saturation + 1) / (float64(count) + damping)
}
