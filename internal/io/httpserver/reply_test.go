package httpserver

import (
	"io"
	"net/http"
	"testing"
)

func TestAHeadHasOneOrderWithItsLengthLast(t *testing.T) {
	_, address := start(t, func(w http.ResponseWriter, _ *http.Request) {
		for _, name := range []string{"Z", "Content-Length", "Date", "A"} {
			w.Header().Set(name, "0")
		}
	})
	const want = "HTTP/1.1 200 OK\r\nA: 0\r\nDate: 0\r\nZ: 0\r\nContent-Length: 0\r\n\r\n"
	l := dial(t, address)
	for range 20 {
		got := make([]byte, len(want))
		_, err := io.ReadFull(l.send("GET / HTTP/1.1\r\nHost: a\r\n\r\n").replies, got)
		if err != nil || string(got) != want {
			t.Fatalf("got %q, %v", got, err)
		}
	}
}
