package gateway

import (
	"time"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/wire"
)

// From request bodies to the client's requests.

func (c *call) operation(owner string, op api.Operation) client.Operation {
	switch {
	case op.Get != nil:
		return c.getRequest(op.Get)
	case op.List != nil:
		return c.listRequest(op.List)
	case op.Search != nil:
		return c.searchRequest(op.Search)
	case op.Put != nil:
		return c.putRequest(owner, op.Put)
	case op.Touch != nil:
		return touchRequest(op.Touch)
	case op.Check != nil:
		return client.CheckRequest{Namespace: op.Check.Namespace, Key: op.Check.Key, IfRevision: op.Check.IfRevision}
	default:
		return eraseKeyRequest(op.Erase)
	}
}

func (c *call) putRequest(owner string, p *api.Put) client.PutRequest {
	var basedOn []client.Basis
	for _, basis := range p.BasedOn {
		basedOn = append(basedOn, client.Basis(basis))
	}
	return client.PutRequest{
		Owner: owner, Namespace: p.Namespace, Key: p.Key,
		Value: p.Value, Lifetime: lifetime(p.Lifetime), Embedding: p.Embedding, MoreEmbeddings: p.MoreEmbeddings, EmbeddingModel: p.EmbeddingModel, Unindexed: p.Unindexed(),
		IfRevision: p.IfRevision, IfEpoch: p.IfEpoch, MayBeResent: c.mayBeResent, ExpiresWith: p.ExpiresWith,
		KeepSources: p.KeepSources, IfOwnerEpoch: p.IfOwnerEpoch, IfSourcesEpoch: p.IfSourcesEpoch, IfOwnerID: p.IfOwnerID, BasedOn: basedOn,
		DerivedFrom: sources[client.Source](p.DerivedFrom), Ancestors: sources[client.Source](p.Ancestors),
	}
}

func sources[To, From client.Source | api.Source](from []From) (to []To) {
	for _, source := range from {
		to = append(to, To(source))
	}
	return to
}

func touchRequest(t *api.Touch) client.TouchRequest {
	return client.TouchRequest{
		Owner: t.Owner, Namespace: t.Namespace, Key: t.Key,
		Lifetime: lifetime(t.Lifetime), IfRevision: t.IfRevision, IfEpoch: t.IfEpoch,
	}
}

func lifetime(l api.Lifetime) client.Lifetime {
	return client.Lifetime{TTL: l.TTL(), ExpiresAt: orZero(l.ExpiresAt), UntilErased: l.KeepUntilErased}
}

func (c *call) getRequest(g *api.Get) client.GetRequest {
	return client.GetRequest{
		Owner: g.Owner, Namespace: g.Namespace, Key: g.Key, WithEmbedding: g.WithEmbeddings, RefreshTTL: g.RefreshTTL,
		ErasedWithin: time.Duration(orZero(g.ErasedWithin) * float64(time.Second)), ErasedBefore: g.ErasedBefore,
	}
}

func (c *call) listRequest(l *api.List) client.ListRequest {
	return client.ListRequest{
		Owner: l.Owner, Namespace: l.Namespace, Filter: l.Filter, Limit: orZero(l.Limit), WithEmbeddings: l.WithEmbeddings,
		Cursor: l.Cursor, Offset: l.Offset, RefreshTTL: l.RefreshTTL, Order: client.Order(l.Order), Start: l.Start, End: orZero(l.End),
	}
}

func (c *call) searchRequest(s *api.Search) client.SearchRequest {
	return client.SearchRequest{
		Owner: s.Owner, Namespace: s.Namespace, Filter: s.Filter, Limit: orZero(s.Limit), WithEmbeddings: s.WithEmbeddings,
		Query: s.Query, Embedding: s.Embedding, EmbeddingModel: s.EmbeddingModel, Offset: s.Offset, RefreshTTL: s.RefreshTTL,
		Fields: s.Fields, HalfLife: time.Duration(orZero(s.HalfLife) * float64(time.Second)),
	}
}

func erased(r *client.EraseResult) api.Erased {
	reply := api.Erased{Receipt: r.Receipt, Epoch: r.Epoch, OwnerID: r.OwnerID, Era: r.Era}
	if r.Found || r.Missed {
		reply.Found = new(r.Found)
	}
	return reply
}

func eraseKeyRequest(e *api.Erase) client.EraseKeyRequest {
	return client.EraseKeyRequest{Owner: e.Owner, Namespace: e.Namespace, Key: *e.Key}
}

func orZero[T any](optional *T) (value T) {
	if optional != nil {
		value = *optional
	}
	return value
}

// From the client's results to reply bodies. Records stay as the node has sent them.

type (
	foundReply = api.FoundOf[api.OneRecord]
	pageReply  = api.PageOf[api.Records]
	hitsReply  = api.HitsOf[api.ScoredRecords]
)

func (d *desk) operationReply(r client.OperationResult, records wire.Records) any {
	switch {
	case r.Err != nil:
		return api.Failure{Error: refusalOf(r.Err)}
	case r.Get != nil:
		return d.found(r.Get, records)
	case r.List != nil:
		return d.page(r.List, records)
	case r.Search != nil:
		return d.hits(r.Search, records)
	case r.Write != nil:
		return written(r.Write)
	default:
		return erased(r.Erase)
	}
}

func written(r *client.WriteResult) *api.Written {
	return &api.Written{Revision: r.Revision, ExpiresAt: expiresAt(&r.Expiry), Epoch: r.Epoch}
}

func (d *desk) found(r *client.GetResult, records wire.Records) *foundReply {
	d.expect(records)
	return &foundReply{
		Memory: api.OneRecord{Records: records}, Epoch: r.Epoch, OwnerID: r.OwnerID, ErasedAgo: r.OwnerErasedAgo.Seconds(), Era: r.Era,
		LastErase: api.LastErase{Epoch: r.LastErase.Epoch, Ago: r.LastErase.Ago.Seconds()}, EpochLowered: r.EpochLowered,
	}
}

func (d *desk) page(r *client.ListResult, records wire.Records) *pageReply {
	d.expect(records)
	return &pageReply{
		Memories: api.Records{Records: records}, Cursor: cursor(r.Cursor), Epoch: r.Epoch, OwnerID: r.OwnerID, ErasedAgo: r.OwnerErasedAgo.Seconds(), Era: r.Era,
		Layout: r.Layout,
	}
}

func (d *desk) hits(r *client.SearchResult, records wire.Records) *hitsReply {
	d.expect(records)
	return &hitsReply{Memories: api.ScoredRecords{Records: records}, Epoch: r.Epoch, OwnerID: r.OwnerID, ErasedAgo: r.OwnerErasedAgo.Seconds(), Era: r.Era}
}

// unpack takes records that the client has checked.
func unpack(records wire.Records) []memory.Record {
	all := make([]memory.Record, 0, records.Len())
	_ = records.Each(func(r memory.Record) { all = append(all, r) })
	return all
}

func expiresAt(e *client.Expiry) *time.Time {
	if e.UntilErased {
		return nil
	}
	return &e.ExpiresAt
}

func cursor(text string) *string {
	if text == "" {
		return nil
	}
	return &text
}
