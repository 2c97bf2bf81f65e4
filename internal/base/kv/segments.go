package kv

// Segments are a store's numbered files, which grow only at their end. They are for large
// values, which a store of keys would copy again and again. The calls wait for the disk,
// and are safe for concurrent use on different segments. Reads are safe beside appends.
type Segments interface {
	// AppendSegment returns once the data is durable. At offset zero it makes the segment.
	// One that was there when the store was opened takes no more.
	AppendSegment(id uint32, offset uint32, data []byte) error
	ReadSegment(id uint32, offset uint32, into []byte) error
	// NewScrubber is for bytes that nobody will want again soon. It leaves the kernel's cache as it was.
	NewScrubber() Scrubber
	// ExpectRead begins to fetch what ReadSegment will soon be asked for. Many such reads
	// together cost a quarter of what they would one after another. It may meet RemoveSegment.
	ExpectRead(id, offset, size uint32)
	// Condemn fails the whole store as corrupt, for a reader that has found damage in what it read.
	Condemn(cause error)
	// WipeSegment returns once some stretches are zeros for good. Appends, and reads of the rest, may go on beside it.
	WipeSegment(id uint32, stretches []Stretch) error
	// RemoveSegment returns once it is gone for good. No read of it may be under way.
	RemoveSegment(id uint32) error
	// ListSegments returns the size of each.
	ListSegments() (map[uint32]int64, error)
}

// A Scrubber reads segments for one goroutine at a time.
type Scrubber interface {
	// Read only lends the bytes.
	Read(id, offset, size uint32) ([]byte, error)
	// Release gives back all that it has lent.
	Release()
}

// A Stretch is a part of a segment.
type Stretch struct{ Offset, Size uint32 }
