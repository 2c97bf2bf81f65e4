package api

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"iter"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lanternway/lethe/internal/base/memory"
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

// ErrArray means that a file is one JSON array. Some of its lines might pass for
// put bodies, so none is read.
var ErrArray = errors.New("the file is a JSON array, not JSON Lines; convert it with `jq -c '.[]'`")

// ErrIndented means that a file's records are spread over lines, of which every
// one would be refused.
var ErrIndented = errors.New("the file is indented JSON, not JSON Lines; convert it with `jq -c .`")

// ReadLines streams JSON Lines of put bodies, and skips blank lines. A bad line
// is yielded with its Err, and reading goes on; any other error is yielded last.
func ReadLines(r io.Reader) iter.Seq2[*Line, error] {
	return func(yield func(*Line, error) bool) {
		text := bufio.NewReaderSize(UTF8(r), MaxBodyBytes)
		for number, first, ended := 1, true, false; !ended; number++ {
			data, err := text.ReadSlice('\n')
			line := &Line{Number: number, Size: len(data)}
			for errors.Is(err, bufio.ErrBufferFull) {
				line.Err = memory.Errorf(memory.TooLarge, "the line is longer than %d bytes; put each record on a line of its own", MaxBodyBytes)
				_, err = text.ReadSlice('\n')
			}
			ended = errors.Is(err, io.EOF)
			switch trimmed := bytes.TrimSpace(data); {
			case err != nil && !ended:
				yield(nil, err)
				return
			case line.Err != nil:
			case len(trimmed) == 0:
				continue
			case first && trimmed[0] == '[':
				yield(nil, ErrArray)
				return
			case first && string(trimmed) == "{":
				yield(nil, ErrIndented)
				return
			default:
				line.Err = decodeLine(data, &line.Put)
			}
			if first = false; !yield(line, nil) {
				return
			}
		}
	}
}

func decodeLine(data []byte, put *Put) *memory.Error {
	err := DecodeAs("the line", data, put)
	if err != nil && !json.Valid(data) {
		err.Message += "; each line must be one whole JSON object, and end in LF or CRLF"
	}
	return err
}

// AppendLine appends a put body as one line.
func AppendLine(dst []byte, put *Put) []byte { return AppendLineWith(dst, put, nil, nil) }

// AppendLineWith is AppendLine for a put whose embeddings are at hand as JSON, and not in it.
func AppendLineWith(dst []byte, put *Put, embedding, more json.RawMessage) []byte {
	line := struct {
		Put
		EmbeddingText      json.RawMessage `json:"embedding,omitzero"`
		MoreEmbeddingsText json.RawMessage `json:"more_embeddings,omitzero"`
	}{*put, embedding, more}
	for _, text := range [...]*json.RawMessage{&line.Value, &line.EmbeddingText, &line.MoreEmbeddingsText} {
		if bytes.IndexByte(*text, '\n') >= 0 || bytes.IndexByte(*text, '\r') >= 0 {
			*text = memory.OnOneLine(*text)
		}
	}
	return append(Append(dst, &line), '\n')
}
