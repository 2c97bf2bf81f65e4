package transport

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/lanternway/lethe/internal/io/ration"
)

// errWouldWait is temporary, so TLS keeps what it has read of a record and can go on later.
var errWouldWait error = syscall.EAGAIN

// sealBytes is how much is encrypted for one system call.
const sealBytes = 256 << 10

// A port moves the bytes of an incoming connection, for one reader and one writer at a
// time. Unless told to wait, it stops with errWouldWait.
type port interface {
	read(buf []byte, wait bool) (int, error)
	write(buf []byte, wait bool) (int, error)
	// These end the waits of others, too.
	stopReading()
	cutOff()
	close()
}

// A blockingPort waits in Go's own poller, and so needs a goroutine.
type blockingPort struct{ net.Conn }

func (p blockingPort) read(buf []byte, wait bool) (int, error) {
	if !wait {
		return 0, errWouldWait
	}
	return p.Read(buf)
}

func (p blockingPort) write(buf []byte, wait bool) (int, error) {
	if !wait {
		return 0, errWouldWait
	}
	return p.Write(buf)
}

func (p blockingPort) stopReading() { _ = p.SetReadDeadline(time.Now()) }
func (p blockingPort) cutOff()      { _ = p.Close() }
func (p blockingPort) close()       { _ = p.Close() }

// An inbound is an incoming connection, below its TLS if it has any.
type inbound struct {
	net.Conn       // as it was accepted; TLS asks it for addresses and deadlines
	waits     bool // whether Read does; it belongs to the reader
	handshake ration.Handshake

	mu      sync.Mutex
	port    port // changes at most once, before any frame is handled
	stopped bool
	closed  bool
	tls     *tls.Conn // set once the handshake is over
	sealed  *[]byte   // records that TLS has made since

	// These belong to the writer.
	records *[]byte
	unsent  []byte // the end of records
}

func newInbound(socket net.Conn) *inbound {
	return &inbound{Conn: socket, waits: true, port: blockingPort{quiet(socket)}}
}

func (in *inbound) Read(buf []byte) (int, error) {
	return in.handshake.Read(func() (int, error) { return in.port.read(buf, in.waits) })
}

// Write is for TLS. After the handshake it only collects records, since a write that
// stopped halfway would end TLS, and one system call can then take many.
func (in *inbound) Write(record []byte) (int, error) {
	if in.tls == nil {
		return in.port.write(record, true)
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.sealed == nil {
		in.sealed = buffers.Get().(*[]byte)
	}
	if len(*in.sealed) > 2*sealBytes {
		return 0, errQueueFull // of TLS's own answers to the client
	}
	*in.sealed = append(*in.sealed, record...)
	return len(record), nil
}

// send writes data. After errWouldWait it must be called again with the rest, even if that is empty.
func (in *inbound) send(data []byte, wait bool) (rest []byte, err error) {
	if in.tls == nil {
		n, err := in.port.write(data, wait)
		return data[n:], err
	}
	for len(data) > 0 || in.records != nil {
		if in.records == nil {
			n, err := in.tls.Write(data[:min(len(data), sealBytes)])
			if data = data[n:]; err != nil {
				return nil, err
			}
			in.mu.Lock()
			in.records, in.unsent, in.sealed = in.sealed, *in.sealed, nil
			in.mu.Unlock()
		}
		n, err := in.port.write(in.unsent, wait)
		if in.unsent = in.unsent[n:]; err != nil {
			return data, err
		}
		recycle(in.records)
		in.records, in.unsent = nil, nil
	}
	return nil, nil
}

// moveTo replaces the port by the one that adopt makes of the socket.
func (in *inbound) moveTo(adopt func(syscall.RawConn) (port, error)) error {
	in.mu.Lock()
	defer in.mu.Unlock()
	socket, ok := in.Conn.(*net.TCPConn)
	if !ok || in.stopped {
		return errors.ErrUnsupported
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	adopted, err := adopt(raw)
	if err == nil {
		in.port.close()
		in.port = adopted
	}
	return err
}

func (in *inbound) stopReading() { in.stop(port.stopReading) }
func (in *inbound) cutOff()      { in.stop(port.cutOff) }

// close must not overlap a read or a write.
func (in *inbound) close() {
	in.stop(func(p port) {
		p.close()
		in.closed = true
	})
}

// stop never touches a descriptor that may be another connection's by now.
func (in *inbound) stop(how func(port)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.stopped = true; !in.closed {
		how(in.port)
	}
}
