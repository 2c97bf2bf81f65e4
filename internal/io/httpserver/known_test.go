package httpserver

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/io/ration"
)

var usualHead = []string{
	"POST /v1/memories/put HTTP/1.1", "Host: a", "Authorization: Bearer k", "idempotency-key: 1", "Connection: keep-alive", "Content-Length: 2", "X-Last: z",
}

// otherLines take the place of one of those, or come between two.
var otherLines = []string{
	"POST /v1/memories/get HTTP/1.1", "POST /v1/memories/put?a=b HTTP/1.1", "POST /v1/memories/put HTTP/1.0", "POST http://b/v1/memories/put HTTP/1.1",
	"Host: b", "Host: a b", "host: a", "Authorization: Bearer other", "Authorization: ", "Authorization:", "Authorization:  padded\t", "Authorization:tight",
	"Authorization: a\x00b", "Authorization: a\rb", "Authorization: a\nb: c", "Authorization: \xff", "Authorization : k", "authorization: k", " folded", "\tx: y",
	"idempotency-key: 2", "idempotency-key: a: b", "Idempotency-Key: 3", "Connection: close", "Connection: x, close", "X-Last: y", "X-Last: y\r", "X-Last",
	"Content-Length: 0", "Content-Length: 5", "Content-Length: 05", "Content-Length: +2", "Content-Length: -1", "Content-Length: 2, 2", "Content-Length: ",
	"Content-Length: 3 ", "Content-Length: 0x3", "Content-Length: 1_0", "Content-Length: 99999999999999999999", "Content-Length: 500", "content-length: 3",
	"Transfer-Encoding: chunked", "Transfer-Encoding: identity", "Expect: 100-continue", "Expect: other", "Pragma: no-cache", "Pragma: other",
	"Cache-Control: a", "Trailer: X", "Trailer: Content-Length",
}

// A feed gives a reader one request, and then the end of the stream until it gets the next.
type feed struct{ strings.Reader }

// readOut describes all that a handler could tell of a request, and where the next would begin.
func readOut(h *headReader, from *feed, text string) (description string, ok bool) {
	from.Reset(text)
	r, err := h.read()
	if err != nil {
		_, _ = io.Copy(io.Discard, h.in)
		return err.Error(), false
	}
	body, err := io.ReadAll(r.Body)
	rest, _ := io.ReadAll(h.in)
	h.endRequest()
	parts := []any{r.Method, *r.URL, r.RequestURI, r.Proto, r.Host, r.Header, r.ContentLength, r.TransferEncoding, r.Close, r.Trailer, fmt.Sprint(err), len(body), len(rest)}
	return fmt.Sprintf("%#v", parts), true
}

func changed(random *rand.Rand, lines []string) []string {
	lines, other := slices.Clone(lines), otherLines[random.IntN(len(otherLines))]
	at := random.IntN(len(lines))
	alike := slices.IndexFunc(lines, func(line string) bool { return len(other) > 3 && strings.HasPrefix(line, other[:4]) })
	switch choice := random.IntN(10); {
	case choice < 7 && alike >= 0:
		lines[alike] = other
	case choice < 9 || len(lines) == 1:
		lines = slices.Insert(lines, at+1, other)
	default:
		lines = slices.Delete(lines, at, at+1)
	}
	return lines
}

func TestAHeadMeansTheSameAfterAnyOthers(t *testing.T) {
	random, room := rand.New(rand.NewPCG(1, 2)), ration.NewRoom(1<<20)
	for range 4000 {
		stream, lines := new(feed), usualHead
		connection := newHeadReader(stream, room, nil)
		for range 12 {
			next := changed(random, lines)
			text := strings.Join(next, "\r\n") + []string{"\r\n\r\n", "\r\n\r\n", "\r\n\r\n", "\n\n"}[random.IntN(4)] + "0\r\n\r\nrest"
			fresh := new(feed)
			want, ok := readOut(newHeadReader(fresh, room, nil), fresh, text)
			if got, _ := readOut(connection, stream, text); got != want {
				t.Fatalf("%q is read as\n%s\nand on a new connection as\n%s", text, got, want)
			}
			if ok && random.IntN(3) == 0 {
				lines = next
			}
		}
	}
}

func TestALaterHeadChangesNoEarlierRequest(t *testing.T) {
	var stream bytes.Buffer
	for i := range 5 {
		fmt.Fprintf(&stream, "POST / HTTP/1.1\r\nHost: a\r\nAuthorization: %d\r\nContent-Length: 1\r\n\r\nx", i)
	}
	connection := newHeadReader(&stream, ration.NewRoom(1<<20), nil)
	var keys [][]string
	for range 5 {
		r, err := connection.read()
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.Copy(io.Discard, r.Body)
		keys = append(keys, r.Header["Authorization"])
	}
	if got := fmt.Sprint(keys); got != "[[0] [1] [2] [3] [4]]" {
		t.Errorf("the requests have the keys %s", got)
	}
}
