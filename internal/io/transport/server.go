package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/io/loop"
	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// defaultMemoryBytes is what Serve takes its process to have.
	defaultMemoryBytes = 1 << 30
	// farewell is how long a connection that ends has to write its last replies.
	farewell = time.Second
	// acceptPause follows a failed accept, as when file descriptors have run out.
	acceptPause = 50 * time.Millisecond
)

// A Receiver takes a frame, which is its to keep.
//
// It sees a connection's frames in order, on the goroutine that has read them. That
// serves other connections too, so it must be quick, or step aside.
type Receiver func(frame []byte, sender wire.Exchange)

// A Handler is a Receiver that always replies through Later.
type Handler func(frame []byte, reply func(frame []byte))

// A Server is the answering side.
type Server struct {
	listener net.Listener
	tls      *tls.Config
	greet    func(*tls.ConnectionState) Receiver
	rations  *rations
	turns    turns
	loop     *loop.Loop // may be nil
	cancel   context.CancelFunc
	running  sync.WaitGroup

	mu      sync.Mutex
	callers map[*Caller]struct{}
}

// Serve answers the listener's connections in the background until Close, each on a goroutine.
func Serve(listener net.Listener, handle Handler) *Server {
	return ServeTLS(listener, nil, nil, defaultMemoryBytes, handle.greet)
}

func (h Handler) greet(*tls.ConnectionState) Receiver {
	return func(frame []byte, sender wire.Exchange) { h(frame, sender.Later()) }
}

// ServeTLS is Serve on a loop, which must outlast it, with a handler for each connection.
// If config is nil there is no TLS, and greet gets nil. What clients may hold is in
// proportion to the process's memory.
func ServeTLS(listener net.Listener, l *loop.Loop, config *tls.Config, memoryBytes int64, greet func(*tls.ConnectionState) Receiver) *Server {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Server{listener: listener, tls: config, greet: greet, rations: newRations(memoryBytes, config != nil), turns: newTurns(), loop: l, cancel: cancel, callers: map[*Caller]struct{}{}}
	s.running.Go(func() { ration.Patrol(ctx, s.rations.all()...) })
	s.running.Go(func() { s.accept(ctx) })
	return s
}

// Close closes the listener, writes the replies already given, closes the
// connections and waits until no handler runs.
func (s *Server) Close() {
	s.cancel()
	_ = s.listener.Close()
	s.running.Wait()
}

func (s *Server) accept(ctx context.Context) {
	for ctx.Err() == nil {
		if s.tls != nil {
			s.rations.connections.AwaitTurn()
		}
		switch socket, err := s.listener.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptPause)
		default:
			s.welcome(ctx, newInbound(socket))
		}
	}
}

// welcome closes the socket if there is no room for it.
func (s *Server) welcome(ctx context.Context, socket *inbound) {
	place := s.rations.connections.TakeForStranger(socket.cutOff)
	if place == nil {
		socket.close()
		return
	}
	s.running.Go(func() { s.serve(ctx, socket, place) })
}

// serve is a connection's goroutine. It ends at the first frame, if the loop can take
// the connection over.
func (s *Server) serve(ctx context.Context, socket *inbound, place *ration.Share) {
	a := s.open(ctx, socket, place)
	if a == nil {
		return
	}
	for first, left := true, drained; left != broken; first = false {
		if left == drained {
			socket.waits = true
			header, err := a.frames.Peek(headerBytes)
			if err != nil {
				break
			}
			line := loop.Calls
			if a.isMail(binary.BigEndian.Uint64(header[4:])) {
				line = loop.Own
			}
			if first && adopt(s.loop, line, a) {
				return
			}
		}
		left = a.takeTurn(nil)
	}
	a.close()
}

// open returns nil, and closes the socket, if TLS fails.
func (s *Server) open(ctx context.Context, socket *inbound, place *ration.Share) *answerer {
	a := &answerer{socket: socket, connection: place, out: replyQueue{socket: socket}, cutOff: socket.cutOff, rations: s.rations, turn: turn{turns: s.turns}}
	a.connection.Await(greetingLimit)

	var state *tls.ConnectionState
	var stream io.Reader = socket
	if s.tls != nil {
		socket.handshake.During(func() { socket.tls = acceptTLS(ctx, socket, s.tls) })
		if socket.tls == nil {
			a.connection.Release()
			return nil
		}
		stream, state = socket.tls, new(socket.tls.ConnectionState())
	}
	a.frames, a.handle, a.mayMail = newFrameReader(stream), s.greet(state), state == nil || len(state.PeerCertificates) > 0

	s.running.Add(1)
	forget := context.AfterFunc(ctx, a.hangUp)
	unlist := s.list(socket)
	a.ended = func() {
		forget()
		unlist()
		a.readBuffer.Release()
		a.connection.Release()
		s.running.Done()
	}
	return a
}
