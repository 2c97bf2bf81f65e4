package barrier

import (
	"math"

	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// Newest is above every revision.
const Newest uint64 = math.MaxUint64

func (o *Owner) key(part layout.RevisionPart, revision uint64) []byte {
	return part.Key(o.place, revision)
}
