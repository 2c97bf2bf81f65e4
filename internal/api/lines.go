package api

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lanternway/lethe/internal/memory"
)

// A Line is one line of a file of put bodies.
type Line struct {
	Number int // from 1, blank lines included
	Size   int // in bytes
	Put    Put
	Err    *memory.Error // why the line is not a put body
}

// UTF8 reads a text file, which is UTF-16 if its byte order mark says so. Broken
// UTF-8 is passed on unmended, for Decode to refuse.
func UTF8(r io.Reader) io.Reader { return transform.NewReader(r, unicode.BOMOverride(transform.Nop)) }

// ReadLines streams JSON Lines of put bodies, and skips blank lines. A bad line
// is yielded with its Err, and reading goes on; an error from r is yielded last.
func ReadLines(r io.Reader) iter.Seq2[*Line, error] {
	return func(yield func(*Line, error) bool) {
		text := bufio.NewReaderSize(UTF8(r), MaxBodyBytes)
		for number := 1; ; number++ {
			data, err := text.ReadSlice('\n')
			line := &Line{Number: number, Size: len(data)}
			for errors.Is(err, bufio.ErrBufferFull) {
				line.Err = memory.Errorf(memory.TooLarge, "the line is longer than %d bytes; put each record on a line of its own", MaxBodyBytes)
				_, err = text.ReadSlice('\n')
			}
			if err != nil && !errors.Is(err, io.EOF) {
				yield(nil, err)
				return
			}
			blank := line.Err == nil && len(bytes.TrimSpace(data)) == 0
			if !blank && line.Err == nil {
				line.Err = DecodeAs("the line", data, &line.Put)
			}
			if !blank && !yield(line, nil) || err != nil {
				return
			}
		}
	}
}

// AppendLine appends a put body as one line. Line breaks in its value become
// spaces; JSON allows them only between tokens, so the meaning is the same.
func AppendLine(dst []byte, put *Put) []byte {
	start := len(dst)
	dst = Append(dst, put)
	for i, b := range dst[start:] {
		if b == '\n' || b == '\r' {
			dst[start+i] = ' '
		}
	}
	return append(dst, '\n')
}
