// Package spare decides how a buffer grows, and whether it is worth keeping for its next use.
package spare

import "slices"

const (
	smallBytes = 256 << 10
	maxBytes   = 4 << 20
)

// Emptied returns the buffer with no length, or nil. A large one is kept only while its uses
// fill a fair part of it. What one burst left behind would otherwise stay live for good, and
// leave a small node's collector no room.
func Emptied(buffer []byte) []byte {
	if cap(buffer) > min(max(8*len(buffer), smallBytes), maxBytes) {
		return nil
	}
	return buffer[:0]
}

// A Keeper is Emptied for a buffer whose large uses come between small ones. To grow it anew for each
// would leave several times their size in garbage.
type Keeper struct{ smallUses int }

const maxSmallUses = 128 // in a row

// Emptied returns the buffer with no length, or nil.
func (k *Keeper) Emptied(buffer []byte) []byte {
	emptied := Emptied(buffer)
	if emptied == nil && cap(buffer) <= maxBytes && k.smallUses < maxSmallUses {
		k.smallUses++
		return buffer[:0]
	}
	k.smallUses = 0
	return emptied
}

// Append doubles a buffer that is full. The built-in adds only a quarter, and so leaves
// five times a burst's size in garbage.
func Append(buffer, data []byte) []byte {
	if len(data) > cap(buffer)-len(buffer) {
		buffer = slices.Grow(buffer, max(len(data), len(buffer)))
	}
	return append(buffer, data...)
}
