package search

// Fuse merges a ranking by text and one by embedding, each best first, into one
// with scores from 0 to 1. Each ranking gives up to half: text from no match to
// the best, embeddings from the farthest to the nearest. Unlike a fusion of
// ranks, this lets a clear winner of one outweigh a close race in the other.
func (s *Scale) Fuse(byText, byEmbedding []Hit, keep int) []Hit {
	if !s.fixed && len(byText) > 0 {
		s.bestText = byText[0].Score
	}
	if !s.fixed && len(byEmbedding) > 0 {
		s.nearest, s.farthest = byEmbedding[0].Score, byEmbedding[len(byEmbedding)-1].Score
	}
	top := leaders{keep: keep}
	textShare := make(map[uint64]float64, len(byText))
	for _, hit := range byText {
		textShare[hit.ID] = min(hit.Score/s.bestText, 1)
	}
	for _, hit := range byEmbedding {
		share := 1.0
		if s.nearest > s.farthest {
			share = min(max((hit.Score-s.farthest)/(s.nearest-s.farthest), 0), 1)
		}
		top.offer(Hit{hit.ID, (textShare[hit.ID] + share) / 2})
		delete(textShare, hit.ID)
	}
	for _, hit := range byText {
		if share, ok := textShare[hit.ID]; ok {
			top.offer(Hit{hit.ID, share / 2})
		}
	}
	return top.best()
}
