package query

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/wire"
)

// listOwners lists owners by place. A slow page ends early, with a cursor.
// Those who lack the prefix count towards the limit, which so bounds the page's work.
func (r *reading) listOwners(op *wire.Op, result *wire.Result) *memory.Error {
	if err := CheckCursor(op); err != nil {
		return err
	}
	crossings := r.view.Names.Crossings(op.Key)
	if err := checkCrossings(op, crossings); err != nil {
		return err
	}
	var from memory.Hash
	copy(from[:], op.Cursor)
	skip, left, started := op.Offset, op.Limit, false
	hasPrefix := func(n memory.Name) bool { return strings.HasPrefix(n.Owner, op.Key) }
	owners := r.view.Holders
	if !r.rules.Strict() || r.converting {
		owners = r.view.Owners
	}
	for o := range owners(from) {
		if left == 0 || started && skip == 0 && r.slow != nil && r.slow() {
			result.Cursor = ownersCursor(op, o.Place(), crossings)
			return nil
		}
		started = true
		for row := range o.Rows(barrier.Anywhere, barrier.Newest) {
			live, fate := o.Judge(row)
			if fate != barrier.Alive {
				continue
			}
			if skip > 0 {
				skip--
				break
			}
			left--
			if name, ok := r.shownAs(live.Name(), hasPrefix); ok {
				r.append(result, &memory.Record{Name: memory.Name{Owner: name.Owner}})
			}
			break
		}
	}
	// Only the shard knows where it ends: the caller's map may not show a split yet.
	if last := r.rules.Range.Last; last < wire.Everywhere.Last {
		var next memory.Hash
		binary.BigEndian.PutUint32(next[:], last+1)
		result.Cursor = ownersCursor(op, next, crossings)
	}
	return nil
}

// A re-key can rename owners into or out of a prefix, and reaches each shard at its own time. Pages from before and
// after that would add up to a part of those owners. So a walk by prefix has the number of such crossings in its
// cursor, behind the place, and all its pages must agree on that.

const placeBytes, crossingsBytes = len(memory.Hash{}), 4

func ownersCursorBytes(op *wire.Op) int {
	if op.Key == "" {
		return placeBytes
	}
	return placeBytes + crossingsBytes
}

func ownersCursor(op *wire.Op, next memory.Hash, crossings []string) []byte {
	return binary.BigEndian.AppendUint32(next[:], uint32(len(crossings)))[:ownersCursorBytes(op)]
}

func checkCrossings(op *wire.Op, crossings []string) *memory.Error {
	if len(op.Cursor) <= placeBytes {
		return nil
	}
	before := int64(binary.BigEndian.Uint32(op.Cursor[placeBytes:]))
	if before == int64(len(crossings)) {
		return nil
	}
	cause := "a migration" // which has yet to reach this shard
	if before < int64(len(crossings)) {
		cause = fmt.Sprintf("migration %q", crossings[before])
	}
	return memory.Errorf(memory.Conflict, "%s may have renamed owners into or out of this prefix between two pages; start again without the cursor", cause)
}
