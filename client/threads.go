package client

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// An Order is that of a list. The zero Order is last written first.
type Order string

// Keys compare by their bytes. Records with the same key go by their namespaces.
const (
	ByKey           Order = "key"
	ByKeyDescending Order = "-key"
)

func (r *ListRequest) keyOrder() (*wire.KeyOrder, *Error) {
	switch {
	case r.Order == ByKey || r.Order == ByKeyDescending:
		return &wire.KeyOrder{Descending: r.Order == ByKeyDescending, Start: r.Start, End: r.End}, nil
	case r.Order != "":
		return nil, memory.Errorf(ErrInvalidRequest, `order must be "key" or "-key"; leave it out for the last written first`)
	case r.Start != "" || r.End != "":
		return nil, memory.Errorf(ErrInvalidRequest, `start and end go with order "key" or "-key"; give that too`)
	}
	return nil, nil
}

// A CheckRequest refuses its batch with ErrNotFound unless a record is live, after the writes
// before it. It changes nothing, but counts as a write, and has a WriteResult.
type CheckRequest struct {
	Namespace  []string
	Key        string
	IfRevision *uint64 // as in PutRequest, in place of that condition
}

func (r CheckRequest) fill(op *wire.Op) (string, *Error) {
	op.Kind, op.Namespace, op.Key, op.IfRevision = wire.CheckKey, memory.NewNamespace(r.Namespace...), r.Key, r.IfRevision
	return "", nil
}

func packOptional(labels []string) *memory.Namespace {
	if labels == nil {
		return nil
	}
	return new(memory.NewNamespace(labels...))
}

func unpackOptional(ns *memory.Namespace) []string {
	if ns == nil {
		return nil
	}
	return ns.Labels()
}
