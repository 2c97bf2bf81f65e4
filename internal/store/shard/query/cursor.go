package query

import (
	"bytes"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// From store floor 6 a page's cursor begins with ownerMark and its owner's place, since a
// re-key can give the name to another. Below that floor, the next node might not know the form.

// No other cursor begins with ownerMark: no revision and no length is that large.
const ownerMark = "\xff\xff\xff\xff\xff\xff\xff\xff"

const ownerTagBytes = len(ownerMark) + len(memory.Hash{})

var errAnotherOwner = memory.Errorf(memory.Conflict, "the cursor is of another owner, whose name a re-key may have given to this one; start again without it")

// splitCursor returns no tag if the cursor names no owner.
func splitCursor(cursor []byte) (tag, rest []byte) {
	if len(cursor) <= ownerTagBytes || string(cursor[:len(ownerMark)]) != ownerMark {
		return nil, cursor
	}
	return cursor[:ownerTagBytes], cursor[ownerTagBytes:]
}

// scanPage is scan for the reads that have cursors, which it ties to their owner.
func (r *reading) scanPage(op *wire.Op, result *wire.Result) *memory.Error {
	if err := r.scan(op, result); err != nil {
		return err // that a name was retired says more
	}
	place := r.owner.Place()
	own := append(append(make([]byte, 0, ownerTagBytes), ownerMark...), place[:]...)
	given, _ := splitCursor(op.Cursor)
	if given != nil && !bytes.Equal(given, own) {
		return errAnotherOwner
	}
	if result.Cursor != nil && r.rules.StoreFence() >= memory.WholeVersion {
		result.Cursor = slices.Insert(result.Cursor, 0, own...)
	}
	if result.Ranked != nil && result.Report != nil { // it stands in for the given cursor
		result.Report = slices.Insert(result.Report, 0, given...)
	}
	return nil
}
