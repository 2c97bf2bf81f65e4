package drill

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// direct is the route through the public Go client.
type direct struct {
	client  *client.Client
	receipt *atomic.Value // if set, gets that of each erase by key
}

// dial waits for a cluster that may be down.
func dial(ctx context.Context, options client.Options) (c *client.Client, err error) {
	err = await(ctx, "a node to answer", func() error {
		c, err = client.Dial(ctx, options)
		return err
	})
	return c, err
}

func (d direct) close() { d.client.Close() }

func (d direct) send(ctx context.Context, call *workload.Call, stamp func()) ([]check.Result, error) {
	options := []client.CallOption{client.IdempotencyKey(call.ID)}
	if call.Guarded {
		options = append(options, client.Guarded(new(client.Guard)))
	}
	for {
		results, validity, err := d.once(ctx, call, options)
		if err != nil {
			return nil, err
		}
		if stamp(); validity == nil || !validity.Lapsed() {
			return results, nil
		}
		if writes(call) {
			return nil, memory.Errorf(memory.OutcomeUnknown, "the batch's reads lapsed before they were handed on")
		}
		options = append(options, client.ValidFor(client.MaxValidity))
	}
}

// once makes the call. The validity is nil if the results cannot lapse.
func (d direct) once(ctx context.Context, call *workload.Call, options []client.CallOption) ([]check.Result, *client.Validity, error) {
	if len(call.Ops) > 1 {
		var operations []client.Operation
		for _, op := range call.Ops {
			operations = append(operations, operationOf(call.Owner, op))
		}
		batch, err := d.client.Batch(ctx, call.Owner, operations, options...)
		var results []check.Result
		for _, r := range batch.Results {
			results, err = append(results, resultOf(r)), nil // a read that has failed has its own error
		}
		return results, &batch.Validity, err
	}

	switch op := call.Ops[0]; op.Kind {
	case wire.ListNamespaces:
		found, err := d.client.Namespaces(ctx, client.NamespacesRequest{Owner: call.Owner, Prefix: op.Prefix.Labels(), Limit: op.Limit}, options...)
		return []check.Result{{Epoch: found.Epoch, Namespaces: namespacesOf(found.Namespaces)}}, &found.Validity, err
	case wire.EraseNamespace:
		erased, err := d.client.EraseNamespace(ctx, call.Owner, op.Namespace.Labels(), options...)
		return []check.Result{{Epoch: erased.Epoch}}, nil, err
	case wire.EraseOwner:
		erased, err := d.client.ClearOwner(ctx, call.Owner, options...)
		return []check.Result{{Epoch: erased.Epoch}}, nil, err
	default:
		result, validity, err := d.alone(ctx, operationOf(call.Owner, op), options)
		return []check.Result{resultOf(result)}, validity, err
	}
}

// alone sends an operation that could have been part of a batch.
func (d direct) alone(ctx context.Context, operation client.Operation, options []client.CallOption) (client.OperationResult, *client.Validity, error) {
	switch request := operation.(type) {
	case client.GetRequest:
		r, err := d.client.Get(ctx, request, options...)
		return client.OperationResult{Get: &r}, &r.Validity, err
	case client.ListRequest:
		r, err := d.client.List(ctx, request, options...)
		return client.OperationResult{List: &r}, &r.Validity, err
	case client.SearchRequest:
		r, err := d.client.Search(ctx, request, options...)
		return client.OperationResult{Search: &r}, &r.Validity, err
	case client.PutRequest:
		r, err := d.client.Put(ctx, request, options...)
		return client.OperationResult{Write: &r}, nil, err
	case client.TouchRequest:
		r, err := d.client.Touch(ctx, request, options...)
		return client.OperationResult{Write: &r}, nil, err
	case client.EraseKeyRequest:
		r, err := d.client.EraseKey(ctx, request, options...)
		if d.receipt != nil {
			d.receipt.Store(r.Receipt)
		}
		return client.OperationResult{Erase: &r}, nil, err
	}
	panic(fmt.Sprintf("drill: no method takes a %T", operation))
}

func operationOf(owner string, op wire.Op) client.Operation {
	labels := op.Namespace.Labels()
	lifetime := client.Lifetime{TTL: op.Lifetime.TTL, UntilErased: op.Lifetime.Deadline == memory.UntilErased}
	if op.Lifetime.Deadline != 0 && !lifetime.UntilErased {
		lifetime.ExpiresAt = op.Lifetime.Deadline.UTC()
	}
	switch op.Kind {
	case wire.Get:
		return client.GetRequest{Owner: owner, Namespace: labels, Key: op.Key, RefreshTTL: op.Renew, ErasedWithin: op.ErasedWithin}
	case wire.List:
		order, start, end := orderOf(op.Order)
		return client.ListRequest{
			Owner: owner, Namespace: labels, Filter: op.Filter, Limit: op.Limit, Cursor: string(op.Cursor), RefreshTTL: op.Renew, Order: order, Start: start, End: end,
		}
	case wire.Search:
		return client.SearchRequest{Owner: owner, Namespace: labels, Filter: op.Filter, Limit: op.Limit, Embedding: op.Embedding.Floats().AppendTo(nil), EmbeddingModel: op.Embedding.Model(), RefreshTTL: op.Renew}
	case wire.Put:
		var sources []client.Source
		for _, s := range op.Sources {
			sources = append(sources, client.Source{Namespace: s.Namespace.Labels(), Key: s.Key})
		}
		return client.PutRequest{
			Owner: owner, Namespace: labels, Key: op.Key, Lifetime: lifetime, IfRevision: op.IfRevision, IfEpoch: op.IfEpoch,
			Value: op.Value, Embedding: op.Embedding.Floats().AppendTo(nil), EmbeddingModel: op.Embedding.Model(), Unindexed: op.Unindexed, DerivedFrom: sources,
			KeepSources: op.KeepSources, IfOwnerEpoch: op.IfOwnerEpoch, IfSourcesEpoch: op.IfSourcesEpoch,
		}
	case wire.Touch:
		return client.TouchRequest{Owner: owner, Namespace: labels, Key: op.Key, Lifetime: lifetime, IfRevision: op.IfRevision, IfEpoch: op.IfEpoch}
	default:
		return client.EraseKeyRequest{Owner: owner, Namespace: labels, Key: op.Key}
	}
}

func orderOf(o *wire.KeyOrder) (_ client.Order, start, end string) {
	switch {
	case o == nil:
		return "", "", ""
	case o.Descending:
		return client.ByKeyDescending, o.Start, o.End
	}
	return client.ByKey, o.Start, o.End
}

func resultOf(r client.OperationResult) check.Result {
	switch {
	case r.Err != nil:
		return check.Result{Err: client.CodeOf(r.Err)}
	case r.Get != nil && r.Get.Memory != nil:
		return check.Result{Epoch: r.Get.Epoch, Rows: rowsOf(*r.Get.Memory)}
	case r.Get != nil:
		return check.Result{Epoch: r.Get.Epoch}
	case r.List != nil:
		return check.Result{Epoch: r.List.Epoch, Rows: rowsOf(r.List.Memories...), Cursor: []byte(r.List.Cursor)}
	case r.Search != nil:
		return check.Result{Epoch: r.Search.Epoch, Rows: rowsOf(r.Search.Memories...)}
	case r.Write != nil:
		return check.Result{Epoch: r.Write.Epoch, Revision: r.Write.Revision, ExpiresAt: check.Time(deadlineOf(r.Write.Expiry))}
	default:
		return check.Result{Epoch: r.Erase.Epoch}
	}
}

func rowsOf(memories ...client.Memory) (rows []check.Row) {
	for _, m := range memories {
		name := memory.Name{Owner: m.Owner, Namespace: memory.NewNamespace(m.Namespace...), Key: m.Key}
		rows = append(rows, check.RowOf(name, m.Value, m.Revision, deadlineOf(m.Expiry)))
	}
	return rows
}

func deadlineOf(e client.Expiry) memory.Time {
	if e.UntilErased {
		return memory.UntilErased
	}
	return memory.TimeOf(e.ExpiresAt)
}

func namespacesOf(lists [][]string) (namespaces []memory.Namespace) {
	for _, labels := range lists {
		namespaces = append(namespaces, memory.NewNamespace(labels...))
	}
	return namespaces
}
