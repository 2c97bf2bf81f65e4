package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/io/ration"
)

const (
	// defaultMemoryBytes is what Serve takes its process to have.
	defaultMemoryBytes = 1 << 30
	// farewell is how long a connection that ends has to write its last replies.
	farewell = time.Second
	// acceptPause follows a failed accept, as when file descriptors have run out.
	acceptPause = 50 * time.Millisecond
)

// A Handler takes a frame, which is its to keep. It may call reply once, then or
// later and from any goroutine; reply copies its argument and never blocks.
//
// It runs on the goroutine that reads the connection, so it sees that
// connection's frames in order, and holds them up for as long as it takes. Only a
// few for each core run at once, apart from those of peers' mail.
type Handler func(frame []byte, reply func(frame []byte))

// A Server is the answering side.
type Server struct {
	listener net.Listener
	tls      *tls.Config
	greet    func(*tls.ConnectionState) Handler
	rations  *rations
	turns    turns
	cancel   context.CancelFunc
	running  sync.WaitGroup
}

// Serve answers the listener's connections in the background until Close.
func Serve(listener net.Listener, handle Handler) *Server {
	return ServeTLS(listener, nil, defaultMemoryBytes, func(*tls.ConnectionState) Handler { return handle })
}

// ServeTLS is Serve with a handler for each connection. If config is nil there is
// no TLS, and greet gets nil. What clients may hold is in proportion to the
// process's memory.
func ServeTLS(listener net.Listener, config *tls.Config, memoryBytes int64, greet func(*tls.ConnectionState) Handler) *Server {
	ctx, cancel := context.WithCancel(context.Background())
	s := &Server{listener: listener, tls: config, greet: greet, rations: newRations(memoryBytes), turns: newTurns(), cancel: cancel}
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
		switch socket, err := s.listener.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptPause)
		default:
			s.running.Go(func() { s.serve(ctx, quiet(socket)) })
		}
	}
}

func (s *Server) serve(ctx context.Context, socket net.Conn) {
	raw := socket // TLS would wait to say goodbye
	cutOff := func() { _ = raw.Close() }
	connection := s.rations.connections.Take(1, 0, cutOff)
	if connection == nil {
		cutOff()
		return
	}
	defer connection.Release()
	connection.Await(greetingLimit)

	var state *tls.ConnectionState
	if s.tls != nil {
		secured := acceptTLS(ctx, socket, s.tls)
		if secured == nil {
			return
		}
		socket, state = secured, new(secured.ConnectionState())
	}
	ctx, hangUp := context.WithCancel(ctx)
	a := &answerer{
		socket: socket, out: newOutbox(), hangUp: hangUp, cutOff: cutOff,
		connection: connection, rations: s.rations, turn: turn{turns: s.turns}, mayMail: state == nil || len(state.VerifiedChains) > 0,
	}
	s.running.Go(func() {
		defer hangUp()
		_ = a.out.write(socket, ctx.Done())
	})
	context.AfterFunc(ctx, func() {
		_ = socket.SetReadDeadline(time.Now())
		_ = socket.SetWriteDeadline(time.Now().Add(farewell))
	})

	a.read(s.greet(state))
	hangUp()
	_ = a.out.flush(socket)
	a.out.close()
	_ = socket.Close()
}
