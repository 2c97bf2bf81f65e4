package barrier

import (
	"encoding/binary"
	"iter"

	"github.com/lanternway/lethe/internal/base/memory"
)

// Holders is Owners for a shard whose rows are all packed, less most of those that have none.
func (v *View) Holders(from memory.Hash) iter.Seq[*Owner] {
	if from.Point() < v.Range.First {
		from = memory.Hash{}
		binary.BigEndian.PutUint32(from[:], v.Range.First)
	}
	return func(yield func(*Owner) bool) {
		v.reader.Holders(from, v.Range.Last, v.Now, func(place memory.Hash) bool { return yield(v.Owner(place)) })
	}
}
