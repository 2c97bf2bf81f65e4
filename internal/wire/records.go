package wire

import (
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Records is a list of records in binary form. A node appends to it straight
// from its rows, and a client decodes straight into its own types.
type Records struct {
	count  int
	packed []byte
}

// Add appends a copy of the record.
func (rs *Records) Add(record *memory.Record) {
	c := codec.Encoder(rs.buffer())
	record.Code(&c)
	rs.count, rs.packed = rs.count+1, c.Buffer()
}

// AddEncoded is Add for a record that is in its binary form already.
func (rs *Records) AddEncoded(record []byte) {
	rs.count, rs.packed = rs.count+1, append(rs.buffer(), record...)
}

func (rs *Records) buffer() []byte {
	if rs.packed == nil {
		return buffers.Get().(*buffer)[:0]
	}
	return rs.packed
}

// Len returns the number of records.
func (rs *Records) Len() int { return rs.count }

// Size returns the number of bytes.
func (rs *Records) Size() int { return len(rs.packed) }

// Each calls visit for each record in order.
func (rs *Records) Each(visit func(memory.Record)) error {
	var record memory.Record
	reader := rs.Reader()
	for reader.Next(&record) {
		visit(record)
	}
	return reader.Finish()
}
