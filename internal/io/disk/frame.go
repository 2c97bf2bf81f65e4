package disk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// A frame is the commits of one sync, after their length and a checksum. A crash
// keeps or loses it whole. It can tear only the last, in any order of its sectors,
// since none is begun before the one before is durable.
const frameHeader = 8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum also covers where the data lies, so that it is valid nowhere else.
func checksum(data []byte, at position) uint32 { return crc32.Update(uint32(at), castagnoli, data) }

func seal(frame []byte, at position) {
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHeader))
	binary.BigEndian.PutUint32(frame[4:], checksum(frame[frameHeader:], at))
}

// A frameReader reads one file of the commit log from its start.
type frameReader struct {
	from    *bufio.Reader
	at, end position
	data    []byte
}

var errBadFrame = errors.New("a frame is cut short or fails its checksum")

func (r *frameReader) next() error {
	var header [frameHeader]byte
	if r.end-r.at <= frameHeader {
		return errBadFrame
	}
	if _, err := io.ReadFull(r.from, header[:]); err != nil {
		return err
	}
	start, length := r.at, int(binary.BigEndian.Uint32(header[:]))
	if r.at += frameHeader + position(length); length == 0 || r.at > r.end {
		return errBadFrame
	}
	r.data = slices.Grow(r.data[:0], length)[:length]
	if _, err := io.ReadFull(r.from, r.data); err != nil {
		return err
	}
	if checksum(r.data, start) != binary.BigEndian.Uint32(header[4:]) {
		return errBadFrame
	}
	return nil
}

// unknown is where the last file ends, after a crash.
const unknown = ^position(0)

// replay visits the file's frames up to where it should end, and returns that
// position. If it is unknown, the last frame may be torn.
func (f logFile) replay(end position, visit func(ws *writes, at position)) (position, error) {
	info, err := f.reader.Stat()
	if err != nil {
		return 0, err
	}
	r := frameReader{
		from: bufio.NewReaderSize(io.NewSectionReader(f.reader, 0, info.Size()), 64<<10),
		at:   f.start, end: min(end, f.start+position(info.Size())),
	}
	var ws writes
	for r.at < end {
		at := r.at
		err := r.next()
		if errors.Is(err, errBadFrame) && end == unknown {
			if err = f.checkTorn(at, r.end); err == nil {
				return at, nil
			}
		}
		if err == nil {
			err = ws.parse(r.data)
		}
		if err != nil {
			return 0, fmt.Errorf(logName+" at byte %d: %w", f.start, at-f.start, err)
		}
		visit(&ws, at+frameHeader)
	}
	return end, nil
}

var errNotLast = errors.New("a frame is damaged, and later ones are sound")

// checkTorn fails unless a bad frame is the file's last. Damage may have taken its length,
// and many frames with it, so a later one is looked for at every byte.
func (f logFile) checkTorn(bad, end position) error {
	rest := make([]byte, end-bad)
	if n, err := f.reader.ReadAt(rest, int64(bad-f.start)); n < len(rest) {
		return err
	}
	var ws writes
	for at := bad; len(rest) > frameHeader; at, rest = at+1, rest[1:] {
		length, data := int(binary.BigEndian.Uint32(rest)), rest[frameHeader:]
		// Stray bytes seldom parse for long, whereas a checksum would read them all.
		if 0 < length && length <= len(data) && ws.parse(data[:length]) == nil && checksum(data[:length], at) == binary.BigEndian.Uint32(rest[4:]) {
			return errNotLast
		}
	}
	return nil
}
