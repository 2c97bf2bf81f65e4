package client

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/session"
	"github.com/lanternway/lethe/internal/wire"
)

// An answer is one operation's part of a reply. Its methods make the public results.
type answer struct {
	*wire.Result
	reply    session.Reply
	validity Validity
	hasher   memory.Hasher
}

func (c *Client) answerTo(reply session.Reply, op int) answer {
	return answer{&reply.Results[op], reply, validityOf(reply), c.link.session.Map().Hasher}
}

func validityOf(reply session.Reply) Validity { return Validity{reply.Validity, reply.ValidUntil} }

func (a answer) get() (GetResult, error) {
	result := GetResult{Epoch: a.reply.Epoch, Validity: a.validity}
	memories, err := a.memories()
	if len(memories) > 0 {
		result.Memory = &memories[0]
	}
	return result, err
}

func (a answer) list() (ListResult, error) {
	memories, err := a.memories()
	return ListResult{memories, encodeCursor(a.Cursor), a.reply.Epoch, a.validity}, err
}

func (a answer) search() (SearchResult, error) {
	memories, err := a.memories()
	return SearchResult{memories, a.reply.Epoch, a.validity}, err
}

func (a answer) namespaces(limit int) (NamespacesResult, error) {
	namespaces := make([][]string, 0, a.Records.Len())
	var cursor []byte // the last namespace of a full page
	err := a.Records.Each(func(r memory.Record) {
		if namespaces = append(namespaces, r.Namespace.Labels()); len(namespaces) == limit {
			cursor = codec.Append(nil, new(r.Namespace))
		}
	})
	return NamespacesResult{namespaces, encodeCursor(cursor), a.reply.Epoch, a.validity}, err
}

func (a answer) write() (WriteResult, error) {
	return WriteResult{a.Revision, expiryOf(a.ExpiresAt), a.Epoch}, nil
}

func (a answer) erase() (EraseResult, error) {
	r := receipt{place: a.reply.Place, epoch: a.Epoch, at: a.ExpiresAt}
	return EraseResult{r.sealed(a.hasher), a.Epoch}, nil
}

func (a answer) inBatch(kind wire.OpKind) (result OperationResult, err error) {
	if a.Err != nil {
		return OperationResult{Err: a.Err}, nil
	}
	switch kind {
	case wire.Get:
		result.Get, err = pointer(a.get())
	case wire.List:
		result.List, err = pointer(a.list())
	case wire.Search:
		result.Search, err = pointer(a.search())
	case wire.EraseKey:
		result.Erase, err = pointer(a.erase())
	default:
		result.Write, err = pointer(a.write())
	}
	return result, err
}

func pointer[T any](v T, err error) (*T, error) { return &v, err }

func (a answer) memories() ([]Memory, error) {
	memories := make([]Memory, 0, a.Records.Len())
	labels := []string{} // of all the records, so that a page takes one allocation for them
	err := a.Records.Each(func(r memory.Record) {
		first := len(labels)
		for label := range r.Namespace.All() {
			labels = append(labels, label)
		}
		if len(memories) == 0 {
			labels = slices.Grow(labels, len(labels)*(cap(memories)-1))
		}
		memories = append(memories, Memory{
			Owner:     r.Owner,
			Namespace: slices.Clip(labels[first:]),
			Key:       r.Key,
			Value:     r.Value,
			Revision:  r.Revision,
			CreatedAt: r.CreatedAt.UTC(),
			UpdatedAt: r.UpdatedAt.UTC(),
			Expiry:    expiryOf(r.ExpiresAt),
			Unindexed: r.Unindexed,
			Ancestors: unpackSources(r.Ancestors),
			Score:     r.Score,
			ForExport: forExport(r.ForExport),
		})
		if len(r.Embedding) > 0 {
			memories[len(memories)-1].unpack(r.Embedding)
		}
	})
	return memories, err
}

func expiryOf(deadline memory.Time) Expiry {
	if deadline == memory.UntilErased {
		return Expiry{UntilErased: true}
	}
	return Expiry{ExpiresAt: deadline.UTC()}
}

func (m *Memory) unpack(embeddings memory.Vector) {
	for part := range embeddings.Parts() {
		if floats := part.AppendTo(make([]float32, 0, part.Dimensions())); m.Embedding == nil {
			m.Embedding = floats
		} else {
			m.MoreEmbeddings = append(m.MoreEmbeddings, floats)
		}
	}
}
