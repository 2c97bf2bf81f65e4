package query

import (
	"iter"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
)

// byAge ranks a scan with a Decay. Any record may lead once it is weighed, so this needs every score.
// Of too many records it first learns the scale, and then ranks a part at a time.
func (s *selection) byAge(scale *search.Scale, keep int) []search.Hit {
	updatedAt, count := s.timesOf(s.hits())
	top := search.Leaders{Keep: keep}
	offer := func(hits iter.Seq[hit]) {
		for _, found := range s.allScores(scale, hits) {
			found.Score = s.decay.Weigh(found.Score, updatedAt[found.ID])
			top.Offer(found)
		}
	}
	if count <= fusedRecords {
		offer(s.hits())
		return top.Best()
	}
	s.byMatch(scale, 1)
	scale.Fix()
	misfit := s.misfit
	for part := range s.parts(fusedRecords) {
		updatedAt, _ = s.timesOf(part)
		offer(part)
	}
	s.misfit = misfit
	return top.Best()
}

// timesOf counts the records that a search ranks, notes the newest, and returns the times of as many as a part has.
func (s *selection) timesOf(hits iter.Seq[hit]) (updatedAt map[uint64]memory.Time, count int) {
	updatedAt = map[uint64]memory.Time{}
	for h := range hits {
		if h.Unindexed() {
			continue
		}
		s.decay.Newest = max(s.decay.Newest, h.UpdatedAt())
		if count++; count <= fusedRecords {
			updatedAt[h.Revision()] = h.UpdatedAt()
		}
	}
	return updatedAt, count
}

// allScores takes no more records than a part has.
func (s *selection) allScores(scale *search.Scale, hits iter.Seq[hit]) []search.Hit {
	switch {
	case s.op.Query == "":
		return s.byEmbedding(hits, fusedRecords).Best()
	case s.op.Embedding == nil:
		return s.byText(scale, hits, fusedRecords)
	}
	return scale.Fuse(s.byText(scale, hits, fusedRecords), s.byEmbedding(hits, fusedRecords).Best(), fusedRecords)
}
