package httpserver

import (
	"net"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/host"
)

// Whoever evicts a connection holds the lock of a room that all share.
func TestAConnectionIsCutOffDuringItsRecheck(t *testing.T) {
	listener, err := arrival.Listen("127.0.0.1:0", host.Elapsed)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	conn, err := (&lobby{Listener: listener, pace: func() {}}).next()
	if err != nil {
		t.Fatal(err)
	}
	cut := make(chan struct{})
	conn.gate.Store(new(func() bool {
		go func() { conn.cutOff(); close(cut) }()
		select {
		case <-cut:
		case <-time.After(time.Minute):
			t.Error("it waits for the recheck")
		}
		return true
	}))
	if _, err := conn.Write([]byte("x")); err == nil {
		t.Error("it sends on")
	}
}
