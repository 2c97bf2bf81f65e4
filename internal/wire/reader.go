package wire

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A RecordReader decodes Records one by one, into a Record of its caller's.
type RecordReader struct {
	coder codec.Coder
	left  int
}

// Reader returns a reader at the first record.
func (rs *Records) Reader() RecordReader { return RecordReader{codec.Decoder(rs.packed), rs.count} }

// Next overwrites the record with the next, and reports whether there was one.
func (r *RecordReader) Next(record *memory.Record) bool {
	if r.left == 0 {
		return false
	}
	r.left, record.Ancestors, record.ForExport = r.left-1, nil, nil // Code sets the rest
	record.Code(&r.coder)
	return !r.coder.Failed()
}

// Finish reports whether the records were well formed, once Next has returned false.
func (r *RecordReader) Finish() error { return r.coder.Finish() }
