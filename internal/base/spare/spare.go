// Package spare decides whether a buffer is worth keeping for its next use.
package spare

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
