package transport

import (
	"context"
	"net"
	"syscall"
	"time"
)

const (
	dialTimeout = 2 * time.Second
	// deadAfter is how long sent bytes may go unacknowledged. Without it TCP backs
	// off for minutes, and a partition would outlast its cause by as long.
	deadAfter = 4 * time.Second
)

// Probes only clear away a dead peer's connections, so they begin after a live
// caller would have closed one that is idle. A fleet has a million of those.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: (idleSweeps + 1) * sweepPeriod, Interval: 2 * time.Second, Count: 3}

// Listen opens a listener for Serve.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: keepAlive}
	return config.Listen(ctx, "tcp", address)
}

func dial(ctx context.Context, resolver *net.Resolver, address string) (*eagerSocket, error) {
	dialer := net.Dialer{Timeout: dialTimeout, Resolver: resolver, KeepAliveConfig: keepAlive, Control: limitRetransmission}
	var socket net.Conn
	var err error
	if hostName(address) == "" {
		socket, err = dialer.DialContext(ctx, "tcp", address)
	} else {
		socket, err = dialByName(ctx, dialer, address)
	}
	if err != nil {
		return nil, err
	}
	return newEagerSocket(socket.(*net.TCPConn))
}

func limitRetransmission(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		// A kernel without the option costs time after a partition, and nothing else.
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, deadAfterOption, int(deadAfter/deadAfterUnit))
	})
}
