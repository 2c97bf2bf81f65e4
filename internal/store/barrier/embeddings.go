package barrier

import (
	"cmp"
	"iter"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

const (
	embeddingChunk = 1024
	// Stepping over this many unwanted embeddings costs about as much as a seek.
	stepsPerSeek = 4
)

// Embeddings yields the revisions and embeddings of searchable records, in any
// order. It reads them in the order in which they lie. An embedding is
// valid only until the loop's next turn.
func (o *Owner) Embeddings(records iter.Seq[Live]) iter.Seq2[uint64, memory.Vector] {
	return func(yield func(uint64, memory.Vector) bool) {
		var revisions []embedded
		for live := range records {
			if live.Searchable() {
				revisions = append(revisions, embedded{live.Revision(), live.row.contentRevision()})
			}
			if len(revisions) == embeddingChunk {
				if !o.embeddingsOf(revisions, yield) {
					return
				}
				revisions = revisions[:0]
			}
		}
		o.embeddingsOf(revisions, yield)
	}
}

// embedded is a row's revision, and the one that its embedding lies under.
type embedded struct{ revision, at uint64 }

func (o *Owner) embeddingsOf(wanted []embedded, yield func(uint64, memory.Vector) bool) (more bool) {
	slices.SortFunc(wanted, func(a, b embedded) int { return cmp.Compare(b.at, a.at) })
	wanted = slices.Compact(wanted)
	if !o.Annexed {
		return o.scanLooseEmbeddings(wanted, yield)
	}
	for _, e := range wanted {
		if embedding := o.body(embeddingBody, e.at); embedding == nil || !yield(e.revision, embedding) {
			return false
		}
	}
	return true
}

func (o *Owner) scanLooseEmbeddings(wanted []embedded, yield func(uint64, memory.Vector) bool) (more bool) {
	for len(wanted) > 0 {
		before, steps := len(wanted), 0
		span := kv.Span{Start: o.key(layout.EmbeddingPart, wanted[0].at), End: o.key(layout.EmbeddingPart, wanted[len(wanted)-1].at-1)}
		for key, embedding := range o.reader.Scan(span) {
			if layout.RevisionIn(key) != wanted[0].at {
				if steps++; steps == stepsPerSeek {
					break
				}
				continue
			}
			o.budget.bytes += len(embedding)
			if !yield(wanted[0].revision, embedding) {
				return false
			}
			if wanted, steps = wanted[1:], 0; len(wanted) == 0 {
				break
			}
		}
		if len(wanted) == before {
			o.Corrupt(wanted[0].revision, "has lost its embedding")
			return false
		}
	}
	return true
}
