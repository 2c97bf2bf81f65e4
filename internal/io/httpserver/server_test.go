package httpserver

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/host"
	"github.com/lanternway/lethe/internal/io/ration"
)

func start(t *testing.T, handler http.HandlerFunc) (_ *Server, address string) {
	listener, err := arrival.Listen("127.0.0.1:0", host.Elapsed)
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	server := New(handler, 1<<30, nil, slog.New(slog.DiscardHandler))
	serving.Go(func() { server.Serve(t.Context(), listener, func() {}) })
	t.Cleanup(serving.Wait)
	return server, listener.Addr().String()
}

type line struct {
	*net.TCPConn
	replies *bufio.Reader
}

func dial(t *testing.T, address string) line {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	return line{conn.(*net.TCPConn), bufio.NewReader(conn)}
}

func (l line) send(text string) line {
	_, _ = io.WriteString(l, text) // the server may have refused its start
	return l
}

// reply returns the status and the body, or "" once the connection has ended.
func (l line) reply(method string) string {
	reply, err := http.ReadResponse(l.replies, &http.Request{Method: method})
	if err != nil {
		return ""
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if reply.StatusCode >= http.StatusBadRequest {
		return "refused"
	}
	return strings.TrimSuffix(fmt.Sprint(reply.StatusCode, " ", string(body), err), "<nil>")
}

func post(path, fields, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\n%sContent-Length: %d\r\n\r\n%s", path, fields, len(body), body)
}

func echo(w http.ResponseWriter, r *http.Request) {
	text := r.Method + r.URL.Path + r.Header.Get("X")
	if r.URL.Path != "/unread" {
		body, err := io.ReadAll(r.Body)
		text += fmt.Sprint(string(body), err == nil)
	}
	switch r.URL.Path {
	case "/empty":
		w.WriteHeader(http.StatusNoContent)
	case "/pieces":
		for _, size := range []int{1, 0, 3000, 3000, 70_000, 1} {
			_, _ = io.WriteString(w, strings.Repeat("x", size))
		}
	default:
		w.Header().Set("Content-Length", strconv.Itoa(len(text)))
		_, _ = io.WriteString(w, text)
	}
}

// A server that took part of one request for another would let a client slip its own head before a stranger's body, behind a proxy.
func TestRequestsAreFramedAndAnsweredAsByTheStandardServer(t *testing.T) {
	inner, chunked := post("/inner", "", "x"), "POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n"
	good := []string{
		post("/", "", "{}"), post("/", "", "{}") + "\r\n", post("/", "Connection: keep-alive\r\n", ""), post("/empty", "", "{}"), post("/pieces", "", ""),
		"GET / HTTP/1.1\r\nHost: h\r\n\r\n", "GET / HTTP/1.1\nHost: h\n\n", "GET http://h/far HTTP/1.1\r\nHost: h\r\n\r\n", "GET / HTTP/1.0\r\nConnection: keep-alive\r\n\r\n",
		"HEAD / HTTP/1.1\r\nHost: h\r\n\r\n", "HEAD /pieces HTTP/1.1\r\nHost: h\r\n\r\n", "OPTIONS * HTTP/1.1\r\nHost: h\r\n\r\n",
		post("/", "", inner), post("/unread", "", inner), post("/", "content-length: 2\r\n", "{}"), post("/", "X: y\n", inner), post("/", "", strings.Repeat("\r\n", 50_000)),
		post("/", "X: "+strings.Repeat("y", 4050)+"\r\n", inner), post("/", "X: "+strings.Repeat("y", 60_000)+"\r\n", inner), post("/", strings.Repeat("X: y\r\n", 500), ""),
		"POST / HTTP/1.1\r\nHost: h\r\nX: y\r\n Content-Length: 5\r\n\r\n",
		fmt.Sprintf("%s\r\n%x\r\n%s\r\n0\r\n\r\n", chunked, len(inner), inner), chunked + "\r\n2\r\nab\r\n0\r\nX: trailer\r\n\r\n",
	}
	last := []string{
		"GET / HTTP/1.0\r\n\r\n", "GET /pieces HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", post("/", "Connection: close\r\n", "{}"),
		"GET / HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\r\nHost: a b\r\n\r\n", post("/", "Host: other\r\n", ""), "GET / HTTP/2.0\r\nHost: h\r\n\r\n", "nonsense\r\n\r\n",
		post("/", "Content-Length: 3\r\n", "{}"), post("/", "Transfer-Encoding : chunked\r\n", "{}"), post("/", "Transfer-Encoding: gzip\r\n", "{}"), post("/", "X: \x00\r\n", ""),
		post("/", "Expect: more\r\n", "{}"), post("/", "X: "+strings.Repeat("y", 80_000)+"\r\n", ""), chunked + "\r\nxyz\r\n",
	}
	standard := httptest.NewUnstartedServer(http.HandlerFunc(echo))
	standard.Config.MaxHeaderBytes = maxHeadBytes
	standard.Start()
	defer standard.Close()
	_, address := start(t, echo)
	random := rand.New(rand.NewPCG(1, 0))
	for round := range 10 * len(last) {
		var requests []string
		for range 4 {
			requests = append(requests, good[random.IntN(len(good))])
		}
		requests = append(requests, last[round%len(last)], inner)
		replies := func(address string) (all []string) {
			l := dial(t, address)
			defer l.Close()
			go l.send(strings.Join(requests, ""))
			for _, request := range requests {
				all = append(all, l.reply(strings.Fields(request)[0]))
			}
			return all
		}
		if got, want := replies(address), replies(standard.Listener.Addr().String()); !slices.Equal(got, want) || slices.Index(got, "") != 5 {
			t.Fatalf("%.90q\ngets %.40q,\nwant %.40q", requests, got, want)
		}
	}
}

// The standard server takes these, against RFC 9112, 6.1.
func TestARequestThatCanBeFramedInTwoWaysIsRefused(t *testing.T) {
	for _, head := range []string{
		"POST / HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n",
		"POST / HTTP/1.1\r\nHost: h\r\ntransfer-encoding: chunked\r\nContent-Length: 1\r\n\r\n",
	} {
		if _, err := newHeadReader(strings.NewReader(head), ration.NewRoom(2*maxHeadBytes), nil).read(); !errors.Is(err, badHead(http.StatusBadRequest)) {
			t.Errorf("%q gets %v", head, err)
		}
	}
}

func TestRequestsAreFramedAlikeWhereverTheyAreCut(t *testing.T) {
	inner := post("/inner", "", "x")
	forms := []string{
		post("/a", "", "{}"), "GET / HTTP/1.1\nHost: h\n\n", post("/outer", "X: y\n", inner), post("/long", "X: "+strings.Repeat("y", 4050)+"\r\n", inner),
		fmt.Sprintf("POST / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", len(inner), inner),
		"POST / HTTP/1.1\r\nHost: h\r\nX: y\r\n Content-Length: 5\r\n\r\n",
	}
	gist := func(r *http.Request, err error) string {
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(r.Body)
		return fmt.Sprint(r.URL.Path, string(body), err)
	}
	for seed := range uint64(3000) {
		random, stream := rand.New(rand.NewPCG(seed, 0)), ""
		for range 4 {
			stream += forms[random.IntN(len(forms))]
		}
		var pieces []io.Reader
		for rest := stream; rest != ""; {
			size := min(1+random.IntN(1<<random.IntN(14)), len(rest))
			pieces, rest = append(pieces, strings.NewReader(rest[:size])), rest[size:]
		}
		heads, whole := newHeadReader(io.MultiReader(pieces...), ration.NewRoom(2*maxHeadBytes), nil), bufio.NewReader(strings.NewReader(stream))
		for range 4 {
			if got, want := gist(heads.read()), gist(http.ReadRequest(whole)); got != want {
				t.Fatalf("seed %d: it reads %q, want %q", seed, got, want)
			}
			heads.endRequest()
		}
	}
}

func TestAHeadMayComeByteByByteAndGivesItsRoomBack(t *testing.T) {
	long := strings.Repeat("y", 5000)
	stream := strings.Repeat("GET / HTTP/1.1\r\nHost: h\nX: "+long+"\r\n"+strings.Repeat("Y: y\r\n", 100)+"\r\n", 3)
	heads := newHeadReader(iotest.OneByteReader(strings.NewReader(stream)), ration.NewRoom(maxHeadBytes+20_000), func() { t.Error("it is put out") })
	for range 3 {
		if r, err := heads.read(); err != nil || r.Header.Get("X") != long || heads.forBuffer == nil || heads.forLines == nil {
			t.Fatalf("%v, holding %v and %v", err, heads.forBuffer, heads.forLines)
		}
		heads.endRequest()
	}
}

func TestABodyIsInvitedOnlyIfItIsWanted(t *testing.T) {
	_, address := start(t, echo)
	head := func(path string) string {
		return strings.TrimSuffix(post(path, "Expect: 100-continue\r\n", "{}"), "{}")
	}
	l := dial(t, address)
	got := []string{l.send(head("/")).reply("POST"), l.send("{}").reply("POST"), l.send(head("/unread")).reply("POST"), l.reply("POST")}
	if !slices.Equal(got, []string{"100 ", "200 POST/{}true", "200 POST/unread", ""}) {
		t.Errorf("the replies are %q", got)
	}
}

// To hang up on a write that is on its way would leave it in doubt.
func TestAConnectionThatHasBeenAnsweredEndsOnlyOnceIdle(t *testing.T) {
	server, address := start(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTooManyRequests) })
	silent, l := dial(t, address), dial(t, address)
	pass := func(visitors int, until time.Duration) {
		for idle, began := 0, time.Now(); idle != visitors; time.Sleep(time.Millisecond) {
			if time.Since(began) > 3*headerLimit {
				t.Fatalf("%d connections are idle, want %d", idle, visitors)
			}
			idle = 0
			server.each(func(v *visitor) {
				if v.idle.Load() {
					idle++
				}
			})
		}
		server.connections.Expire(until)
	}
	askAndRest := func(visitors int) { // each request begins the whole limit anew
		asked := host.Elapsed()
		if got := l.send(post("/", "", "{}")).reply("POST"); got != "refused" {
			t.Fatalf("it gets %q", got)
		}
		pass(visitors, asked+idleLimit)
	}
	if got := l.send(post("/", "", "{}")).reply("POST"); got != "refused" {
		t.Fatalf("it gets %q", got)
	}
	pass(2, host.Elapsed()+4*headerLimit)
	if _, err := silent.replies.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("one that has sent nothing: %v", err)
	}
	askAndRest(1)
	askAndRest(1)
	pass(1, host.Elapsed()+idleLimit+time.Millisecond)
	if _, err := l.replies.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("an idle one: %v", err)
	}
}

func TestARequestEndsWithItsClientOrItsTime(t *testing.T) {
	t.Parallel()
	ends := make(chan string)
	_, address := start(t, func(w http.ResponseWriter, r *http.Request) {
		timeout, _ := time.ParseDuration(r.URL.Path[1:])
		ctx, cancel := w.(*Exchange).EndWithin(r.Context(), timeout)
		defer cancel()
		select {
		case <-ctx.Done():
		case <-time.After(20 * time.Second):
		}
		ends <- fmt.Sprint(ctx.Err(), " ", w.(*Exchange).HungUp())
	})
	dial(t, address).send(post("/1h", "", "")).Close()
	if end := <-ends; end != "context canceled true" {
		t.Errorf("after a hang-up: %s", end)
	}
	for _, timeout := range []time.Duration{time.Millisecond, leastWatched} {
		l := dial(t, address).send(post(fmt.Sprint("/", timeout), "", ""))
		if end := <-ends; end != fmt.Sprint(context.DeadlineExceeded, " false") || l.reply("POST") != "200 " {
			t.Errorf("after %v: %s", timeout, end)
		}
	}
}

func TestAPanicOrAWithdrawalCutsOnlyItsOwnReplyShort(t *testing.T) {
	_, address := start(t, func(w http.ResponseWriter, r *http.Request) {
		x := w.(*Exchange)
		x.SendWhile(func() bool { return true }, func() { fmt.Fprint(w, "start") })
		if r.URL.Path == "/panic" {
			panic("a bug")
		}
		x.SendWhile(func() bool { return r.URL.Path == "/" }, func() { fmt.Fprint(w, " and end") })
	})
	for _, c := range [][2]string{{"/panic", "200 startunexpected EOF"}, {"/withdrawn", "200 startunexpected EOF"}, {"/", "200 start and end"}} {
		if got := dial(t, address).send(post(c[0], "", "")).reply("POST"); got != c[1] {
			t.Errorf("%s gets %q", c[0], got)
		}
	}
}
