package barrier

import (
	"math"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Newest is above every revision.
const Newest uint64 = math.MaxUint64

func (o *Owner) key(part layout.RevisionPart, revision uint64) []byte {
	return part.Key(o.place, revision)
}

func (o *Owner) nameKey(name memory.Name) []byte { return layout.Name(o.place, o.Hasher.Name(name)) }

func (o *Owner) namespaceKey(ns memory.Namespace, revision uint64) []byte {
	return layout.Namespace(o.place, o.Hasher.Namespace(o.place, ns), revision)
}
