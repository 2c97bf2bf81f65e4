package search

import "github.com/lanternway/lethe/internal/base/codec"

// A Scale is what the scores of a search take from all of its records together. The zero
// Scale learns that from the records that it ranks. One that has been decoded keeps it,
// and so gives a few records the scores that they would have had among the others.
type Scale struct {
	statistics
	bestText, nearest, farthest float64
	fixed                       bool
}

// Code is the binary form.
func (s *Scale) Code(c *codec.Coder) {
	count := func(n *int, c *codec.Coder) {
		codec.Int(c, n)
		c.Require(0 <= *n && *n < 1<<50)
	}
	count(&s.values, c)
	count(&s.words, c)
	codec.Each(c, &s.holders, count)
	for _, score := range []*float64{&s.bestText, &s.nearest, &s.farthest} {
		codec.Float(c, score)
		c.Require(-1 <= *score && *score < 1<<50)
	}
	s.fixed = s.fixed || c.Decoding()
}

// LearnWords notes how many values there are, their length, and how many have each of the query's terms.
func (s *Scale) LearnWords(values, words int, holders []int) {
	s.statistics = statistics{values, words, holders}
}

// Fix has the Scale keep what it has learnt.
func (s *Scale) Fix() { s.fixed = true }

// Fits reports whether the Scale has what it takes to score values for a query.
func (s *Scale) Fits(query string) bool {
	terms := len(queryTerms(query))
	return terms == 0 || len(s.holders) == terms && s.values > 0 && s.words > 0
}
