package standin

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
)

// An echo has the size of a list and none of its work. So its latency is what the
// network and the machines' schedulers add to every call.
const (
	echoRequestBytes = 128
	echoReplyBytes   = 9 << 10
	meanEchoGap      = 500 * time.Millisecond // in each worker
	echoTimeout      = 10 * time.Second
)

// ServeEchoes answers workers until ctx ends.
func ServeEchoes(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	reply := make([]byte, echoReplyBytes)
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go func() {
			defer conn.Close()
			for request := make([]byte, echoRequestBytes); ; {
				if _, err := io.ReadFull(conn, request); err != nil {
					return
				}
				if _, err := conn.Write(reply); err != nil {
					return
				}
			}
		}()
	}
}

// echo times echoes from one machine until ctx ends. Those that fail are left out,
// so that a fault cannot make the echo a slower yardstick.
func (w *worker) echo(ctx context.Context, address string) {
	for ; ctx.Err() == nil; _ = host.Sleep(ctx, time.Second) {
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
			w.echoOn(ctx, conn)
		}
	}
}

func (w *worker) echoOn(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for buffer := make([]byte, echoReplyBytes); ; {
		gap := time.Duration(rand.ExpFloat64() * float64(meanEchoGap))
		due := host.Elapsed() + gap
		if host.Sleep(ctx, gap) != nil || conn.SetDeadline(time.Now().Add(echoTimeout)) != nil {
			return
		}
		if _, err := conn.Write(buffer[:echoRequestBytes]); err != nil {
			return
		}
		if _, err := io.ReadFull(conn, buffer); err != nil {
			return
		}
		o := observation{Echo: true}
		o.Ended = host.Elapsed()
		o.Latency = o.Ended - due
		w.tell(&o)
	}
}
