package memory

import (
	"bytes"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
)

// ForExport is what a copy of a record needs, and other readers do not.
type ForExport struct {
	OwnDeadline Time          // whatever the policies
	Renewal     time.Duration // the lifetime that a renewal gives
	RenewedAt   Time          // zero if it has had no renewal
	ReadAt      Time
}

// Code is the binary form.
func (f *ForExport) Code(c *codec.Coder) {
	codec.Word(c, &f.OwnDeadline)
	codec.Int(c, &f.Renewal)
	codec.Int(c, &f.RenewedAt)
	codec.Word(c, &f.ReadAt)
}

// OnOneLine returns JSON with spaces for its line breaks. Those lie only between
// tokens, so the meaning is the same.
func OnOneLine(json []byte) []byte {
	line := bytes.Clone(json)
	for i, b := range line {
		if b == '\n' || b == '\r' {
			line[i] = ' '
		}
	}
	return line
}
