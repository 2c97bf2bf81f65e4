package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An operation is a request in the wire's terms. The node checks it; err is only
// for what those terms cannot express.
type operation struct {
	wire.Op
	owner string
	err   *Error
}

// refusal sheds a call before any work goes into it. A write with options goes the
// long way, since its error must speak of its idempotency key.
func (l *link) refusal(op *operation, options []CallOption) *Error {
	if op.Kind.Writes() && len(options) > 0 {
		return nil
	}
	if l.slots.taken.Load() >= maxCalls {
		return new(errNoSlot)
	}
	if err := l.session.Refusal(op.owner, &op.Op); err != nil {
		return new(*err)
	}
	return nil
}

// send runs a request. Its caller, which does not hold the operation, needs little stack.
func send[R Operation, T any](ctx context.Context, c *Client, r R, options []CallOption, decode func(answer) (T, error)) (T, error) {
	return one(ctx, c, r.operation(), options, decode)
}

// one runs a single operation.
func one[T any](ctx context.Context, c *Client, op operation, options []CallOption, decode func(answer) (T, error)) (T, error) {
	if op.err != nil {
		return *new(T), op.err
	}
	if err := c.link.refusal(&op, options); err != nil {
		return *new(T), err
	}
	e := newExchange[T](c, op.owner, 1)
	e.request.Ops[0], e.decodeOnly = op.Op, decode
	return e.do(ctx, options)
}

func (r GetRequest) operation() operation {
	return operation{owner: r.Owner, Op: wire.Op{
		Kind:           wire.Get,
		Namespace:      memory.NewNamespace(r.Namespace...),
		Key:            r.Key,
		WithEmbeddings: r.WithEmbedding,
		Renew:          r.RefreshTTL,
	}}
}

func (r ListRequest) operation() operation {
	cursor, err := decodeCursor(r.Cursor)
	return operation{owner: r.Owner, err: err, Op: wire.Op{
		Kind:           wire.List,
		Namespace:      memory.NewNamespace(r.Namespace...),
		Filter:         r.Filter,
		Limit:          cmp.Or(r.Limit, 20),
		Cursor:         cursor,
		Offset:         r.Offset,
		WithEmbeddings: r.WithEmbeddings,
		Renew:          r.RefreshTTL,
	}}
}

func (r SearchRequest) operation() operation {
	return operation{owner: r.Owner, Op: wire.Op{
		Kind:           wire.Search,
		Namespace:      memory.NewNamespace(r.Namespace...),
		Embedding:      memory.VectorOf(r.Embedding),
		Query:          r.Query,
		Filter:         r.Filter,
		Limit:          cmp.Or(r.Limit, 10),
		Offset:         r.Offset,
		WithEmbeddings: r.WithEmbeddings,
		Renew:          r.RefreshTTL,
	}}
}

func (r PutRequest) operation() operation {
	op := TouchRequest{r.Owner, r.Namespace, r.Key, r.Lifetime, r.IfRevision, r.IfEpoch}.operation()
	op.Kind, op.Value, op.Embedding, op.Unindexed = wire.Put, r.Value, memory.VectorsOf(r.Embedding, r.MoreEmbeddings), r.Unindexed
	op.MayBeResent, op.Sources, op.Ancestors = r.MayBeResent, packSources(r.DerivedFrom), packSources(r.Ancestors)
	op.KeepSources, op.IfOwnerEpoch, op.IfSourcesEpoch = r.KeepSources, r.IfOwnerEpoch, r.IfSourcesEpoch
	op.err = cmp.Or(op.err, memory.CheckSourceCounts(len(op.Sources), len(op.Ancestors)))
	return op
}

func (r TouchRequest) operation() operation {
	lifetime, err := r.Lifetime.convert()
	return operation{owner: r.Owner, err: err, Op: wire.Op{
		Kind:       wire.Touch,
		Namespace:  memory.NewNamespace(r.Namespace...),
		Key:        r.Key,
		Lifetime:   lifetime,
		IfRevision: r.IfRevision,
		IfEpoch:    r.IfEpoch,
	}}
}

func (r EraseKeyRequest) operation() operation {
	return operation{owner: r.Owner, Op: wire.Op{Kind: wire.EraseKey, Namespace: memory.NewNamespace(r.Namespace...), Key: r.Key}}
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

func decodeCursor(text string) ([]byte, *Error) {
	cursor, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil, errBadCursor
	}
	return cursor, nil
}
