package shard_test

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// partOf is where the keys of one part of a place begin.
func partOf(place memory.Hash, part byte) kv.Key {
	return kv.In(layout.OwnerSpace).Bytes(place[:]).Byte(part)
}
