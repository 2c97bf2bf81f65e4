package barrier

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
)

// A Selection is the live records that a search is about.
type Selection struct {
	All iter.Seq[Live] // newest first
	One func(revision uint64) (Live, bool)
}

// Sketches spare the search of one selection most of its rows and embeddings. They
// must come from this state or an earlier one, under the same Names.
//
// They only say in which order to look at rows, and when to stop. A revision's
// embedding never changes, and a row that was dead stays dead, so they can miss
// only records that are newer. A dead record's sketch leads to a row that the
// barrier hides.
type Sketches struct {
	search.Sketchbook     // the search brings it up to date
	Room              int // the bytes that it may grow to
}

// A sketchbook is checked against all rows again after an erase, and when it is
// this old or has led to this many dead rows. That takes out the dead ones' sketches.
const (
	sketchbookLife = 10 * second
	maxFalseLeads  = 32
)

// Nearest ranks the searchable records of a selection.
func (o *Owner) Nearest(records Selection, query memory.Vector, keep int) *search.Nearest {
	nearest := search.NewNearest(query, keep)
	g := o.hints()
	if g == nil || g.Sketches == nil {
		for revision, embedding := range o.embeddings(records.All) {
			nearest.Offer(revision, embedding)
		}
		return nearest
	}

	s := g.Sketches
	if s.Epoch != o.state.Epoch || o.present-s.CheckedAt > sketchbookLife {
		s.Through = 0
	}
	sieve, falseLeads := s.update(o, records.All, query, nearest), 0
	sieve.Release(nearest, func(revision uint64) memory.Vector {
		if live, ok := records.One(revision); ok {
			return live.Embedding()
		}
		if falseLeads++; falseLeads > maxFalseLeads {
			s.Through = 0
		}
		return nil
	})
	return nearest
}

// update offers the records that have no sketch and makes theirs. It returns a
// Sieve that holds the others.
func (s *Sketches) update(o *Owner, records iter.Seq[Live], query memory.Vector, nearest *search.Nearest) *search.Sieve {
	var kept, fresh []search.Sketch
	rest := s.All
	unsketched := func(yield func(Live) bool) {
		for live := range records {
			if live.Revision() <= s.Through {
				return
			}
			for len(rest) > 0 && rest[0].ID > live.Revision() {
				rest = rest[1:]
			}
			if len(rest) > 0 && rest[0].ID == live.Revision() {
				kept = append(kept, rest[0])
			} else if !yield(live) {
				return
			}
		}
	}
	room, through := s.Room-s.Bytes, o.state.Revision
	for revision, embedding := range o.embeddings(unsketched) {
		if nearest.Offer(revision, embedding); room < search.SketchBytes(embedding.Dimensions()) {
			through = 0
			continue
		}
		fresh = append(fresh, search.NewSketch(revision, embedding))
		room -= search.SketchBytes(embedding.Dimensions())
	}

	if s.Through == 0 {
		s.Epoch, s.CheckedAt = o.state.Epoch, o.present
	} else {
		kept = s.All
	}
	if len(fresh) > 0 || len(kept) < len(s.All) {
		s.Replace(append(fresh, kept...))
	}
	s.Through = through
	return search.NewSieve(query, kept)
}
