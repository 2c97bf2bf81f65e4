package index

import (
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/store/search"
)

// A sorter turns the terms of each record into the records of each term.
type sorter struct {
	numbers map[search.Term]uint32
	tallies []tally // by number
	met     []occurrence

	// Scratch.
	terms  []search.Term
	sorted []posting
	draft  run
}

type tally struct {
	records uint32
	last    uint32 // its latest occurrence
}

type occurrence struct {
	posting
	term uint32
}

var spareSorters = sync.Pool{New: func() any { return &sorter{numbers: map[search.Term]uint32{}} }}

func takeSorter() *sorter { return spareSorters.Get().(*sorter) }

// sorterPostings bounds a sorter's memory, at a few MiB.
const sorterPostings = 1 << 17

func (s *sorter) release() {
	if len(s.met) == 0 && cap(s.met) <= 2*sorterPostings {
		spareSorters.Put(s)
	}
}

func (s *sorter) full() bool { return len(s.met)+2*len(s.tallies) >= sorterPostings }

func (s *sorter) add(record uint32, terms []search.Term) {
	first := uint32(len(s.met))
	for _, term := range terms {
		number, known := s.numbers[term]
		if !known {
			number = uint32(len(s.tallies))
			s.numbers[term], s.tallies, s.terms = number, append(s.tallies, tally{}), append(s.terms, term)
		}
		if t := &s.tallies[number]; known && t.last >= first {
			s.met[t.last].count++
		} else {
			t.records, t.last = t.records+1, uint32(len(s.met))
			s.met = append(s.met, occurrence{posting{record, 1}, number})
		}
	}
}

// seal empties the sorter into a run.
func (s *sorter) seal() *run {
	end := uint32(0)
	for i := range s.tallies {
		s.tallies[i].last, end = end, end+s.tallies[i].records
	}
	s.sorted = slices.Grow(s.sorted[:0], len(s.met))[:len(s.met)]
	for _, o := range s.met {
		t := &s.tallies[o.term]
		s.sorted[t.last], t.last = o.posting, t.last+1
	}
	s.draft = run{s.draft.terms[:0], s.draft.ends[:0], s.draft.data[:0]}
	slices.Sort(s.terms)
	for _, term := range s.terms {
		t := s.tallies[s.numbers[term]]
		s.draft.add(term, s.sorted[t.last-t.records:t.last])
		delete(s.numbers, term) // to clear it would take as long as it has ever been large
	}
	s.tallies, s.met, s.terms = s.tallies[:0], s.met[:0], s.terms[:0]
	return s.draft.trimmed()
}
