package httpserver

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/io/ration"
)

// The server bounds a request's head by its bytes, but makes a map's entry of each line, and
// has no hook before the last. So a head is weighed as it is read, and a heavy one takes room.
const (
	lineBytes     = 128
	freeHeadBytes = 8 << 10
	headStepBytes = 32 << 10
	// The server parses all that its buffer holds before it reads again, so that gets few lines at a time.
	serverBufferBytes = 4 << 10
	linesPerRead      = 32
)

var errNoRoomForHead = errors.New("the gateway has too many large headers arriving")

// A headListener's connections lie above their TLS, if it has any.
type headListener struct {
	net.Listener // of lingeringConns
	https        *tls.Config
	room         *ration.Room
	screen       Screen
}

func (l headListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &headConn{Conn: conn, socket: conn.(*lingeringConn), room: l.room, screen: l.screen}
	if l.https != nil {
		c.unshaken = tls.Server(conn, l.https)
		c.Conn = c.unshaken
	}
	return c, nil
}

// A headConn holds room for the head of its request, until that has been served.
type headConn struct {
	net.Conn
	socket   *lingeringConn
	unshaken *tls.Conn // until the first Read
	room     *ration.Room
	screen   Screen
	framing  framing
	place    *ration.Share // among the connections

	serving atomic.Bool // the head is whole
	weight  int
	shares  []*ration.Share
	unread  []byte
}

func (c *headConn) Read(buffer []byte) (int, error) {
	if c.unshaken != nil {
		c.shakeHands()
	}
	inHead := !c.serving.Load()
	if inHead && !c.makeRoom() {
		return 0, &net.OpError{Op: "read", Err: errNoRoomForHead} // to which the server sends no answer
	}
	n, err := c.readFewLines(buffer)
	if inHead {
		c.weight += 2*n + lineBytes*bytes.Count(buffer[:n], []byte("\n"))
	}
	return n, err
}

func (c *headConn) readFewLines(buffer []byte) (int, error) {
	if len(c.unread) > 0 {
		n := copy(buffer, firstLines(c.unread))
		c.unread = c.unread[n:]
		return n, nil
	}
	n, err := c.readScreened(buffer)
	if err != nil || len(buffer) > serverBufferBytes { // a larger one takes only a body
		return n, err
	}
	first := len(firstLines(buffer[:n]))
	c.unread = bytes.Clone(buffer[first:n])
	return first, nil
}

func firstLines(text []byte) []byte {
	end, count := 0, 0
	for line := range bytes.Lines(text) {
		if end, count = end+len(line), count+1; count == linesPerRead {
			break
		}
	}
	return text[:end]
}

// shakeHands leaves its error for the next Read.
func (c *headConn) shakeHands() {
	c.socket.handshake.During(func() {
		if plain, ok := errors.AsType[tls.RecordHeaderError](c.unshaken.Handshake()); ok && plain.Conn != nil {
			_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
		}
	})
	c.unshaken = nil
}

func (c *headConn) makeRoom() bool {
	for c.weight > freeHeadBytes+len(c.shares)*headStepBytes {
		share := c.room.Take(headStepBytes, ration.Patience, c.socket.cutOff)
		if share == nil {
			return false
		}
		share.Await(headerLimit + workAllowance + TransferLimit) // also while it is served, which may be a wait for its body
		c.shares = append(c.shares, share)
	}
	return true
}

func (c *headConn) endRequest() {
	for _, share := range c.shares {
		share.Release()
	}
	c.shares, c.weight = nil, 0
	c.serving.Store(false)
}

// CloseWrite lets the server end a connection without a reset.
func (c *headConn) CloseWrite() error { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }
