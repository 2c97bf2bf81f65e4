package query

import (
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/index"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/wire"
)

func (s *selection) search(result *wire.Result) *memory.Error {
	if retired := s.retiredScope(s.op); retired != nil && s.empty() {
		return retired
	}
	if s.rehearsal {
		return nil
	}
	if s.builds {
		s.extendIndex()
		return nil
	}
	best, scale := s.rankAgain()
	if max(s.valuesRead, s.embeddingsRead) > index.StepRecords {
		s.noteLackedIndex()
	}
	slow := s.tooSlow()
	if s.misfit != (search.Misfit{}) && s.op.Only == nil {
		return s.errMisfit()
	}
	for _, found := range best[min(s.op.Offset, len(best)):] {
		if h, ok := s.fetch(found.ID); ok && slow {
			s.addToRanking(result, found.ID, h.Header().ExpiresAt)
			result.Scores = append(result.Scores, found.Score)
		} else if ok && !s.full() {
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
// and its own come from different models.
func (s *selection) errMisfit() *memory.Error {
	const advice = "and would be left out; save them all with one model, or narrow the search by namespace or filter"
	floats, model := s.op.Embedding.Split()
	if s.misfit.Model != "" {
		return memory.Errorf(memory.InvalidRequest, "the embedding is of the model %q, but a memory in this search has one of %q, %s", model, s.misfit.Model, advice)
	}
	return memory.Errorf(memory.InvalidRequest, "the embedding has %d dimensions, but a memory in this search has %d, %s", floats.Dimensions(), s.misfit.Dimensions, advice)
}

// maxLeads bounds the rows that are kept to spare a second fetch. The best come early.
const maxLeads = 48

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
	op, keep := s.op, s.op.Offset+s.op.Limit
	if view := s.indexed(s.columns()); view != nil {
		if r := view.Search(op.Query, op.Embedding, s.decay.HalfLife, keep); r != nil {
			*scale, s.decay, s.misfit = r.Scale, r.Decay, r.Misfit
			return r.Best
		}
	}
	switch {
	case op.Only != nil && (op.Query != "" || s.decay.HalfLife != 0):
		// These scores depend on the records that were not asked for. The session has them.
		hits := make([]search.Hit, min(len(op.Only), keep))
		for i := range hits {
			hits[i].ID = op.Only[i]
		}
		return hits
	case s.decay.HalfLife != 0:
		return s.byAge(scale, keep)
	}
	return s.byMatch(scale, keep)
}

// byMatch ranks a scan by the query, the embedding or both.
func (s *selection) byMatch(scale *search.Scale, keep int) []search.Hit {
	switch {
	case s.op.Query == "":
		return s.byEmbedding(s.hits(), keep).Best()
	case s.op.Embedding == nil:
		return s.byText(scale, s.hits(), keep)
	}
	return s.byBoth(scale, keep)
}

// fusedRecords is how many a scan holds both scores of.
const fusedRecords = 1 << 17

// byBoth fuses the rankings of a scan. Of too many records it first learns the scale, and then ranks a part at a time.
func (s *selection) byBoth(scale *search.Scale, keep int) []search.Hit {
	byText, nearest := s.byText(scale, s.hits(), fusedRecords), s.byEmbedding(s.hits(), fusedRecords)
	byEmbedding, misfit := nearest.Best(), s.misfit
	if max(len(byText), len(byEmbedding)) < fusedRecords {
		return scale.Fuse(byText, byEmbedding, keep)
	}
	if len(byText) > 0 {
		scale.LearnText(byText[0].Score)
	}
	if len(byEmbedding) > 0 {
		scale.LearnCosines(byEmbedding[0].Score, nearest.Farthest())
	}
	scale.Fix()
	top := search.Leaders{Keep: keep}
	for part := range s.parts(fusedRecords) {
		for _, hit := range scale.Fuse(s.byText(scale, part, fusedRecords), s.byEmbedding(part, fusedRecords).Best(), keep) {
			top.Offer(hit)
		}
	}
	s.misfit = misfit
	return top.Best()
}

// parts yields the selection, some revisions at a time.
func (s *selection) parts(revisions uint64) iter.Seq[iter.Seq[hit]] {
	return func(yield func(iter.Seq[hit]) bool) {
		for left := (index.Span{UpTo: barrier.Newest}); left.UpTo > 0; {
			var part index.Span
			for h := range (source{s}).hitsIn(left) {
				part = index.Span{Above: h.Revision() - min(h.Revision(), revisions), UpTo: h.Revision()}
				break
			}
			if left.UpTo = part.Above; !yield(source{s}.hitsIn(part)) {
				return
			}
		}
	}
}

func (s *selection) byEmbedding(hits iter.Seq[hit], keep int) *search.Nearest {
	nearest := search.NewNearest(s.op.Embedding, keep)
	for revision, embedding := range s.embeddingsOf(hits) {
		nearest.Offer(revision, embedding)
	}
	s.misfit = nearest.Misfit()
	return nearest
}

func (s *selection) embeddingsOf(hits iter.Seq[hit]) iter.Seq2[uint64, memory.Vector] {
	return s.owner.Embeddings(func(yield func(barrier.Live) bool) {
		hits(func(h hit) bool {
			s.embeddingsRead++
			return yield(h.Live)
		})
	})
}

func (s *selection) byText(scale *search.Scale, hits iter.Seq[hit], keep int) []search.Hit {
	return scale.TextAt(s.pace, s.op.Query, s.valuesOf(hits), keep)
}

// valuesOf yields the text of each record, which is valid until the next.
// It takes a whole value in its stored layout, since another differs only in the names of fields.
func (s *selection) valuesOf(hits iter.Seq[hit]) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		var text []byte
		hits(func(h hit) bool {
			if h.Unindexed() {
				return true
			}
			if s.valuesRead++; len(s.fields) == 0 {
				text = h.Value()
			} else {
				text = s.fields.Append(text[:0], s.pace, s.owner.ValueIn(&s.mapped, h.Live, h.name))
			}
			return s.pace.Allows(len(text)) && yield(h.Revision(), text)
		})
	}
}
