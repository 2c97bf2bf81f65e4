package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/session"
)

func (c *call) put(ctx context.Context, body *api.Put) (any, error) {
	if body.Copies() {
		return c.putCopy(ctx, body.Owner, *body)
	}
	result, err := embedded(ctx, c, func() (client.WriteResult, error) {
		return c.client.Put(ctx, c.putRequest(body.Owner, body), c.options()...)
	}, api.Operation{Put: body})
	return written(&result), err
}

func (c *call) touch(ctx context.Context, body *api.Touch) (any, error) {
	result, err := c.client.Touch(ctx, touchRequest(body), c.options()...)
	return written(&result), err
}

func (c *call) get(ctx context.Context, body *api.Get) (*foundReply, error) {
	result, err := c.client.Get(ctx, c.getRequest(body), c.readPacked)
	records := c.records(err)
	c.rely(result.Validity, c.memoriesLive(result.Epoch, finding{records: records, ownerID: result.OwnerID}))
	return c.desk.found(&result, records), err
}

func (c *call) list(ctx context.Context, body *api.List) (*pageReply, error) {
	result, err := c.client.List(ctx, c.listRequest(body), c.readPacked)
	records := c.records(err)
	c.rely(result.Validity, c.memoriesLive(result.Epoch, finding{records: records, ownerID: result.OwnerID, list: body}))
	return c.desk.page(&result, records), err
}

func (c *call) search(ctx context.Context, body *api.Search) (*hitsReply, error) {
	return embedded(ctx, c, func() (*hitsReply, error) { return c.searchEmbedded(ctx, body) }, api.Operation{Search: body})
}

func (c *call) searchEmbedded(ctx context.Context, body *api.Search) (*hitsReply, error) {
	result, err := c.client.Search(ctx, c.searchRequest(body), c.readPacked)
	records := c.records(err)
	c.rely(result.Validity, c.memoriesLive(result.Epoch, finding{records: records, ownerID: result.OwnerID, search: body}))
	return c.desk.hits(&result, records), err
}

func (c *call) namespaces(ctx context.Context, body *api.ListNamespaces) (api.Namespaces, error) {
	return c.someNamespaces(ctx, body, nil)
}

// someNamespaces holds on to only those that keep accepts, unless that is nil.
func (c *call) someNamespaces(ctx context.Context, body *api.ListNamespaces, keep func(labels []string) bool) (api.Namespaces, error) {
	request := client.NamespacesRequest{
		Owner: body.Owner, Prefix: body.Prefix, Suffix: body.Suffix,
		MaxDepth: orZero(body.MaxDepth), Limit: orZero(body.Limit), Cursor: body.Cursor, Offset: body.Offset,
	}
	result, err := c.client.Namespaces(ctx, request, c.options()...)
	if err != nil {
		return api.Namespaces{}, err // the call may go on, and must not rely on this
	}
	if keep != nil {
		result.Namespaces = copiesOf(result.Namespaces, keep)
	}
	if result.ConfirmsEarlierPages {
		c.validity = nil // a call that lists namespaces relies on nothing but those pages
	}
	ofSameOwner := func(ctx context.Context, r client.NamespacesRequest) (client.NamespacesResult, error) {
		again, err := c.client.Namespaces(ctx, r, client.ValidFor(client.MaxValidity))
		if again.OwnerID != result.OwnerID {
			again.Namespaces = nil
		}
		return again, err
	}
	c.rely(result.Validity, stillListed(result.Namespaces, slices.Equal, func(ctx context.Context) ([][]string, client.Validity, error) {
		again, err := ofSameOwner(ctx, request)
		return again.Namespaces, again.Validity, err
	}, func(ctx context.Context, name []string) (bool, client.Validity, error) {
		below := client.NamespacesRequest{Owner: request.Owner, Prefix: name, Suffix: request.Suffix, MaxDepth: request.MaxDepth, Limit: client.MaxLimit}
		found, err := ofSameOwner(ctx, below)
		return slices.ContainsFunc(found.Namespaces, func(other []string) bool { return slices.Equal(name, other) }), found.Validity, err
	}))
	return api.Namespaces{
		Namespaces: result.Namespaces, Cursor: cursor(result.Cursor), Epoch: result.Epoch, OwnerID: result.OwnerID, ErasedAgo: result.OwnerErasedAgo.Seconds(), Era: result.Era,
		ConfirmsEarlierPages: result.ConfirmsEarlierPages,
	}, nil
}

func (c *call) owners(ctx context.Context, body *api.ListOwners) (any, error) {
	request := client.OwnersRequest{Limit: orZero(body.Limit), Cursor: body.Cursor, Prefix: body.Prefix}
	result, err := c.client.Owners(ctx, request, c.options()...)
	same := func(a, b string) bool { return a == b }
	c.rely(result.Validity, stillListed(result.Owners, same, func(ctx context.Context) ([]string, client.Validity, error) {
		again, err := c.client.Owners(ctx, request, client.ValidFor(client.MaxValidity))
		return again.Owners, again.Validity, err
	}, func(ctx context.Context, owner string) (bool, client.Validity, error) {
		found, err := c.client.Namespaces(ctx, client.NamespacesRequest{Owner: owner, Limit: 1}, client.ValidFor(client.MaxValidity))
		return len(found.Namespaces) > 0, found.Validity, err
	}))
	return api.Owners{Owners: result.Owners, Cursor: cursor(result.Cursor)}, err
}

func (c *call) erase(ctx context.Context, body *api.Erase) (_ any, err error) {
	var result client.EraseResult
	var heldBack time.Duration
	options := append(c.options(), client.Reference(body.Reference), func(r *session.Request) { r.HeldBack = &heldBack })
	switch body.Scope {
	case api.KeyScope:
		result, err = c.client.EraseKey(ctx, eraseKeyRequest(body), options...)
	case api.NamespaceScope:
		result, err = c.client.EraseNamespace(ctx, body.Owner, body.Namespace, options...)
	case api.OwnerScope:
		erase := c.client.ClearOwner
		if body.Closes() {
			erase = c.client.EraseOwner
		}
		result, err = erase(ctx, body.Owner, options...)
	}
	if err == nil && body.Scope != api.KeyScope {
		time.Sleep(eraseMargin - heldBack)
		heldBack = max(heldBack, eraseMargin)
	}
	if c.exchange != nil {
		c.exchange.WaitedForHorizon(heldBack)
	}
	reply := erased(&result)
	if body.Scope == api.OwnerScope {
		reply.Closed = &result.Closed
	}
	return reply, err
}

func (c *call) reopen(ctx context.Context, body *api.Reopen) (any, error) {
	return struct{}{}, c.client.ReopenOwner(ctx, body.Owner, c.options()...)
}

// httpBatchValidity is longer than a read's. An HTTP caller whose reply lapses can only
// repeat the batch, and then loses the reads that its writes may have changed.
const httpBatchValidity = 125 * time.Millisecond

func (c *call) batch(ctx context.Context, body *api.Batch) (*api.Results[any], error) {
	if err := c.client.NeedStoreFloor(ctx, client.Version(min(body.IfStoreFloor, math.MaxUint32))); err != nil {
		return nil, err
	}
	if hasCopies(body) {
		return c.batchOfCopies(ctx, body)
	}
	return embedded(ctx, c, func() (*api.Results[any], error) { return c.batchEmbedded(ctx, body) }, body.Operations...)
}

func (c *call) batchEmbedded(ctx context.Context, body *api.Batch) (*api.Results[any], error) {
	reads := slices.ContainsFunc(body.Operations, func(op api.Operation) bool { return !op.Writes() })
	writes := slices.ContainsFunc(body.Operations, api.Operation.Writes)
	if reads && writes && c.idempotencyKey == "" {
		c.idempotencyKey = rand.Text() // reading again must not write again
	}
	if reads && writes {
		c.validFor = cmp.Or(c.validFor, httpBatchValidity)
	}
	if err := c.tryReads(ctx, body); err != nil {
		return nil, err
	}
	operations := make([]client.Operation, len(body.Operations))
	for i, op := range body.Operations {
		operations[i] = c.operation(body.Owner, op)
	}
	keepToRoom, ended := c.keepToRoom()
	batch, err := c.sendBatch(ctx, body.Owner, operations, c.readPacked, keepToRoom, client.Guarded(guardOf(body.Guard)))
	ended()
	if batch.Results != nil {
		err = nil // a read that has failed says so in its own result
	}
	c.wrote = c.wrote || writes && (err == nil || errors.Is(err, client.ErrReplyTooLarge))
	if err != nil {
		return nil, err
	}
	c.failUnembedded(body.Operations, batch.Results)
	if reads {
		c.rely(batch.Validity, c.batchLives(body.Operations, batch.Results, c.packed))
	}
	reply := &api.Results[any]{Results: make([]any, len(batch.Results))}
	for i, result := range batch.Results {
		reply.Results[i] = c.desk.operationReply(result, c.packed[i])
	}
	return reply, nil
}
