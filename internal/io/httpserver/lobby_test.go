package httpserver

import (
	"errors"
	"io"
	"net"
	"testing"

	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/host"
)

func TestALobbyLetsInTheOldestAndTheNewestByTurnsAndLosesNone(t *testing.T) {
	listener, err := arrival.Listen("127.0.0.1:0", host.Elapsed)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []byte("abcdefg") {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = conn.Write([]byte{name})
		conn.Close()
	}
	l, order := &lobby{Listener: listener, size: 4, pace: func() {}}, ""
	conn, err := l.next()
	for ; err == nil; conn, err = l.next() {
		name, _ := io.ReadAll(conn)
		conn.cutOff()
		if order += string(name); len(order) == 4 {
			l.Close()
		}
	}
	if order != "aebgcfd" || !errors.Is(err, net.ErrClosed) {
		t.Errorf("it lets in %q, and then says %v", order, err)
	}
}
