// Package httpserver serves HTTP/1 to clients that may be slow, many or hostile. It bounds what they
// hold, dates their requests, and can withdraw a reply that is partly sent.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/brake"
	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/wire"
)

// How long a gateway waits for a client, while it has room to.
const (
	headerLimit   = 10 * time.Second
	TransferLimit = time.Minute // for a body to arrive, or a reply to be taken
	idleLimit     = 2 * time.Minute
)

const (
	// WorkLimit is the longest that a handler may take over a request that has arrived.
	WorkLimit = 90 * time.Second
	// workAllowance is how long a gateway may work on a request before a write's own time begins.
	workAllowance = TransferLimit + WorkLimit
	// A connection is closed after a request older than maxReusedAge. What its client has
	// queued behind that request may be as old, and not in the socket yet.
	maxReusedAge = wire.DefaultNotAfter / 2
)

// A Server bounds what clients hold of it while it waits for them.
type Server struct {
	screen              Screen
	lobbySize           int
	http                *http.Server
	https               *tls.Config
	connections, bodies *ration.Room
	heads, parts        *ration.Room   // heavy heads, and the starts of bodies that are arriving
	visitors            sync.Map       // net.Conn to *visitor
	open                sync.WaitGroup // counts the visitors
}

// New returns a Server for a process with so much memory. Its handler writes to an *Exchange. Without https it speaks plain HTTP.
func New(handler http.Handler, screen Screen, memoryBytes int64, https *tls.Config, logger *slog.Logger) *Server {
	connectionBytes := int64(ration.HTTPConnectionBytes)
	if https != nil {
		connectionBytes = ration.TLSConnectionBytes
	}
	connections := ration.Connections(memoryBytes, connectionBytes)
	ration.PrepareFor(connections)
	s := &Server{
		screen:      screen,
		lobbySize:   int(min(connections/8, 2048)), // of the descriptors that ration keeps back
		https:       https,
		connections: ration.NewRoom(connections),
		heads:       ration.NewRoom(memoryBytes / 16), parts: ration.NewRoom(memoryBytes / 16),
		bodies: ration.NewRoom(BodyBytes(memoryBytes)),
	}
	s.http = s.httpServer(handler)
	s.http.ErrorLog = slog.NewLogLogger(logger.Handler(), slog.LevelWarn)
	return s
}

// BodyBytes returns the room for large bodies, each of which is copied several times on its way.
func BodyBytes(memoryBytes int64) int64 { return max(memoryBytes/16, wire.MaxRequestBytes) }

// Serve answers on the listener until Shutdown, and cuts off stalled clients meanwhile.
// It calls pace before each step of taking on a connection.
func (s *Server) Serve(listener *arrival.Listener, pace func()) error {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go ration.Patrol(ctx, s.connections, s.heads, s.parts, s.bodies)
	entrance := &lobby{Listener: listener, size: s.lobbySize, pace: pace}
	if err := s.http.Serve(headListener{entrance, s.https, s.heads, s.screen}); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown finishes the requests under way, and cuts off those that outlast ctx.
func (s *Server) Shutdown(ctx context.Context) {
	if s.http.Shutdown(ctx) != nil {
		s.http.Close()
	}
	s.finish(ctx)
}

// A visitor is one connection.
type visitor struct {
	socket     *lingeringConn
	busy       bool // with a request
	connection *ration.Share
	cutOff     func()
}

type visitorKey struct{}

func (s *Server) httpServer(handler http.Handler) *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true) // one request at a time, or a socket could not date them
	return &http.Server{
		Protocols: &protocols,
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			x := &Exchange{ResponseWriter: w, server: s, visitor: r.Context().Value(visitorKey{}).(*visitor)}
			x.connection.Serve()
			defer x.end()
			brake.Wait()
			handler.ServeHTTP(x, r.WithContext(arrival.With(r.Context(), x.socket.Request(workAllowance))))
		}),
		ConnContext:       s.welcome,
		ConnState:         s.follow,
		ReadHeaderTimeout: headerLimit,
		ReadTimeout:       TransferLimit,
		IdleTimeout:       idleLimit,
		MaxHeaderBytes:    ration.SmallBytes,
	}
}

func (s *Server) welcome(ctx context.Context, conn net.Conn) context.Context {
	socket := conn.(*headConn).socket // TLS would wait to say goodbye
	v := &visitor{socket: socket, cutOff: socket.cutOff}
	s.open.Add(1)
	if v.connection = s.connections.Take(1, 0, v.cutOff); v.connection == nil {
		v.cutOff()
	}
	v.connection.Await(headerLimit)
	conn.(*headConn).place = v.connection
	s.visitors.Store(conn, v)
	return context.WithValue(ctx, visitorKey{}, v)
}

func (s *Server) follow(conn net.Conn, state http.ConnState) {
	stored, _ := s.visitors.Load(conn)
	switch v := stored.(*visitor); state {
	case http.StateActive:
		v.busy = true
		conn.(*headConn).serving.Store(true)
		v.socket.Serving(true)
	case http.StateIdle:
		v.busy = false
		conn.(*headConn).framing.unanswered--
		conn.(*headConn).endRequest()
		v.socket.Serving(false)
		v.connection.Await(idleLimit + headerLimit)
	case http.StateClosed:
		conn.(*headConn).endRequest()
		v.connection.Await(TransferLimit)
		v.socket.linger(!v.busy)
		v.connection.Release()
		s.visitors.Delete(conn)
		s.open.Done()
	default:
	}
}

// finish waits for the last connections to end, and cuts them off once ctx has.
func (s *Server) finish(ctx context.Context) {
	ended := make(chan struct{})
	go func() {
		s.open.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-ctx.Done():
		for _, v := range s.visitors.Range {
			v.(*visitor).cutOff()
		}
	}
}
