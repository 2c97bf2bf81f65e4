package client

import (
	"context"
	"errors"
	"slices"
)

// Below store floor 3 a shard knows nothing of KeepSources, IfOwnerEpoch and
// IfSourcesEpoch. A put that gets ErrNeedsFloor for them is sent again in the terms
// of version 2, which refuse all that they would, and some more.

func (r *PutRequest) revises() bool {
	return r.KeepSources || r.IfOwnerEpoch != nil || r.IfSourcesEpoch != nil
}

func (c *Client) inOlderTerms(ctx context.Context, owner string, r PutRequest, options []CallOption) (PutRequest, error) {
	var found GetResult
	if r.KeepSources || r.IfSourcesEpoch != nil {
		var err error
		found, err = c.Get(ctx, GetRequest{Owner: owner, Namespace: r.Namespace, Key: r.Key}, options...)
		if err != nil && !errors.Is(err, ErrForbidden) { // who may not read the record has not changed a copy of it
			return r, err
		}
	}
	switch r.IfEpoch = earlier(r.IfEpoch, r.IfOwnerEpoch); {
	case found.Memory == nil:
		r.IfEpoch = earlier(r.IfEpoch, r.IfSourcesEpoch)
	case len(found.Memory.Ancestors) == 0:
	case r.KeepSources:
		r.DerivedFrom = append(slices.Clip(r.DerivedFrom), Source{Namespace: r.Namespace, Key: r.Key})
	case r.IfSourcesEpoch != nil:
		r.IfEpoch = earlier(r.IfEpoch, &found.Epoch)
	}
	r.KeepSources, r.IfOwnerEpoch, r.IfSourcesEpoch = false, nil, nil
	return r, nil
}

// batchInOlderTerms returns nil if that would change nothing.
func (c *Client) batchInOlderTerms(ctx context.Context, owner string, operations []Operation, options []CallOption) (older []Operation, err error) {
	for i, operation := range operations {
		put, _ := operation.(PutRequest)
		if pointer, ok := operation.(*PutRequest); ok {
			put = *pointer
		}
		if !put.revises() {
			continue
		}
		if older == nil {
			older = slices.Clone(operations)
		}
		if older[i], err = c.inOlderTerms(ctx, owner, put, options); err != nil {
			return nil, err
		}
	}
	return older, nil
}

func earlier(a, b *uint64) *uint64 {
	if a == nil || b != nil && *b < *a {
		return b
	}
	return a
}
