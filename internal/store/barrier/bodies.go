package barrier

import (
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
