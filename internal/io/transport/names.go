package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"
)

const (
	// lookupTimeout lets a resolver pass over two silent name servers. The connect still ends by deadAfter.
	lookupTimeout = 15 * time.Second
	// firstRecheck is how long after a dial its name is looked up again. Each later wait is twice as long.
	firstRecheck = 2 * time.Second
)

var errMoved = errors.New("the name now leads to another machine")

// hostName returns the host of an address, unless that is an IP address.
func hostName(address string) string {
	if host, _, _ := net.SplitHostPort(address); net.ParseIP(host) == nil {
		return host
	}
	return ""
}

// followName ends a connection once its name leads elsewhere. It was perhaps dialled by a stale
// answer, and reached the node that has that IP now, so that nothing else would ever end it.
func (c *conn) followName(ctx context.Context, resolver *net.Resolver, address string) {
	reached := c.socket.RemoteAddr().(*net.TCPAddr)
	for wait := firstRecheck; ; wait *= 2 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		ips, err := resolver.LookupIP(ctx, "ip", hostName(address)) // LookupHost would outlast ctx
		if err != nil || slices.ContainsFunc(ips, reached.IP.Equal) {
			continue
		}
		// This answer may be the stale one, so it must lead somewhere.
		if other, err := dial(ctx, resolver, address); err == nil {
			if other.RemoteAddr().String() != reached.String() {
				c.end(errMoved)
			}
			_ = other.Close()
		}
	}
}
