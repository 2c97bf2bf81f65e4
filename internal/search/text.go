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

// maxPostings bounds what a search holds on to, at some 6 MiB.
const maxPostings = 1 << 18

// Text returns the best of the values that share a word with the query, by BM25.
//
// There is no index: the statistics are those of the values given, so nothing
// else can sway a score. A score needs them all, so the matches wait for the end
// of the scan, or, if they are too many, are found again by a second one.
func Text(query string, values iter.Seq2[uint64, []byte], keep int) []Hit {
	terms := queryTerms(query)
	if len(terms) == 0 {
		return nil
	}
	type match struct {
		id            uint64
		length, terms uint32
	}
	var (
		counter  = newCounter(terms)
		stats    = statistics{holders: make([]int, len(terms))}
		matches  []match
		postings []posting // of all the matches, in their order
		tooMany  bool
	)
	for id, value := range values {
		found, length := counter.count(value)
		stats.add(found, length)
		if tooMany = tooMany || len(postings)+len(found) > maxPostings; tooMany {
			matches, postings = nil, nil
		} else if len(found) > 0 {
			matches, postings = append(matches, match{id, length, uint32(len(found))}), append(postings, found...)
		}
	}

	score, top := stats.scorer(), leaders{keep: keep}
	for _, m := range matches {
		top.offer(Hit{m.id, score(postings[:m.terms], m.length)})
		postings = postings[m.terms:]
	}
	if tooMany {
		for id, value := range values {
			if found, length := counter.count(value); len(found) > 0 {
				top.offer(Hit{id, score(found, length)})
			}
		}
	}
	return top.best()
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

// scorer returns BM25 with an inverse frequency that is never negative, so that a
// word counts even if most of a user's few memories have it.
func (s *statistics) scorer() func(postings []posting, length uint32) float64 {
	rarity := make([]float64, len(s.holders))
	for term, holders := range s.holders {
		rarity[term] = math.Log(float64(s.values+1) / (float64(holders) + 0.5))
	}
	meanLength := float64(s.words) / float64(s.values)
	return func(postings []posting, length uint32) (score float64) {
		damping := saturation * (1 - lengthWeight + lengthWeight*float64(length)/meanLength)
		for _, p := range postings {
			score += rarity[p.term] * float64(p.count) * (saturation + 1) / (float64(p.count) + damping)
		}
		return score
	}
}
