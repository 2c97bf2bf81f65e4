// Package transport carries frames over TCP: calls that get one reply, many at a
// time on one connection, and one-way sends. A frame arrives at most once.
//
// On the wire a frame follows a header of its length and its call number, which
// the reply repeats. A one-way frame has call number zero.
package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lanternway/lethe/internal/wire"
)

const (
	headerBytes = 4 + 8
	oneWay      = 0

	// A node may have ten thousand connections, nearly all of them quiet. So a read
	// buffer starts small, and grows each time that it ends in the middle of a frame.
	minReadBuffer, maxReadBuffer = 1 << 10, 64 << 10
	// trustedBytes is the most that a header alone makes the reader allocate.
	trustedBytes = 1 << 20
)

func appendFrame(buf []byte, call uint64, frame []byte) []byte {
	buf = binary.BigEndian.AppendUint32(buf, uint32(len(frame)))
	buf = binary.BigEndian.AppendUint64(buf, call)
	return append(buf, frame...)
}

type frameReader struct {
	*bufio.Reader
	source io.Reader
}

func newFrameReader(r io.Reader) *frameReader {
	return &frameReader{bufio.NewReaderSize(r, minReadBuffer), r}
}

func (r *frameReader) header() (call uint64, size int, err error) {
	header, err := r.Peek(headerBytes)
	if err != nil {
		return 0, 0, err
	}
	if call, size, err = parseHeader(header); err == nil {
		_, _ = r.Discard(headerBytes) // Peek has shown that they are there
	}
	return call, size, err
}

func parseHeader(header []byte) (call uint64, size int, err error) {
	size, call = int(binary.BigEndian.Uint32(header)), binary.BigEndian.Uint64(header[4:])
	if size > frameLimit(call) {
		if string(header[:4]) == "HTTP" {
			return 0, 0, errors.New("it speaks HTTP, as a gateway does; give a storage node's address, which `lethe status` shows")
		}
		return 0, 0, fmt.Errorf("a frame claims %d bytes; the other end does not speak Lethe's protocol", size)
	}
	return call, size, nil
}

// body returns the frame that follows a header. It is the caller's to keep. The read
// buffer grows only to a size that mayGrow allows.
func (r *frameReader) body(size int, mayGrow func(bytes int) bool) (frame []byte, err error) {
	// Appending what has arrived spares clearing the memory first.
	arrived, _ := r.Peek(min(size, r.Buffered()))
	frame = append(frame, arrived...)
	_, _ = r.Discard(len(arrived))
	if len(frame) < size && r.Size() < maxReadBuffer && mayGrow(4*r.Size()) {
		r.Reader = bufio.NewReaderSize(r.source, 4*r.Size()) // the old one is empty
	}
	for len(frame) < size {
		have := len(frame)
		more := min(size-have, max(have, trustedBytes))
		frame = slices.Grow(frame, more)[:have+more]
		if _, err := io.ReadFull(r, frame[have:]); err != nil {
			return nil, err
		}
	}
	return frame, nil
}

// frameLimit returns the most bytes of a call's frame. Mail belongs to no call.
func frameLimit(call uint64) int {
	if call == oneWay {
		return wire.MaxMailBytes
	}
	return wire.MaxFrameBytes
}
