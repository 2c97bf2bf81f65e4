package packed

import (
	"hash/crc32"
	"sync"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
)

// Values are appended to segments, and never change there while they live. An owner's root, which is a key,
// leads to them. A value is durable before a commit leads to it, and a segment is removed only
// once no commit that a crash could leave, and no open snapshot, leads into it.

// An extent is where a value lies, followed by its checksum. The zero extent is none.
type extent struct{ segment, offset, size uint32 }

const (
	extentBytes   = 12
	checksumBytes = 4
)

// id is never that of another value.
func (e extent) id() uint64 { return uint64(e.segment)<<32 | uint64(e.offset) }

// Code is the binary form.
func (e *extent) Code(c *codec.Coder) {
	codec.Uint(c, &e.segment)
	codec.Uint(c, &e.offset)
	codec.Uint(c, &e.size)
}

func (e extent) appendTo(b []byte) []byte {
	return little.AppendUint32(little.AppendUint32(little.AppendUint32(b, e.segment), e.offset), e.size)
}

func extentAt(b []byte) extent {
	return extent{little.Uint32(b), little.Uint32(b[4:]), little.Uint32(b[8:])}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum also tells a value from one that lies elsewhere.
func (e extent) checksum(value []byte) uint32 {
	return crc32.Update(e.segment*0x9e3779b1^e.offset, castagnoli, value)
}

// read returns a value, and whether it is whole.
func (e extent) read(segments kv.Segments) (value []byte, whole bool, err error) {
	stored := make([]byte, e.size)
	return e.unwrap(stored, segments.ReadSegment(e.segment, e.offset, stored))
}

func (e extent) unwrap(stored []byte, err error) (value []byte, whole bool, _ error) {
	return stored[:e.size-checksumBytes], err == nil && e.isWhole(stored), err
}

func (e extent) isWhole(stored []byte) bool {
	size := len(stored) - checksumBytes
	return e.checksum(stored[:size]) == little.Uint32(stored[size:])
}

// A stream is values that tend to be replaced at about the same time. Each has its own
// segments, so that most of those die whole, or not at all.
type stream int

const (
	recents stream = iota
	newLinks
	olderLinks // which have been joined or moved
	heads
	passingPages // of rows that lapse, and parts of indexes
	lastingPages
	valuePages
	embeddingPages
	streams
)

// An appender writes segments. The Store's belongs to the Job under way, and each Arrival has its own.
type appender struct {
	sizes  map[uint32]int64 // of the segments that are not retired
	newID  func() uint32
	limit  int64 // of one segment
	ends   [streams]streamEnd
	adding [streams]sync.Mutex
}

type streamEnd struct {
	segment uint32 // or zero
	waiting []byte
}

// segmentLimit gives a large store larger segments, so that it can keep them all open.
func (s *Store) segmentLimit(liveBytes int64) int64 {
	return min(max(int64(s.sizes.segment), liveBytes/512), 1<<30)
}

// add appends what encode appends to its argument. Calls of it may run side by side.
func (a *appender) add(s stream, encode func([]byte) []byte) extent {
	a.adding[s].Lock()
	defer a.adding[s].Unlock()
	end := &a.ends[s]
	if end.segment == 0 || len(end.waiting) == 0 && a.sizes[end.segment] >= a.limit {
		end.segment = a.newID()
	}
	start := len(end.waiting)
	end.waiting = encode(end.waiting)
	e := extent{end.segment, uint32(a.sizes[end.segment]) + uint32(start), uint32(len(end.waiting) - start + checksumBytes)}
	end.waiting = little.AppendUint32(end.waiting, e.checksum(end.waiting[start:]))
	return e
}

// added returns a value of the Job under way, once that has flushed.
func (a *appender) added(e extent) []byte {
	for _, end := range a.ends {
		if end.segment == e.segment {
			return end.waiting[len(end.waiting)-int(a.sizes[e.segment]-int64(e.offset)):][:e.size-checksumBytes]
		}
	}
	return nil
}

func (a *appender) flush(segments kv.Segments) error {
	for _, end := range a.ends {
		if err := a.write(segments, end); err != nil {
			return err
		}
	}
	return nil
}

func (a *appender) write(segments kv.Segments, end streamEnd) error {
	if len(end.waiting) == 0 {
		return nil
	}
	err := segments.AppendSegment(end.segment, uint32(a.sizes[end.segment]), end.waiting)
	if err == nil {
		a.sizes[end.segment] += int64(len(end.waiting))
	}
	return err
}

// reset begins a Job.
func (a *appender) reset(maxSpareBytes int) {
	for i := range a.ends {
		if end := &a.ends[i]; cap(end.waiting) > maxSpareBytes {
			end.waiting = nil
		} else {
			end.waiting = end.waiting[:0]
		}
	}
}

// seal has no more go into a segment.
func (a *appender) seal(segment uint32) {
	for i := range a.ends {
		if a.ends[i].segment == segment {
			a.ends[i].segment = 0
		}
	}
}
