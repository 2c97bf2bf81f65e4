package server

import (
	"errors"
	"io"
	"net"
	"testing"

	"github.com/lanternway/lethe/internal/io/transport"
)

func TestAStartingNodeKeepsNoCallerWaiting(t *testing.T) {
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	stop := turnAway(listener)
	if _, err := dial().Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("an early caller gets %v", err)
	}
	stop()
	dial()
	if conn, err := listener.Accept(); err != nil || conn.Close() != nil {
		t.Errorf("a later one is not let in: %v", err)
	}
}
