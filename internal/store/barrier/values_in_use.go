package barrier

import (
	"fmt"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
)

// ValuesInUse is a packed.ValuesInUse. It counts dead rows too, so it needs no shard's rules.
func ValuesInUse(r packed.Reader, place memory.Hash) (map[uint64]bool, error) {
	used, whole := map[uint64]bool{}, true
	note := func(row *Row, decoded bool) {
		whole = whole && decoded
		if row.flags&valueApart != 0 {
			used[row.contentRevision()] = true
		}
	}
	r.Rows(packed.Query{Place: place, From: Newest}, func(stored packed.Row) bool {
		var row Row
		note(&row, row.unpack(stored))
		return true
	})
	for key, stored := range r.Scan(kv.Span{Start: layout.RowPart.Key(place, Newest), End: layout.RowPart.Key(place, 0)}) {
		row, c := Row{revision: layout.RevisionIn(key)}, codec.Decoder(stored)
		row.code(&c)
		note(&row, c.Finish() == nil)
	}
	if !whole {
		return nil, fmt.Errorf("%w: a row of place %s cannot be decoded", kv.ErrCorrupt, place)
	}
	return used, nil
}
