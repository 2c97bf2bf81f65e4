package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An operation is a request that is in the wire's terms already.
type operation struct {
	wire.Op
	owner string
	err   *Error
}

func (o operation) fill(op *wire.Op) (string, *Error) {
	*op = o.Op
	return o.owner, o.err
}

// one runs a single operation.
func one[R Operation, T any](ctx context.Context, c *Client, r R, options []CallOption, decode func(answer) (T, error)) (T, error) {
	e := newExchange[T](c, "", 1)
	op := &e.request.Ops[0]
	owner, err := r.fill(op)
	if err != nil {
		e.release()
		return *new(T), err
	}
	if e.request.Owner, e.decodeOnly = owner, decode; len(options) == 0 && mayJoin(op) {
		return e.doTogether(ctx)
	}
	return e.do(ctx, options)
}

var _ = []Operation{GetRequest{}, ListRequest{}, SearchRequest{}, PutRequest{}, TouchRequest{}, CheckRequest{}, EraseKeyRequest{}}

func (r GetRequest) fill(op *wire.Op) (string, *Error) {
	op.Kind, op.Namespace, op.Key = wire.Get, memory.NewNamespace(r.Namespace...), r.Key
	op.WithEmbeddings, op.Renew, op.ErasedWithin, op.ErasedBefore = r.WithEmbedding, r.RefreshTTL, r.ErasedWithin, r.ErasedBefore
	return r.Owner, nil
}

func (r ListRequest) fill(op *wire.Op) (_ string, err *Error) {
	op.Kind, op.Namespace, op.Filter = wire.List, memory.NewNamespace(r.Namespace...), r.Filter
	op.Limit, op.Offset = cmp.Or(r.Limit, 20), r.Offset
	op.WithEmbeddings, op.Renew = r.WithEmbeddings, r.RefreshTTL
	if op.Order, err = r.keyOrder(); err != nil {
		return r.Owner, err
	}
	op.Cursor, err = decodeOwnersCursor(r.Cursor)
	return r.Owner, err
}

func (r SearchRequest) fill(op *wire.Op) (string, *Error) {
	op.Kind, op.Namespace, op.Filter = wire.Search, memory.NewNamespace(r.Namespace...), r.Filter
	op.Embedding, op.Query = memory.VectorOf(r.Embedding).Of(r.EmbeddingModel), r.Query
	op.Limit, op.Offset = cmp.Or(r.Limit, 10), r.Offset
	op.WithEmbeddings, op.Renew = r.WithEmbeddings, r.RefreshTTL
	if len(r.Fields) > 0 || r.HalfLife != 0 {
		op.Ranking = &wire.Ranking{Fields: r.Fields, HalfLife: r.HalfLife}
	}
	return r.Owner, cmp.Or(memory.CheckModel(r.EmbeddingModel), op.Ranking.Check(r.Query))
}

func (r PutRequest) fill(op *wire.Op) (string, *Error) {
	owner, err := TouchRequest{r.Owner, r.Namespace, r.Key, r.Lifetime, r.IfRevision, r.IfEpoch}.fill(op)
	op.Kind, op.Value, op.Embedding, op.Unindexed = wire.Put, r.Value, memory.VectorsOf(r.Embedding, r.MoreEmbeddings).Of(r.EmbeddingModel), r.Unindexed
	op.MayBeResent, op.Sources, op.Ancestors = r.MayBeResent, packSources(r.DerivedFrom), packSources(r.Ancestors)
	op.KeepSources, op.IfOwnerEpoch, op.IfSourcesEpoch = r.KeepSources, r.IfOwnerEpoch, r.IfSourcesEpoch
	op.IfOwnerID, op.BasedOn, op.ExpiresWith = r.IfOwnerID, packBases(r.BasedOn), packOptional(r.ExpiresWith)
	return owner, cmp.Or(err, memory.CheckModel(r.EmbeddingModel), memory.CheckSourceCounts(len(op.Sources), len(op.Ancestors)), wire.CheckBasisCount(len(op.BasedOn)))
}

func (r TouchRequest) fill(op *wire.Op) (_ string, err *Error) {
	op.Kind, op.Namespace, op.Key = wire.Touch, memory.NewNamespace(r.Namespace...), r.Key
	op.IfRevision, op.IfEpoch = r.IfRevision, r.IfEpoch
	op.Lifetime, err = r.Lifetime.convert()
	return r.Owner, err
}

func (r EraseKeyRequest) fill(op *wire.Op) (string, *Error) {
	op.Kind, op.Namespace, op.Key = wire.EraseKey, memory.NewNamespace(r.Namespace...), r.Key
	return r.Owner, nil
}

func (l Lifetime) convert() (memory.Lifetime, *Error) {
	switch {
	case !l.UntilErased:
		return memory.Lifetime{TTL: l.TTL, Deadline: instant(l.ExpiresAt)}, nil
	case l.ExpiresAt.IsZero():
		return memory.Lifetime{TTL: l.TTL, Deadline: memory.UntilErased}, nil
	}
	return memory.Lifetime{}, memory.Errorf(ErrInvalidRequest, "give exactly one of ttl_seconds, expires_at and keep_until_erased")
}

// instant converts a caller's time. Only the zero time becomes zero, which means
// "not given"; others out of range stay on their own side of it, to be refused.
func instant(t time.Time) memory.Time {
	switch {
	case t.IsZero():
		return 0
	case t.After(memory.LastTime.UTC()):
		return memory.LastTime + 1
	case t.Before(memory.Time(1).UTC()):
		return 1
	}
	return memory.TimeOf(t)
}

var errBadCursor = memory.Errorf(ErrInvalidRequest, "cursor is not one that the previous page returned")

func encodeCursor(cursor []byte) string { return base64.RawURLEncoding.EncodeToString(cursor) }

// decodeOwnersCursor refuses one that names no owner, since it could lead on into another's records.
func decodeOwnersCursor(text string) ([]byte, *Error) {
	cursor, err := decodeCursor(text)
	if tag, _ := wire.SplitCursor(cursor); len(cursor) > 0 && tag == nil {
		return nil, errBadCursor
	}
	return cursor, err
}

func decodeCursor(text string) ([]byte, *Error) {
	cursor, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, errBadCursor
	}
	return cursor, nil
}
