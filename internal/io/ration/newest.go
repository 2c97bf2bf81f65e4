package ration

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
)

// sideConnections come out of the descriptors that a process keeps for its own use.
const sideConnections = 64

// KeepNewest returns an http.Server's ConnState for a side port, whose requests are
// quick. A connection too many closes the oldest, so that idle ones keep no probe out.
func KeepNewest() func(net.Conn, http.ConnState) {
	var mu sync.Mutex
	var open []net.Conn // oldest first
	return func(conn net.Conn, state http.ConnState) {
		if secured, ok := conn.(*tls.Conn); ok {
			conn = secured.NetConn() // TLS would wait to say goodbye
		}
		mu.Lock()
		defer mu.Unlock()
		switch state {
		case http.StateNew:
			if open = append(open, conn); len(open) > sideConnections {
				_ = open[0].Close()
				open = slices.Delete(open, 0, 1)
			}
		case http.StateClosed:
			open = slices.DeleteFunc(open, func(c net.Conn) bool { return c == conn })
		default:
		}
	}
}
