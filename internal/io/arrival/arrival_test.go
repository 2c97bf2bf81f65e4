package arrival

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

// connected returns both ends of a connection, and the clock that dates it.
func connected(t *testing.T) (server *Conn, client net.Conn, now *atomic.Int64) {
	now = new(atomic.Int64)
	l, err := Listen("127.0.0.1:0", func() time.Duration { return time.Duration(now.Load()) })
	must(t, err)
	t.Cleanup(func() { l.Close() })
	client, err = net.Dial("tcp", l.Addr().String())
	must(t, err)
	t.Cleanup(func() { client.Close() })
	accepted, err := l.Accept()
	must(t, err)
	t.Cleanup(func() { accepted.Close() })
	return accepted.(*Conn), client, now
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestARequestThatWasReadAheadKeepsItsAge(t *testing.T) {
	server, client, now := connected(t)
	pass := func(text string) {
		_, err := io.WriteString(client, text)
		must(t, err)
		_, err = io.ReadFull(server, make([]byte, len(text)))
		must(t, err)
	}
	pass("the first, and the second")
	server.Serving(true)
	now.Store(int64(time.Hour))
	server.listener.look()
	pass("a byte of the third")
	server.Serving(false)
	server.Serving(true)
	if age := server.Age(); age != time.Hour {
		t.Errorf("the second request is %s old", age)
	}
	server.Serving(false)
	pass("the rest of the third")
	if age := server.Age(); age != 0 {
		t.Errorf("the third request is %s old", age)
	}
}

func TestTheAllowanceIsBounded(t *testing.T) {
	server, _, _ := connected(t)
	request := server.Request(time.Minute)
	server.listener.looks.Add(1000)
	if start := request.Start(); start != time.Minute {
		t.Errorf("the request counts from %s", start)
	}
}

func TestReadFailsAsASocketDoes(t *testing.T) {
	server, client, _ := connected(t)
	must(t, server.SetReadDeadline(time.Unix(1, 0)))
	_, err := server.Read(make([]byte, 1))
	if failed, ok := errors.AsType[*net.OpError](err); !ok || failed.Op != "read" || !failed.Timeout() || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("past its deadline: %v", err)
	}
	must(t, errors.Join(server.SetReadDeadline(time.Time{}), client.Close()))
	if _, err := server.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("at the end: %v", err)
	}
	if must(t, server.Close()); len(server.listener.conns) > 0 {
		t.Error("a closed connection is still watched")
	}
}

// BenchmarkLook is what idle connections cost a second.
func BenchmarkLook(b *testing.B) {
	l, err := Listen("127.0.0.1:0", func() time.Duration { return 0 })
	if err != nil {
		b.Fatal(err)
	}
	defer l.Close()
	for range 4000 {
		client, dialing := net.Dial("tcp", l.Addr().String())
		if dialing != nil {
			b.Fatal(dialing)
		}
		server, err := l.Accept()
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { client.Close(); server.Close() })
	}
	for b.Loop() {
		l.look()
	}
}
