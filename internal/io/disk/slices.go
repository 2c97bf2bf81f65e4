package disk

import (
	"bytes"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// A compaction frees nothing until it has written all its output, and one of level 0 can span the
// whole store. So while the disk is short of room, tables end at fixed places. Each compaction
// then keeps to one slice, and fits in the reserve if the disk fills after all.
const (
	ownerSlices     = 16
	largeTableBytes = 4 << 20
)

var sliceStarts = func() (keys [][]byte) {
	for i := range uint32(ownerSlices) {
		keys = append(keys, layout.Owners(wire.Range{First: i * (math.MaxUint32/ownerSlices + 1), Last: math.MaxUint32}).Start)
	}
	return keys
}()

// spanPolicy tells Pebble where the table that begins at a key must end, if anywhere.
func (s *Store) spanPolicy(start []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	if s.Free() >= 2*uint64(s.largestOfLevel0()) {
		return keepValuesInline, nil, nil
	}
	large, err := s.startsOfLargeTables()
	for _, key := range append(large, sliceStarts...) {
		if bytes.Compare(start, key) < 0 && (end == nil || bytes.Compare(key, end) < 0) {
			end = key
		}
	}
	return keepValuesInline, end, err
}

// startsOfLargeTables divides a slice that has much of the data, as one owner's can.
func (s *Store) startsOfLargeTables() (keys [][]byte, err error) {
	if !s.opened.Load() {
		return nil, nil
	}
	levels, err := s.db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.Size >= largeTableBytes {
			keys = append(keys, table.Smallest.UserKey)
		}
	}
	return keys, err
}
