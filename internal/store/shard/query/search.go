package query

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/wire"
)

// fusedDepth is how much of each ranking is fused. It is the same for every
// page, so that pages agree, and covers the last that can be asked for.
const fusedDepth = wire.MaxOffset + wire.MaxLimit

func (s *selection) search(result *wire.Result) *memory.Error {
	if retired := s.retiredScope(s.op); retired != nil && s.empty() {
		return retired
	}
	if s.rehearsal {
		return nil
	}
	best, scale := s.rankAgain()
	slow := s.tooSlow()
	if s.misfit != 0 && s.op.Only == nil && (s.op.Query == "" || len(best) == 0) {
		return s.errMisfit()
	}
	for _, found := range best[min(s.op.Offset, len(best)):] {
		if slow {
			result.Ranked, result.Scores = append(result.Ranked, found.ID), append(result.Scores, found.Score)
		} else if h, ok := s.fetch(found.ID); ok && !s.full() {
			h.score = found.Score
			s.add(s.op, result, &h)
		}
	}
	if result.Ranked != nil {
		result.Report = s.searchCursor(best, scale)
	}
	return nil
}

// errMisfit refuses a search that would leave records out because their embeddings
// and its own come from different models. With a query, they are ranked by their text.
func (s *selection) errMisfit() *memory.Error {
	return memory.Errorf(memory.InvalidRequest, "the embedding has %d dimensions, but a memory in this search has %d, and would be left out; "+
		"save them all with one model, narrow the search by namespace or filter, or search by query", s.op.Embedding.Dimensions(), s.misfit)
}

// maxLeads bounds the rows that are kept to spare a second fetch. The best come early.
const maxLeads = 32

func (s *selection) fetch(revision uint64) (hit, bool) {
	if i := slices.IndexFunc(s.leads, func(h hit) bool { return h.Revision() == revision }); i >= 0 {
		return s.leads[i], true
	}
	return s.match(s.owner.Row(revision))
}

func (s *selection) empty() bool {
	for range s.hits() {
		return false
	}
	return true
}

func (s *selection) rank(scale *search.Scale) []search.Hit {
	keep := s.op.Offset + s.op.Limit
	switch {
	case s.op.Query == "":
		return s.byEmbedding(keep)
	case s.op.Only != nil:
		// These scores depend on the records that were not asked for. The session has them.
		hits := make([]search.Hit, min(len(s.op.Only), keep))
		for i := range hits {
			hits[i].ID = s.op.Only[i]
		}
		return hits
	case s.op.Embedding == nil:
		return s.byText(scale, keep)
	}
	return scale.Fuse(s.byText(scale, fusedDepth), s.byEmbedding(fusedDepth), keep)
}

func (s *selection) byEmbedding(keep int) []search.Hit {
	nearest := s.owner.Nearest(barrier.Selection{
		All: func(yield func(barrier.Live) bool) { s.hits()(func(h hit) bool { return yield(h.Live) }) },
		One: func(revision uint64) (barrier.Live, bool) {
			h, ok := s.match(s.owner.Row(revision))
			if ok && len(s.leads) < maxLeads {
				s.leads = append(s.leads, h)
			}
			return h.Live, ok
		},
	}, s.op.Embedding, keep)
	s.misfit = nearest.Misfit()
	return nearest.Best()
}

// byText takes each value in its stored layout: another differs only in the names of fields.
func (s *selection) byText(scale *search.Scale, keep int) []search.Hit {
	return scale.TextAt(s.pace, s.op.Query, func(yield func(uint64, []byte) bool) {
		offer := func(revision uint64, value []byte) bool { return s.pace.Allows(len(value)) && yield(revision, value) }
		for h := range s.hits() {
			if !h.Header().Unindexed && !offer(h.Revision(), h.Value()) {
				return
			}
		}
	}, keep)
}
