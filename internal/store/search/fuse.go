package search

// Fuse merges a ranking by text and one by embedding, each best first, into one
// with scores from 0 to 1. Each ranking gives up to half: text from no match to
// the best, embeddings from the farthest to the nearest. Unlike a fusion of
// ranks, this lets a clear winner of one outweigh a close race in the other.
func Fuse(byText, byEmbedding []Hit, keep int) []Hit {
	top := leaders{keep: keep}
	textShare := make(map[uint64]float64, len(byText))
	for _, hit := range byText {
		textShare[hit.ID] = hit.Score / byText[0].Score
	}
	for _, hit := range byEmbedding {
		share, nearest, farthest := 1.0, byEmbedding[0].Score, byEmbedding[len(byEmbedding)-1].Score
		if nearest > farthest {
			share = (hit.Score - farthest) / (nearest - farthest)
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
