package api

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"math"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lanternway/lethe/internal/base/memory"
)

// A RawLine is one line of a file of put bodies, as it stands there.
type RawLine struct {
	Number int    // from 1, blank lines included
	Text   []byte // nil if it is too long
}

// A Line is a RawLine that has been decoded.
type Line struct {
	Number int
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
		for raw, err := range ReadRawLines(r) {
			if err != nil {
				yield(nil, err)
				return
			}
			line := &Line{Number: raw.Number}
			if line.Put, line.Err = raw.Decode(); !yield(line, nil) {
				return
			}
		}
	}
}

// ReadRawLines is ReadLines for a caller that leaves the decoding to a gateway.
func ReadRawLines(r io.Reader) iter.Seq2[RawLine, error] {
	return func(yield func(RawLine, error) bool) {
		text := bufio.NewReaderSize(UTF8(r), MaxBodyBytes)
		for number, first, ended := 1, true, false; !ended; number++ {
			data, err := text.ReadSlice('\n')
			line, tooLong := RawLine{Number: number}, errors.Is(err, bufio.ErrBufferFull)
			for errors.Is(err, bufio.ErrBufferFull) {
				_, err = text.ReadSlice('\n')
			}
			ended = errors.Is(err, io.EOF)
			switch trimmed := bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\uFEFF"))); {
			case err != nil && !ended:
				yield(line, err)
				return
			case tooLong:
			case len(trimmed) == 0:
				continue
			case first && trimmed[0] == '[':
				yield(line, ErrArray)
				return
			case first && string(trimmed) == "{":
				yield(line, ErrIndented)
				return
			default:
				line.Text = bytes.Clone(trimmed)
			}
			if first = false; !yield(line, nil) {
				return
			}
		}
	}
}

var errLongLine = memory.Errorf(memory.TooLarge, "the line is longer than %d bytes; put each record on a line of its own", MaxBodyBytes)

// Decode returns the put body, or why the line is none.
func (l RawLine) Decode() (put Put, _ *memory.Error) {
	if l.Text == nil {
		return put, errLongLine
	}
	err := decodeLine(l.Text, &put)
	return put, err
}

func decodeLine(data []byte, put *Put) *memory.Error {
	err := DecodeAs("the line", data, put)
	if err != nil && !json.Valid(data) {
		err.Message += "; each line must be one whole JSON object, and end in LF or CRLF"
	}
	return err
}

// ToSend returns the line as one item of a RawImport. It packs the embedding, which spares the gateway most of its work.
func (l RawLine) ToSend() (json.RawMessage, *memory.Error) {
	if err := checkSyntax("the line", l.Text); err != nil {
		return nil, err
	}
	list := gjson.GetBytes(l.Text, "embedding")
	if !list.IsArray() || l.Text[0] != '{' {
		return l.Text, nil
	}
	packed := make([]byte, 0, len(list.Raw)/2)
	for number := range strings.SplitSeq(list.Raw[1:len(list.Raw)-1], ",") {
		f, err := strconv.ParseFloat(strings.TrimSpace(number), 32)
		if err != nil {
			return l.Text, nil // for the gateway to refuse
		}
		packed = binary.LittleEndian.AppendUint32(packed, math.Float32bits(float32(f)))
	}
	text := append(make([]byte, 0, len(l.Text)-len(list.Raw)+2*len(packed)), l.Text[:list.Index]...)
	text = append(base64.StdEncoding.AppendEncode(append(text, '"'), packed), '"')
	return append(text, l.Text[list.Index+len(list.Raw):]...), nil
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
