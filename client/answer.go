package client

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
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
	result := GetResult{Epoch: a.reply.Epoch, Validity: a.validity, OwnerID: a.reply.Place, OwnerErasedAgo: a.ownerErasedAgo(), Era: a.reply.Era}
	result.EpochLowered = a.HasEpochLowered()
	if a.Epoch != 0 {
		result.LastErase = LastErase{a.Epoch, max(a.reply.Now.Sub(a.ExpiresAt), 0)}
	}
	memories, err := a.memories()
	if len(memories) > 0 {
		result.Memory = &memories[0]
	}
	return result, err
}

func (a answer) list() (ListResult, error) {
	memories, err := a.memories()
	result := ListResult{Memories: memories, Cursor: encodeCursor(a.Cursor), Epoch: a.reply.Epoch, Validity: a.validity, OwnerID: a.reply.Place}
	result.OwnerErasedAgo, result.Era = a.ownerErasedAgo(), a.reply.Era
	copy(result.Layout[:], a.Report)
	return result, err
}

func (a answer) search() (SearchResult, error) {
	memories, err := a.memories()
	return SearchResult{memories, a.reply.Epoch, a.validity, a.reply.Place, a.ownerErasedAgo(), a.reply.Era}, err
}

func (a answer) namespaces() (NamespacesResult, error) {
	namespaces := make([][]string, 0, a.Records.Len())
	err := a.Records.Each(func(r memory.Record) { namespaces = append(namespaces, r.Namespace.Labels()) })
	return NamespacesResult{namespaces, encodeCursor(a.Cursor), a.reply.Epoch, a.validity, a.reply.Place, a.ownerErasedAgo(), a.reply.Era, a.ConfirmsEarlierPages()}, err
}

func (a answer) write() (WriteResult, error) {
	return WriteResult{a.Revision, expiryOf(a.ExpiresAt), a.Epoch}, nil
}

func (a answer) erase() (EraseResult, error) {
	r := receipt{place: a.reply.Place, epoch: a.Epoch, at: a.ExpiresAt}
	facts, _ := a.EraseFacts()
	return EraseResult{
		Receipt: r.sealed(a.hasher), Epoch: a.Epoch, OwnerID: a.reply.Place, Era: a.reply.Era,
		Found: facts.Has(wire.FoundSome), Missed: facts.Has(wire.FoundNone), Closed: facts.Has(wire.LeftClosed),
	}, nil
}

func (c *Client) batchResult(ops []wire.Op, reply session.Reply) (result BatchResult, err error) {
	result = BatchResult{make([]OperationResult, len(ops)), validityOf(reply)}
	for i := 0; i < len(ops) && err == nil; i++ {
		result.Results[i], err = c.answerTo(reply, i).inBatch(ops[i].Kind)
	}
	return result, err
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
	memories := make([]Memory, a.Records.Len())
	var labels labelRoom
	var r memory.Record
	reader := a.Records.Reader()
	for i := 0; reader.Next(&r); i++ {
		// Field by field, since most of a Memory stays zero.
		m := &memories[i]
		m.Owner, m.Namespace, m.Key = r.Owner, labels.of(r.Namespace, len(memories)-i), r.Key
		m.Value, m.Revision, m.Unindexed, m.Score = r.Value, r.Revision, r.Unindexed, r.Score
		m.CreatedAt, m.UpdatedAt, m.Expiry = r.CreatedAt.UTC(), r.UpdatedAt.UTC(), expiryOf(r.ExpiresAt)
		m.Derived, m.FirstRevision, m.ThreadInDoubt = r.Derived, r.First, r.ThreadInDoubt
		if r.Ancestors != nil || r.ForExport != nil || r.Embedding != nil || r.ExpiresWith != nil {
			m.Ancestors, m.ForExport, m.ExpiresWith = unpackSources(r.Ancestors), forExport(r.ForExport), unpackOptional(r.ExpiresWith)
			m.unpack(r.Embedding)
		}
	}
	return memories, reader.Finish()
}

// A labelRoom gives each record of a page its own labels, mostly from one allocation.
type labelRoom struct {
	free      []string
	namespace memory.Namespace // the latest
	labels    []string
}

// of returns a namespace's labels, and never nil. So many records are left, with this one.
func (l *labelRoom) of(namespace memory.Namespace, left int) []string {
	if l.labels != nil && namespace == l.namespace {
		return append(l.take(len(l.labels), left), l.labels...)
	}
	count := 0
	for range namespace.All() {
		count++
	}
	labels := l.take(count, left)
	for label := range namespace.All() {
		labels = append(labels, label)
	}
	l.namespace, l.labels = namespace, labels
	return labels
}

func (l *labelRoom) take(count, left int) (room []string) {
	if l.free == nil || len(l.free) < count {
		l.free = make([]string, count*left)
	}
	room, l.free = l.free[:0:count], l.free[count:]
	return room
}

func expiryOf(deadline memory.Time) Expiry {
	if deadline == memory.UntilErased {
		return Expiry{UntilErased: true}
	}
	return Expiry{ExpiresAt: deadline.UTC()}
}

func (m *Memory) unpack(embeddings memory.Vector) {
	m.EmbeddingModel = embeddings.Model()
	for part := range embeddings.Parts() {
		if floats := part.AppendTo(make([]float32, 0, part.Dimensions())); m.Embedding == nil {
			m.Embedding = floats
		} else {
			m.MoreEmbeddings = append(m.MoreEmbeddings, floats)
		}
	}
}
