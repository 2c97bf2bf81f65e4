package wire

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A RecordReader decodes Records one by one, into a Record of its caller's.
type RecordReader struct {
	rest   []byte
	left   int
	failed bool
}

// Reader returns a reader at the first record.
func (rs *Records) Reader() RecordReader { return RecordReader{rest: rs.packed, left: rs.count} }

// Next overwrites the record with the next, and reports whether there was one.
func (r *RecordReader) Next(record *memory.Record) bool {
	if r.left == 0 || r.failed {
		return false
	}
	r.left--
	record.Ancestors, record.ForExport, record.ExpiresWith, record.Derived, record.First = nil, nil, nil, false, 0 // decoding sets the rest
	record.ThreadInDoubt = false
	if size := record.DecodePlain(r.rest); size > 0 {
		r.rest = r.rest[size:]
		return true
	}
	coder := codec.Decoder(r.rest)
	record.Code(&coder)
	r.rest, r.failed = coder.Buffer(), coder.Failed()
	return !r.failed
}

// Finish reports whether the records were well formed, once Next has returned false.
func (r *RecordReader) Finish() error {
	if r.failed || len(r.rest) > 0 {
		return codec.ErrMalformed
	}
	return nil
}
