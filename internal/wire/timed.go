package wire

import (
	"encoding/binary"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
)

// From store floor 5 a request may say how long its caller still waits. That stands before the
// body, which may be logged. Only such a request is told how it fared at the node's gates.

// maxTimeout keeps a deadline from overflowing.
const maxTimeout = 24 * time.Hour

// appendHead appends what comes before the request's body.
func (r *Request) appendHead(buf []byte) []byte {
	if r.Timeout <= 0 {
		return append(buf, byte(DataFrame))
	}
	milliseconds := (min(r.Timeout, maxTimeout) + time.Millisecond - 1) / time.Millisecond
	return binary.AppendUvarint(append(buf, byte(TimedFrame)), uint64(milliseconds))
}

// Open splits a frame that is not empty, and has no key. It gives a TimedFrame as a DataFrame with a timeout.
func Open(frame []byte) (kind Kind, timeout time.Duration, body []byte) {
	if kind, body = Kind(frame[0]), frame[1:]; kind != TimedFrame {
		return kind, 0, body
	}
	milliseconds, size := binary.Uvarint(body)
	if size <= 0 {
		return DataFrame, 0, nil
	}
	return DataFrame, time.Duration(min(milliseconds, uint64(maxTimeout/time.Millisecond))) * time.Millisecond, body[size:]
}

// codeGates codes the end of a Timed response.
func (r *Response) codeGates(c *codec.Coder) {
	if codec.Int(c, &r.Waited); c.Decoding() {
		r.Timed = true
	}
	if r.Err != nil {
		codec.String(c, &r.Err.Scope)
		codec.Int(c, &r.Err.RetryAfter)
	}
}
