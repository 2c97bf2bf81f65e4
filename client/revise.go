package client

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/session"
	"github.com/lanternway/lethe/internal/wire"
)

// Below store floor 3 a shard knows nothing of KeepSources, nor of a put's other conditions
// than IfRevision and IfEpoch. A put that gets ErrNeedsFloor for them is sent again in the
// terms of version 2, as PutRequest says of each.

// A Basis is a record that a put was made from, and the epoch at which it was read.
type Basis struct {
	Namespace []string
	Key       string
	Epoch     uint64
}

func (b Basis) pack() wire.Basis {
	return wire.Basis{Source: memory.Source{Namespace: memory.NewNamespace(b.Namespace...), Key: b.Key}, Epoch: b.Epoch}
}

func packBases(bases []Basis) (packed []wire.Basis) {
	for _, b := range bases {
		packed = append(packed, b.pack())
	}
	return packed
}

func (r PutRequest) revises() bool {
	return r.KeepSources || r.IfOwnerEpoch != nil || r.IfSourcesEpoch != nil || r.IfOwnerID != nil || len(r.BasedOn) > 0
}

func (c *Client) inOlderTerms(ctx context.Context, owner string, r PutRequest, options []CallOption) (PutRequest, error) {
	var found GetResult
	if r.KeepSources || r.IfSourcesEpoch != nil || r.IfOwnerID != nil {
		var err error
		found, err = c.Get(ctx, GetRequest{Owner: owner, Namespace: r.Namespace, Key: r.Key}, options...)
		if err != nil && !errors.Is(err, ErrForbidden) { // who may not read the record has not changed a copy of it
			return r, err
		}
		if err == nil && r.IfOwnerID != nil && *r.IfOwnerID != found.OwnerID {
			return r, wire.ErrAnotherOwner
		}
	}
	for i := 0; i < len(r.BasedOn) && r.IfOwnerEpoch == nil; i++ {
		r.IfEpoch = earlier(r.IfEpoch, &r.BasedOn[i].Epoch)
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
	r.KeepSources, r.IfOwnerEpoch, r.IfSourcesEpoch, r.IfOwnerID, r.BasedOn = false, nil, nil, nil, nil
	return r, nil
}

// restatable has a write's older terms count as the same request under its idempotency key.
func restatable(options []CallOption) []CallOption {
	first := new(uint64)
	return append(slices.Clip(options), func(r *session.Request) { r.FirstTerms = cmp.Or(r.FirstTerms, first) })
}

// asPut returns the zero request for any other operation.
func asPut(operation Operation) PutRequest {
	if pointer, ok := operation.(*PutRequest); ok && pointer != nil {
		return *pointer
	}
	put, _ := operation.(PutRequest)
	return put
}

// batchInOlderTerms returns nil if that would change nothing.
func (c *Client) batchInOlderTerms(ctx context.Context, owner string, operations []Operation, options []CallOption) (older []Operation, err error) {
	for i, operation := range operations {
		put := asPut(operation)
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
