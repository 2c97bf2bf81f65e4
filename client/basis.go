package client

import (
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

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
