package disk

import (
	"bytes"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// A compaction frees nothing until it has written all its output, and one of level 0 can span the
// whole store. So while the disk is short of room, tables end at fixed places. Each compaction
// then keeps to one slice, and fits in the reserve if the disk fills after all.
const ownerSlices = 16

var sliceStarts = func() (keys [][]byte) {
	for i := range uint32(ownerSlices) {
		keys = append(keys, layout.Owners(wire.Range{First: i * (math.MaxUint32/ownerSlices + 1), Last: math.MaxUint32}).Start)
	}
	return keys
}()

// spanPolicy tells Pebble where the table that begins at a key must end, if anywhere.
func (s *Store) spanPolicy(start []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	if s.Free() < 2*uint64(s.largestOfLevel0()) {
		for _, key := range sliceStarts {
			if bytes.Compare(start, key) < 0 {
				return keepValuesInline, key, nil
			}
		}
	}
	return keepValuesInline, nil, nil
}
