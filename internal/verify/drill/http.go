package drill

import (
	"context"
	"encoding/json"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/cli/remote"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/verify/check"
	"github.com/lanternway/lethe/internal/verify/workload"
	"github.com/lanternway/lethe/internal/wire"
)

// overHTTP is the route through a gateway. Package remote counts the validity
// from its own send, and checks it after the reply has been stamped.
type overHTTP struct{ gateway *remote.Gateway }

func (h overHTTP) close() { h.gateway.Close() }

func (h overHTTP) send(ctx context.Context, call *workload.Call, stamp func()) ([]check.Result, error) {
	request := remote.Request{IdempotencyKey: call.ID}
	if len(call.Ops) == 1 {
		request.Path, request.Body, _ = bodyOf(call.Owner, call.Ops[0])
	} else {
		batch := &api.Batch{Owner: call.Owner}
		for _, op := range call.Ops {
			_, _, operation := bodyOf("", op)
			batch.Operations = append(batch.Operations, operation)
		}
		request.Path, request.Body = api.PathBatch, batch
	}

	var results []check.Result
	take := func(data []byte) error {
		var reply anyReply
		if err := json.Unmarshal(data, &reply); err != nil {
			return err
		}
		if len(call.Ops) == 1 {
			reply.Results = []anyReply{reply}
		}
		results = nil
		for i := range min(len(call.Ops), len(reply.Results)) {
			results = append(results, reply.Results[i].result(call.Ops[i].Kind))
		}
		stamp()
		return nil
	}
	err := h.gateway.Send(ctx, request, take)
	return results, err
}

// bodyOf returns an operation as a request of its own, and as part of a batch.
func bodyOf(owner string, op wire.Op) (path string, body any, batched api.Operation) {
	name := api.Name{Owner: owner, Namespace: op.Namespace.Labels(), Key: op.Key}
	selection := api.Selection{Owner: owner, Namespace: name.Namespace, Filter: op.Filter, Limit: &op.Limit, RefreshTTL: op.Renew}
	conditions := api.Conditions{IfRevision: op.IfRevision, IfEpoch: op.IfEpoch}
	switch op.Kind {
	case wire.Get:
		get := &api.Get{Name: name, RefreshTTL: op.Renew}
		return api.PathGet, get, api.Operation{Get: get}
	case wire.List:
		order, start, end := orderOf(op.Order)
		list := &api.List{Selection: selection, Cursor: string(op.Cursor), Order: string(order), Start: start}
		if end != "" {
			list.End = &end
		}
		return api.PathList, list, api.Operation{List: list}
	case wire.Search:
		search := &api.Search{Selection: selection, Embedding: op.Embedding.Floats().AppendTo(nil), EmbeddingModel: op.Embedding.Model()}
		return api.PathSearch, search, api.Operation{Search: search}
	case wire.Put:
		put := &api.Put{
			Name: name, Lifetime: lifetimeOf(op.Lifetime), Conditions: conditions,
			Value: op.Value, Embedding: op.Embedding.Floats().AppendTo(nil), EmbeddingModel: op.Embedding.Model(), Index: new(!op.Unindexed),
			KeepSources: op.KeepSources, IfOwnerEpoch: op.IfOwnerEpoch, IfSourcesEpoch: op.IfSourcesEpoch,
		}
		for _, s := range op.Sources {
			put.DerivedFrom = append(put.DerivedFrom, api.Source{Namespace: s.Namespace.Labels(), Key: s.Key})
		}
		return api.PathPut, put, api.Operation{Put: put}
	case wire.Touch:
		touch := &api.Touch{Name: name, Lifetime: lifetimeOf(op.Lifetime), Conditions: conditions}
		return api.PathTouch, touch, api.Operation{Touch: touch}
	case wire.EraseKey:
		erase := &api.Erase{Owner: owner, Scope: api.KeyScope, Namespace: name.Namespace, Key: &op.Key}
		return api.PathErase, erase, api.Operation{Erase: erase}
	case wire.EraseNamespace:
		return api.PathErase, &api.Erase{Owner: owner, Scope: api.NamespaceScope, Namespace: name.Namespace}, api.Operation{}
	case wire.EraseOwner:
		return api.PathErase, &api.Erase{Owner: owner, Scope: api.OwnerScope, Close: new(false)}, api.Operation{}
	default:
		return api.PathNamespaces, &api.ListNamespaces{Owner: owner, Prefix: op.Prefix.Labels(), Limit: &op.Limit}, api.Operation{}
	}
}

func lifetimeOf(l memory.Lifetime) api.Lifetime {
	switch {
	case l.TTL != 0:
		return api.Lifetime{TTLSeconds: new(l.TTL.Seconds())}
	case l.Deadline == memory.UntilErased:
		return api.Lifetime{KeepUntilErased: true}
	case l.Deadline != 0:
		return api.Lifetime{ExpiresAt: new(l.Deadline.UTC())}
	}
	return api.Lifetime{}
}

// anyReply has the fields of every reply about memories.
type anyReply struct {
	api.Written
	api.Failure
	Memory     *api.Memory  `json:"memory"`
	Memories   []api.Memory `json:"memories"`
	Cursor     string       `json:"cursor"`
	Namespaces [][]string   `json:"namespaces"`
	Results    []anyReply   `json:"results"`
}

func (r anyReply) result(kind wire.OpKind) check.Result {
	if r.Error != nil {
		return check.Result{Err: r.Error.Code}
	}
	result := check.Result{Epoch: r.Epoch, Cursor: []byte(r.Cursor), Namespaces: namespacesOf(r.Namespaces)}
	if kind == wire.Put || kind == wire.Touch {
		result.Revision, result.ExpiresAt = r.Revision, check.Time(deadlineAt(r.ExpiresAt))
	}
	if r.Memory != nil {
		r.Memories = []api.Memory{*r.Memory}
	}
	for _, m := range r.Memories {
		name := memory.Name{Owner: m.Owner, Namespace: memory.NewNamespace(m.Namespace...), Key: m.Key}
		result.Rows = append(result.Rows, check.RowOf(name, m.Value, m.Revision, deadlineAt(m.ExpiresAt)))
	}
	return result
}

func deadlineAt(t *time.Time) memory.Time {
	if t == nil {
		return memory.UntilErased
	}
	return memory.TimeOf(*t)
}
