package httpserver

import (
	"bufio"
	"bytes"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// A client's heads differ only in some values, such as a length, an id or a trace. To parse one takes as
// long as to read a page of memories. So a connection keeps what the parser made of its latest few, and
// a head with the same lines gets a copy with its own values. Any other head goes to the parser.

// These keep what a connection holds to about 8 KiB.
const (
	maxKnownHeads     = 4
	maxKnownHeadBytes = 768
	maxKnownFields    = 14
)

// A knownHead never changes, since handlers share its request's URL and header.
type knownHead struct {
	start   string // the request line
	fields  []knownField
	request *http.Request
}

type knownField struct {
	line   string // with its end
	prefix string // of that, up to the value
	key    string // in the header
}

// interpreted are the fields from which the parser or check derive something, beside the length.
var interpreted = map[string]bool{"Host": true, "Connection": true, "Expect": true, "Pragma": true, "Trailer": true}

// learn returns nil unless a head that the parser has accepted is plain, and has a body of a given length.
func learn(head string, r *http.Request) *knownHead {
	known, seen := &knownHead{request: new(*r)}, map[string]bool{}
	known.request.Body = nil
	for line := range strings.Lines(strings.TrimSuffix(head, "\r\n")) {
		if !strings.HasSuffix(line, "\r\n") {
			return nil
		}
		if known.start == "" {
			known.start = line
			continue
		}
		name, _, spaced := strings.Cut(line, ": ")
		key := http.CanonicalHeaderKey(name)
		if !spaced || !httpguts.ValidHeaderFieldName(name) || seen[key] || len(seen) == maxKnownFields {
			return nil
		}
		seen[key] = true
		known.fields = append(known.fields, knownField{line, line[:len(name)+len(": ")], key})
	}
	if r.ContentLength <= 0 {
		return nil
	}
	return known
}

// match returns what the parser would make of a head, or nil if that is not sure. The request has no body yet.
func (k *knownHead) match(head []byte) *http.Request {
	rest, ok := cutPrefix(head, k.start)
	if !ok {
		return nil
	}
	header, length, shared := k.request.Header, k.request.ContentLength, true
	for i := range k.fields {
		field := &k.fields[i]
		if rest, ok = cutPrefix(rest, field.line); ok {
			continue
		}
		var value string
		if value, rest = field.cutValue(rest); value == "" {
			return nil
		}
		if field.key == "Content-Length" {
			parsed, err := strconv.ParseUint(value, 10, 63)
			if length = int64(parsed); err != nil || length == 0 {
				return nil
			}
			continue
		}
		if shared {
			header, shared = maps.Clone(header), false
		}
		header[field.key] = []string{value}
	}
	if string(rest) != "\r\n" {
		return nil
	}
	r := *k.request
	r.Header, r.ContentLength = header, length
	return &r
}

// cutValue returns "" unless the text begins with this field, and with a value that the parser would only copy.
func (f *knownField) cutValue(text []byte) (value string, rest []byte) {
	text, named := cutPrefix(text, f.prefix)
	raw, rest, ended := bytes.Cut(text, []byte("\r\n"))
	if !named || !ended || interpreted[f.key] {
		return "", nil
	}
	if value = string(raw); !httpguts.ValidHeaderFieldValue(value) || strings.Trim(value, " \t") != value {
		return "", nil
	}
	return value, rest
}

func cutPrefix(text []byte, prefix string) (rest []byte, found bool) {
	if len(text) < len(prefix) || string(text[:len(prefix)]) != prefix {
		return text, false
	}
	return text[len(prefix):], true
}

// A sizedBody is what the parser would make of a body of a given length.
type sizedBody struct {
	in   *bufio.Reader
	left int64
}

func (b *sizedBody) Read(buffer []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	n, err := b.in.Read(buffer[:min(int64(len(buffer)), b.left)])
	if b.left -= int64(n); b.left == 0 {
		return n, io.EOF
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

func (*sizedBody) Close() error { return nil }
