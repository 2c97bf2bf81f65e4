package barrier

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// This file moves the bodies that were stored below store floor 7 into their annexes.

// amongValues marks the cursor of AnnexBodies while that has yet to reach the embeddings.
const amongValues = 1 << 63

// AnnexBodies moves the owner's loose bodies while the batch lasts. It is a visit of a Pass.
func (o *Owner) AnnexBodies(from uint64) (next uint64) {
	if from&amongValues != 0 {
		if next = o.annexFrom(valueBody, from&^amongValues); next != 0 {
			return next | amongValues
		}
		from = Newest
	}
	return o.annexFrom(embeddingBody, from)
}

func (o *Owner) annexFrom(kind bodyKind, from uint64) (next uint64) {
	for key, body := range o.reader.Scan(kv.Span{Start: o.key(kind.part, from), End: o.key(kind.part, 0)}) {
		if o.spent() {
			return layout.RevisionIn(key)
		}
		o.setBody(kind, layout.RevisionIn(key), body)
		o.budget.rows++
		o.budget.bytes += len(body)
	}
	return 0
}
