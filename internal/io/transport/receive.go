package transport

import (
	"errors"
	"os"
	"slices"
	"sync"
	"time"
)

// A replyBuffer is borrowed for one read, so that a quiet connection holds none.
type replyBuffer [128 << 10]byte

var replyBuffers = sync.Pool{New: func() any { return new(replyBuffer) }}

// readAll reads until no call is pending.
func (c *conn) readAll() error {
	for !c.stopReading() {
		if err := c.read(nil); err != nil {
			return err
		}
	}
	return nil
}

// stopReading gives up the role, unless a call is pending.
func (c *conn) stopReading() (stopped bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.reading = len(c.pending) > 0 || c.mailed; !c.reading && c.failure != nil {
		c.end(c.failure)
	}
	return !c.reading
}

// read waits for bytes or an interruption, and delivers the replies that are then
// whole. In between it calls returned, unless that is nil.
func (c *conn) read(returned func()) error {
	buf := replyBuffers.Get().(*replyBuffer)
	defer replyBuffers.Put(buf)
	n, err := c.stream.Read(buf[:])
	if returned != nil {
		returned()
	}
	if err := c.replies.parse(buf[:n], c.deliver); err != nil {
		return err
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return c.stream.SetReadDeadline(time.Time{})
	}
	return err
}

// interrupt has a read return. If it comes late, a later reader just reads again.
func (c *conn) interrupt() { _ = c.stream.SetReadDeadline(time.Unix(0, 1)) }

func (c *conn) deliver(call uint64, reply []byte) {
	c.mu.Lock()
	done := c.pending[call]
	delete(c.pending, call)
	delete(c.bounds, call)
	c.mu.Unlock()
	if done != nil {
		done(reply, nil)
	}
}

// A replyParser cuts a stream into frames. It keeps its place between any two bytes,
// since the reader may change there.
type replyParser struct {
	header  [headerBytes]byte
	filled  int // of the header
	call    uint64
	missing int // of the frame
	frame   []byte

	// Unwanted, if set, is asked about each frame that does not arrive whole. Such a frame is delivered empty.
	unwanted func(call uint64, size int) bool
	skips    bool
}

// parse takes the stream's next bytes. The frames are deliver's to keep.
func (p *replyParser) parse(data []byte, deliver func(call uint64, frame []byte)) (err error) {
	for len(data) > 0 {
		if p.filled < headerBytes {
			n := copy(p.header[p.filled:], data)
			if data, p.filled = data[n:], p.filled+n; p.filled < headerBytes {
				break
			}
			if p.call, p.missing, err = parseHeader(p.header[:]); err != nil {
				return err
			}
			p.skips = p.missing > len(data) && p.unwanted != nil && p.unwanted(p.call, p.missing)
		}
		n := min(p.missing, len(data))
		if !p.skips {
			// A frame that arrives whole is left to append, which does not clear the memory first.
			if n < p.missing && cap(p.frame)-len(p.frame) < n {
				p.frame = slices.Grow(p.frame, min(p.missing, max(len(p.frame), trustedBytes)))
			}
			p.frame = append(p.frame, data[:n]...)
		}
		if data, p.missing = data[n:], p.missing-n; p.missing == 0 {
			deliver(p.call, p.frame)
			p.filled, p.frame = 0, nil
		}
	}
	return nil
}
