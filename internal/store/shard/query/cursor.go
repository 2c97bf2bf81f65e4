package query

import (
	"bytes"
	"slices"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

var errAnotherOwner = memory.Errorf(memory.Conflict, "the cursor is of another owner, whose name a re-key may have given to this one; start again without it")

// scanPage is scan for the reads that have cursors, which it ties to their owner.
func (r *reading) scanPage(op *wire.Op, result *wire.Result) *memory.Error {
	if err := r.scan(op, result); err != nil {
		return err // that a name was retired says more
	}
	own := wire.OwnerTag(r.owner.Place())
	given, _ := wire.SplitCursor(op.Cursor)
	if given != nil && !bytes.Equal(given, own) {
		return errAnotherOwner
	}
	if result.Cursor != nil {
		result.Cursor = slices.Insert(result.Cursor, 0, own...)
	}
	if result.Ranked != nil && result.Report != nil { // it stands in for the given cursor
		result.Report = slices.Insert(result.Report, 0, given...)
	}
	return nil
}
