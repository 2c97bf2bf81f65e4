package check

import (
	"github.com/cespare/xxhash/v2"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// OpOf returns the recorded form of an operation.
func OpOf(op *wire.Op) Op {
	recorded := Op{
		Kind: op.Kind, Namespace: op.Namespace, Key: op.Key,
		Value: string(op.Value), TTL: op.Lifetime.TTL, Deadline: Time(op.Lifetime.Deadline),
		Embedding: op.Embedding, Unindexed: op.Unindexed, IfRevision: op.IfRevision, IfEpoch: op.IfEpoch,
		Filter: string(op.Filter), Limit: op.Limit, Sources: op.Sources, Renew: op.Renew, Cursor: op.Cursor, Order: (*KeyOrder)(op.Order),
		KeepSources: op.KeepSources, IfOwnerEpoch: op.IfOwnerEpoch, IfSourcesEpoch: op.IfSourcesEpoch, ErasedWithin: op.ErasedWithin,
		Query: op.Query, Ranking: op.Ranking,
	}
	if op.Kind == wire.ListNamespaces {
		recorded.Namespace = op.Prefix
	}
	return recorded
}

// RowOf returns the recorded form of a returned record.
func RowOf(name memory.Name, value []byte, revision uint64, expiresAt memory.Time) Row {
	return Row{hashName(name), xxhash.Sum64(value), revision, Time(expiresAt)}
}

// ResultsOf returns the recorded form of a response that is no refusal.
func ResultsOf(ops []wire.Op, resp *wire.Response) ([]Result, error) {
	results := make([]Result, len(resp.Results))
	for i := range min(len(ops), len(results)) {
		from, to := &resp.Results[i], &results[i]
		if from.Err != nil {
			to.Err = from.Err.Code
			continue
		}
		if ops[i].Kind.Writes() {
			*to = Result{Epoch: from.Epoch, Revision: from.Revision, ExpiresAt: Time(from.ExpiresAt)}
			continue
		}
		to.Epoch, to.Cursor = resp.Epoch, append([]byte(nil), from.Cursor...)
		err := from.Records.Each(func(r memory.Record) {
			if ops[i].Kind == wire.ListNamespaces {
				to.Namespaces = append(to.Namespaces, r.Namespace.Clone())
			} else {
				to.Rows = append(to.Rows, RowOf(r.Name, r.Value, r.Revision, r.ExpiresAt))
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return results, nil
}

func hashName(name memory.Name) uint64 {
	const separator = 0xff // in no UTF-8
	text := append(append(make([]byte, 0, 128), name.Owner...), separator)
	for label := range name.Namespace.All() {
		text = append(append(text, label...), separator)
	}
	return xxhash.Sum64(append(text, name.Key...))
}
