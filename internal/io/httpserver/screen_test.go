package httpserver

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/host"
)

func post(path, fields, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\n%sContent-Length: %d\r\n\r\n%s", path, fields, len(body), body)
}

// A screen that took part of one request for another would let a client slip its own head before a stranger's body, behind a proxy.
func TestAScreenSeesOnlyWhatTheServerTakesForOneRequest(t *testing.T) {
	inner := post("/inner", "", "x")
	forms := []string{
		post("/a", "", "{}"), post("/a", "", "{}"), post("/b", "Connection: keep-alive\r\n", ""), "GET / HTTP/1.1\r\nHost: h\r\n\r\n",
		post("/outer", "", inner), post("/twice", "content-length: 2\r\n", "{}"), "GET / HTTP/1.1\r\nX: " + inner,
		fmt.Sprintf("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(inner), inner),
		fmt.Sprintf("POST / HTTP/1.1\r\nX: y\nContent-Length: %d\r\n\r\n%s", len(inner), inner),
		"POST / HTTP/1.1\r\nX: y\r\n Content-Length: 5\r\n\r\n",
	}
	screened := 0
	for seed := range uint64(3000) {
		random, stream := rand.New(rand.NewPCG(seed, 0)), ""
		for range 4 {
			stream += forms[random.IntN(len(forms))]
		}
		requests := map[[2]int]string{} // by where they begin and end
		for rest, from := strings.NewReader(stream), 0; from < len(stream); {
			rest.Reset(stream[from:])
			reader := bufio.NewReader(rest)
			r, err := http.ReadRequest(reader)
			if err != nil {
				t.Fatal(err)
			}
			body, _ := io.ReadAll(r.Body)
			to := len(stream) - rest.Len() - reader.Buffered()
			requests[[2]int{from, to}], from = r.URL.Path+string(body), to
		}
		var f framing
		for from, to := 0, 1; to <= len(stream); to++ {
			likely := strings.HasPrefix(stream[to:], "POST") || strings.HasPrefix(stream[to:], "GET") || strings.HasSuffix(stream[:to], inner) || strings.HasSuffix(stream[:to], "\r\n\r\n")
			if to < len(stream) && random.IntN(200) > 0 && (!likely || random.IntN(3) == 0) {
				continue
			}
			if g, alone := f.follow([]byte(stream[from:to])); alone {
				if screened++; requests[[2]int{from, to}] != string(g.Path)+string(g.Body) {
					t.Fatalf("seed %d: %q is no request of %q", seed, stream[from:to], stream)
				}
			}
			f.unanswered, from = 0, to
		}
	}
	if screened < 300 {
		t.Errorf("only %d were screened", screened)
	}
}

func TestScreenedAndServedRequestsKeepTheirOrder(t *testing.T) {
	listener, err := arrival.Listen("127.0.0.1:0", host.Elapsed)
	if err != nil {
		t.Fatal(err)
	}
	screen := func(g Glimpse) []byte {
		if !bytes.Equal(g.APIKey, []byte("noisy")) {
			return nil
		}
		return []byte("HTTP/1.1 429 Too Many Requests\r\nContent-Length: 0\r\n\r\n")
	}
	server := New(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), screen, 1<<30, nil, slog.New(slog.DiscardHandler))
	go func() { _ = server.Serve(listener, func() {}) }()
	defer server.Shutdown(t.Context())
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	replies := bufio.NewReader(conn)
	send := func(requests ...string) (statuses string) {
		fmt.Fprint(conn, strings.Join(requests, ""))
		for range requests {
			reply, err := http.ReadResponse(replies, nil)
			if err != nil {
				t.Fatal(err)
			}
			reply.Body.Close()
			statuses += fmt.Sprint(reply.StatusCode, " ")
		}
		return statuses
	}
	noisy, quiet := post("/", "X-Api-Key: noisy\r\n", "{}"), post("/", "", "{}")
	for range 50 {
		send(noisy) // the server may have taken its first byte while it was ending the one before
		if got := send(quiet); got != "200 " {
			t.Fatalf("a quiet request gets %s", got)
		}
	}
	for try := 0; send(noisy) != "429 "; try++ {
		if try == 1000 {
			t.Fatal("nothing is screened")
		}
	}
	if got := send(noisy) + send(quiet, noisy) + send(noisy); got != "429 200 200 200 " {
		t.Errorf("around a pipeline, the replies are %s", got)
	}
}

// To hang up on a write that is on its way would leave it in doubt.
func TestAConnectionWhoseRequestsAreAllScreenedEndsOnlyOnceIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		c := &headConn{Conn: near, screen: func(Glimpse) []byte { return []byte("!") }}
		go func() {
			defer near.Close()
			_ = c.SetReadDeadline(time.Now().Add(headerLimit)) // as the server does
			_, _ = c.Read(make([]byte, serverBufferBytes))
		}()
		for began := time.Now(); time.Since(began) < 2*idleLimit; {
			time.Sleep(time.Second)
			fmt.Fprint(far, post("/", "", "{}"))
			if _, err := far.Read(make([]byte, 1)); err != nil {
				t.Fatalf("after %v: %v", time.Since(began), err)
			}
		}
		last := time.Now()
		if _, _ = io.ReadAll(far); time.Since(last) != idleLimit {
			t.Errorf("it ends after %v of silence", time.Since(last))
		}
	})
}
