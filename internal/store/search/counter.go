package search

import (
	"cmp"
	"slices"
)

// A counter counts a query's terms in JSON values.
type counter struct {
	*Splitter
	counts []uint32  // by term
	found  []posting // the terms with a count
}

// A posting says how often a term occurs in a value.
type posting struct {
	term  int32
	count uint32
}

func newCounter(terms []string) *counter {
	return &counter{Splitter: splitterFor(terms), counts: make([]uint32, len(terms))}
}

// count returns a value's postings, in the order of the terms, and its length in
// words. The postings are valid until the next call. The value is valid JSON.
func (c *counter) count(value []byte) (_ []posting, length uint32) {
	terms, length := c.Split(value)
	c.found = c.found[:0]
	for _, term := range terms {
		number := c.wanted[term]
		if c.counts[number]++; c.counts[number] == 1 {
			c.found = append(c.found, posting{term: number})
		}
	}
	slices.SortFunc(c.found, func(a, b posting) int { return cmp.Compare(a.term, b.term) })
	for i := range c.found {
		p := &c.found[i]
		p.count, c.counts[p.term] = c.counts[p.term], 0
	}
	return c.found, length
}
