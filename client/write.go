package client

import (
	"context"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Put saves a record. It returns once a majority of replicas have synced it.
func (c *Client) Put(ctx context.Context, r PutRequest, options ...CallOption) (WriteResult, error) {
	reserveStack()
	return one(ctx, c, r, options, answer.write)
}

// Touch gives a record a new lifetime. A dead record gets ErrNotFound.
func (c *Client) Touch(ctx context.Context, r TouchRequest, options ...CallOption) (WriteResult, error) {
	return one(ctx, c, r, options, answer.write)
}

// EraseKey erases one record. Like every erase, it raises the owner's epoch even
// if nothing was there, and waits until earlier reads of that owner have lapsed.
func (c *Client) EraseKey(ctx context.Context, r EraseKeyRequest, options ...CallOption) (EraseResult, error) {
	return one(ctx, c, r, options, answer.erase)
}

// EraseNamespace erases an owner's records in a namespace and below it.
func (c *Client) EraseNamespace(ctx context.Context, owner string, namespace []string, options ...CallOption) (EraseResult, error) {
	op := wire.Op{Kind: wire.EraseNamespace, Namespace: memory.NewNamespace(namespace...)}
	return one(ctx, c, operation{owner: owner, Op: op}, options, answer.erase)
}

// EraseOwner is "delete my account". It erases all of an owner's records, and closes the owner: writes get
// ErrOwnerClosed until ReopenOwner.
func (c *Client) EraseOwner(ctx context.Context, owner string, options ...CallOption) (EraseResult, error) {
	return one(ctx, c, operation{owner: owner, Op: wire.ClosingErase()}, options, answer.erase)
}

// ClearOwner is "clear my memory". It erases all of an owner's records, and neither closes nor reopens the owner.
func (c *Client) ClearOwner(ctx context.Context, owner string, options ...CallOption) (EraseResult, error) {
	return one(ctx, c, operation{owner: owner, Op: wire.Op{Kind: wire.EraseOwner}}, options, answer.erase)
}

// ReopenOwner lets a closed owner be written again, and brings nothing back. Call it only once all work
// from before the erase has ended. It succeeds for an open owner too.
func (c *Client) ReopenOwner(ctx context.Context, owner string, options ...CallOption) error {
	_, err := one(ctx, c, operation{owner: owner, Op: wire.Op{Kind: wire.ReopenOwner}}, options, answer.write)
	return err
}

var errNilOperation = memory.Errorf(ErrInvalidRequest, "it is nil")

// Batch runs operations on one owner's records atomically. Its reads see the
// state before its writes.
//
// If it both reads and writes, a read can fail although the writes stand. Batch then
// returns ErrOutcomeUnknown together with the Results, where that read has its own Err.
// So does a repeat, such as the client's own after a lost reply: it writes nothing, and
// has ErrNotRepeatable for the reads that the writes may have changed.
func (c *Client) Batch(ctx context.Context, owner string, operations []Operation, options ...CallOption) (BatchResult, error) {
	reserveStack()
	e := newExchange[BatchResult](c, owner, len(operations))
	for i, o := range operations {
		its, err := "", errNilOperation
		if o != nil {
			its, err = o.fill(&e.request.Ops[i])
		}
		if its != "" && its != owner {
			err = memory.Errorf(ErrInvalidRequest, "its owner is not the batch's; send one batch for each owner")
		}
		if err != nil {
			return BatchResult{}, memory.Errorf(err.Code, "operation %d: %s", i+1, err.Message)
		}
	}
	e.decodeAll = (*Client).batchResult
	result, err := e.do(ctx, options)
	if i := slices.IndexFunc(result.Results, func(r OperationResult) bool { return r.Err != nil }); i >= 0 {
		err = memory.Errorf(ErrOutcomeUnknown, "the batch's writes were applied, but operation %d failed: %v", i+1, result.Results[i].Err)
	}
	return result, err
}
