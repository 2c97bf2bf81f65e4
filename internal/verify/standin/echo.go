package standin

import (
	"context"
	"io"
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

// echoOn is paced as the calls are, and returns once an echo has failed.
func (w *worker) echoOn(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	buffer, alarm := make([]byte, echoReplyBytes), host.NewAlarm()
	due := host.Elapsed() + randomGap(meanEchoGap)
	alarm.Run(ctx, func() {
		if due <= host.Elapsed() {
			if exchangeEcho(conn, buffer) != nil {
				stop()
				return
			}
			o := observation{Echo: true}
			o.Ended = host.Elapsed()
			o.Latency = o.Ended - due
			w.tell(&o)
			due = o.Ended + randomGap(meanEchoGap)
		}
		alarm.Set(due - host.Elapsed())
	})
}

func exchangeEcho(conn net.Conn, buffer []byte) error {
	if err := conn.SetDeadline(time.Now().Add(echoTimeout)); err != nil {
		return err
	}
	if _, err := conn.Write(buffer[:echoRequestBytes]); err != nil {
		return err
	}
	if _, err := io.ReadFull(conn, buffer); err != nil {
		return err
	}
	return conn.SetDeadline(time.Time{}) // it is one of Go's timers
}
