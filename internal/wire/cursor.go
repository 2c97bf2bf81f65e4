package wire

import "github.com/lanternway/lethe/internal/base/memory"

// A page's cursor begins with ownerMark and its owner's place, since a re-key can give the name to another.

// No other cursor begins with ownerMark: no revision and no length is that large.
const ownerMark = "\xff\xff\xff\xff\xff\xff\xff\xff"

// OwnerTagBytes is the length of an OwnerTag.
const OwnerTagBytes = len(ownerMark) + len(memory.Hash{})

// OwnerTag returns what the cursors of an owner begin with.
func OwnerTag(place memory.Hash) []byte {
	return append(append(make([]byte, 0, OwnerTagBytes), ownerMark...), place[:]...)
}

// SplitCursor returns no tag if the cursor names no owner.
func SplitCursor(cursor []byte) (tag, rest []byte) {
	if len(cursor) <= OwnerTagBytes || string(cursor[:len(ownerMark)]) != ownerMark {
		return nil, cursor
	}
	return cursor[:OwnerTagBytes], cursor[OwnerTagBytes:]
}
