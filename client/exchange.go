package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/session"
	"github.com/lanternway/lethe/internal/wire"
)

// keptOps is the most operations that an exchange keeps room for.
const keptOps = 32

// An exchange is a request and its result. It is reused, so that a call allocates
// little but what it returns.
type exchange[T any] struct {
	pool    *sync.Pool
	client  *Client
	request session.Request
	// One of these makes the result.
	decodeOnly func(answer) (T, error)
	decodeAll  func(*Client, []wire.Op, session.Reply) (T, error)
	result     T
}

// Each kind of result that a turn has gets a pool of its own. The others share one.
var gets, lists, searches, writes, batches, parties, others sync.Pool

func poolOf[T any]() *sync.Pool {
	switch any((*T)(nil)).(type) {
	case *GetResult:
		return &gets
	case *ListResult:
		return &lists
	case *SearchResult:
		return &searches
	case *WriteResult:
		return &writes
	case *BatchResult:
		return &batches
	case *session.Reply:
		return &parties
	}
	return &others
}

// newExchange returns one with so many operations, for the caller to fill in.
func newExchange[T any](c *Client, owner string, ops int) *exchange[T] {
	pool := poolOf[T]()
	e, _ := pool.Get().(*exchange[T])
	if e == nil {
		e = &exchange[T]{pool: pool}
		e.request.Decode = e.decode
	}
	r := &e.request
	e.client, r.Version, r.Caller, r.Owner, r.Ops = c, c.version, c.caller, owner, slices.Grow(r.Ops, ops)[:ops]
	r.StoreVersion = c.store
	return e
}

func (e *exchange[T]) decode(reply session.Reply) (err error) {
	for i := range reply.Results {
		if isStray(&reply.Results[i], e.request.Owner, &e.request.Ops[i]) {
			return errStrayReply
		}
	}
	if packed := e.request.Packed; packed != nil {
		if err := setAside(reply.Results, packed); err != nil {
			return err
		}
		defer putBack(reply.Results, *packed)
	}
	if e.decodeOnly != nil {
		e.result, err = e.decodeOnly(e.client.answerTo(reply, 0))
	} else {
		e.result, err = e.decodeAll(e.client, e.request.Ops, reply)
	}
	return err
}

var errStrayReply = errors.New("it answered with another request's reply")

// isStray reports whether a result begins with a record that its operation did not ask for.
func isStray(result *wire.Result, owner string, op *wire.Op) bool {
	var first memory.Record
	reader := result.Records.Reader()
	switch op.Kind {
	case wire.Get:
		return reader.Next(&first) && first.Name != memory.Name{Owner: owner, Namespace: op.Namespace, Key: op.Key}
	case wire.List, wire.Search:
		return reader.Next(&first) && (first.Owner != owner || !op.Namespace.Covers(first.Namespace))
	default:
		return false
	}
}

// do runs the request, and returns what was made of a reply that is still valid. It
// uses the exchange up.
func (e *exchange[T]) do(ctx context.Context, options []CallOption) (T, error) {
	defer e.release()
	c := e.client
	for _, option := range options {
		option(&e.request)
	}
	if err := c.checkWhole(&e.request); err != nil {
		return *new(T), err
	}
	if err := c.link.await(ctx, func(wake func()) *session.Call { return c.link.session.Start(&e.request, wake).As(c.key) }); err != nil {
		return *new(T), err // the result may hold what has lapsed
	}
	return e.result, nil
}

func (e *exchange[T]) release() {
	if pool, ops, decode := e.pool, e.request.Ops, e.request.Decode; cap(ops) <= keptOps {
		clear(ops)
		*e = exchange[T]{}
		e.pool, e.request.Ops, e.request.Decode = pool, ops[:0], decode
		pool.Put(e)
	}
}
