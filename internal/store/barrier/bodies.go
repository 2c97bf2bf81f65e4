package barrier

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/store/packed"
)

// A body is a large value or an embedding. From store floor 7 it lies in one of its owner's annexes.
// Below that floor it has a key, and is called loose until a sweep has moved it. It is never in both.

// A bodyKind has the two homes of a body.
type bodyKind struct {
	annex packed.Annex
	part  layout.RevisionPart
}

var (
	valueBody     = bodyKind{packed.LargeValues, layout.ValuePart}
	embeddingBody = bodyKind{packed.Embeddings, layout.EmbeddingPart}
)

func (r *Rules) mayHaveLooseBodies() bool { return !r.Annexed || r.LooseBodies }

func (o *Owner) body(kind bodyKind, revision uint64) (body []byte) {
	if o.Annexed {
		body = kind.annex.Get(o.reader, o.place, revision)
	}
	if body == nil && o.mayHaveLooseBodies() {
		body = o.reader.Get(o.key(kind.part, revision))
	}
	if body == nil {
		o.Corrupt(revision, "has lost its value or embedding")
	}
	o.budget.bytes += len(body)
	return body
}

func (o *Owner) setBody(kind bodyKind, revision uint64, body []byte) {
	if !o.Annexed {
		o.batch.Set(o.key(kind.part, revision), body)
		return
	}
	kind.annex.Set(o.batch, o.place, revision, body)
	if o.LooseBodies {
		o.batch.Delete(o.key(kind.part, revision))
	}
}

func (o *Owner) deleteBody(kind bodyKind, revision uint64) {
	if o.Annexed {
		kind.annex.Delete(o.batch, o.place, revision)
	}
	if o.mayHaveLooseBodies() {
		o.batch.Delete(o.key(kind.part, revision))
	}
}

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
