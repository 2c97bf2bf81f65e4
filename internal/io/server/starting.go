package server

import (
	"net"
	"sync"
	"time"
)

// turnAway closes each new connection until it is stopped. A store takes seconds to open, and
// callers would wait on a silent connection before they asked the replica that leads meanwhile.
func turnAway(listener net.Listener) (stop func()) {
	var turning sync.WaitGroup
	turning.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = conn.Close()
		}
	})
	return sync.OnceFunc(func() {
		tcp := listener.(*net.TCPListener)
		_ = tcp.SetDeadline(time.Unix(1, 0)) // these fail only once it is closed
		turning.Wait()
		_ = tcp.SetDeadline(time.Time{})
	})
}
