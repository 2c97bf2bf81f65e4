package wire

import (
	"encoding/binary"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
)

// A Head is what stands before a request's body in its frame. Only the body is logged.
type Head struct {
	// Timeout is how long from this attempt's send its caller still waits, or zero.
	// Only a request that has one is told how it fared at the node's gates.
	Timeout time.Duration
	// Unhurried lets a write wait a moment for others, to share their sync.
	// It needs a Timeout.
	Unhurried bool
	// Patient lets a replica that knows of no leader answer only when it can name one, or after PatientHold.
	// It may be set from memory.PatientAttempts, needs a Timeout, and takes the place of Unhurried.
	Patient bool
}

// PatientHold is the longest that a Patient attempt is held.
const PatientHold = 2 * time.Second

// maxTimeout keeps a deadline from overflowing.
const maxTimeout = 24 * time.Hour

func (h Head) appendHead(buf []byte) []byte {
	if h.Timeout <= 0 {
		return append(buf, byte(DataFrame))
	}
	kind := TimedFrame
	if h.Patient {
		kind = PatientFrame
	} else if h.Unhurried {
		kind = UnhurriedFrame
	}
	milliseconds := (min(h.Timeout, maxTimeout) + time.Millisecond - 1) / time.Millisecond
	return binary.AppendUvarint(append(buf, byte(kind)), uint64(milliseconds))
}

// Open splits a frame that is not empty, and has no key. It gives every frame with a Request as a DataFrame.
func Open(frame []byte) (kind Kind, head Head, body []byte) {
	kind, body = Kind(frame[0]), frame[1:]
	if kind != TimedFrame && kind != UnhurriedFrame && kind != PatientFrame {
		return kind, head, body
	}
	milliseconds, size := binary.Uvarint(body)
	if size <= 0 {
		return DataFrame, head, nil
	}
	timeout := time.Duration(min(milliseconds, uint64(maxTimeout/time.Millisecond))) * time.Millisecond
	return DataFrame, Head{Timeout: timeout, Unhurried: kind == UnhurriedFrame, Patient: kind == PatientFrame}, body[size:]
}

// codeGates codes the end of a Timed response.
func (r *Response) codeGates(c *codec.Coder) {
	if codec.Int(c, &r.Waited); c.Decoding() {
		r.Timed = true
	}
	if r.Err != nil {
		codec.String(c, &r.Err.Scope)
		codec.Int(c, &r.Err.RetryAfter)
	} else if codec.Tail(c, r.HeldBack != 0) {
		codec.Int(c, &r.HeldBack)
		c.Require(r.HeldBack != 0)
	}
}
