package floor

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

// Everywhere reports whether the shards that have got somewhere cover the hash
// space. It goes by the ranges that they reported and not by their number, so
// it stays true to its name when shards split.
func Everywhere(shards []wire.ShardReport, there func(*wire.ShardReport) bool) bool {
	var ranges []wire.Range
	for i := range shards {
		if there(&shards[i]) {
			ranges = append(ranges, shards[i].Range)
		}
	}
	return Cover(ranges) == nil
}

// Cover names the first part of the hash space that is in none of the ranges.
// It sorts them.
func Cover(ranges []wire.Range) error {
	slices.SortFunc(ranges, func(a, b wire.Range) int { return cmp.Compare(a.First, b.First) })
	next, gapEnd := uint64(0), uint32(math.MaxUint32)
	for _, r := range ranges {
		if uint64(r.First) > next {
			gapEnd = r.First - 1
			break
		}
		next = max(next, uint64(r.Last)+1)
	}
	if next > math.MaxUint32 {
		return nil
	}
	return fmt.Errorf("no shard accounts for the hashes from %08x to %08x", next, gapEnd)
}
