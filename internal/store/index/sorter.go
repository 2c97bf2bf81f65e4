package index

import (
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/store/search"
)

// A sorter turns the terms of each record into the records of each term.
type sorter struct {
	slots   []uint32 // a hash table of terms' numbers plus one. Terms are hashes already, which a map would not know.
	tallies []tally  // by number
	met     []occurrence

	// Scratch.
	terms  []search.Term
	sorted []posting
	draft  run
}

type tally struct {
	term    search.Term
	records uint32
	last    uint32 // its latest occurrence
}

type occurrence struct {
	posting
	term uint32
}

var spareSorters = sync.Pool{New: func() any { return new(sorter) }}

func takeSorter() *sorter { return spareSorters.Get().(*sorter) }

// sorterPostings bounds a sorter's memory, at a few MiB.
const sorterPostings = 1 << 17

func (s *sorter) release() {
	if len(s.met) == 0 && cap(s.met) <= 2*sorterPostings {
		spareSorters.Put(s)
	}
}

func (s *sorter) full() bool { return len(s.met)+2*len(s.tallies) >= sorterPostings }

func (s *sorter) slot(term search.Term) *uint32 {
	for at := uint64(term); ; at++ {
		if slot := &s.slots[at&uint64(len(s.slots)-1)]; *slot == 0 || s.tallies[*slot-1].term == term {
			return slot
		}
	}
}

func (s *sorter) grow() {
	s.slots = append(s.slots[:0], make([]uint32, max(4*len(s.slots), 256))...)
	for i := range s.tallies {
		*s.slot(s.tallies[i].term) = uint32(i + 1)
	}
}

func (s *sorter) add(record uint32, terms []search.Term) {
	first := uint32(len(s.met))
	for _, term := range terms {
		if 2*len(s.tallies) >= len(s.slots) {
			s.grow()
		}
		slot := s.slot(term)
		if *slot == 0 {
			s.tallies, s.terms = append(s.tallies, tally{term: term}), append(s.terms, term)
			*slot = uint32(len(s.tallies))
		}
		number := *slot - 1
		if t := &s.tallies[number]; t.records > 0 && t.last >= first {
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
		t := s.tallies[*s.slot(term)-1]
		s.draft.add(term, s.sorted[t.last-t.records:t.last])
	}
	s.slots, s.tallies, s.met, s.terms = s.slots[:0], s.tallies[:0], s.met[:0], s.terms[:0]
	return s.draft.trimmed()
}
