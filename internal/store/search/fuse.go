package search

// Fuse merges a ranking by text and one by embedding into one by Fused.
func (s *Scale) Fuse(byText, byEmbedding []Hit, keep int) []Hit {
	if len(byText) > 0 {
		s.LearnText(byText[0].Score)
	}
	if len(byEmbedding) > 0 {
		s.LearnCosines(byEmbedding[0].Score, byEmbedding[len(byEmbedding)-1].Score)
	}
	top := Leaders{Keep: keep}
	text := make(map[uint64]float64, len(byText))
	for _, hit := range byText {
		text[hit.ID] = hit.Score
	}
	for _, hit := range byEmbedding {
		top.Offer(Hit{hit.ID, s.Fused(text[hit.ID], hit.Score)})
		delete(text, hit.ID)
	}
	for _, hit := range byText {
		if _, alone := text[hit.ID]; alone {
			top.Offer(Hit{hit.ID, s.Fused(hit.Score, NoCosine)})
		}
	}
	return top.Best()
}

// NoCosine stands for that of a record whose embedding is missing or cannot be compared.
const NoCosine = -2

// Fused returns a score from 0 to 1, which falls with neither of its parts. Each gives up to
// half: text from no match to the best, embeddings from the farthest to the nearest. Unlike a
// fusion of ranks, this lets a clear winner of one outweigh a close race in the other.
func (s *Scale) Fused(text, cosine float64) (score float64) {
	if text > 0 {
		score = min(text/s.bestText, 1)
	}
	switch {
	case cosine == NoCosine:
	case cosine >= s.nearest || s.nearest <= s.farthest:
		score++
	case cosine > s.farthest:
		score += (cosine - s.farthest) / (s.nearest - s.farthest)
	}
	return score / 2
}

// LearnText notes the best score by text.
func (s *Scale) LearnText(best float64) {
	if !s.fixed {
		s.bestText = best
	}
}

// LearnCosines notes the highest and the lowest.
func (s *Scale) LearnCosines(nearest, farthest float64) {
	if !s.fixed {
		s.nearest, s.farthest = nearest, farthest
	}
}
