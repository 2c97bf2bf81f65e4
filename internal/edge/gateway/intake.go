package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/edge/api"
	"github.com/lanternway/lethe/internal/io/arrival"
	"github.com/lanternway/lethe/internal/io/brake"
	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/wire"
)

// How long a gateway waits for a client, while it has room to.
const (
	headerLimit   = 10 * time.Second
	transferLimit = time.Minute // for a body to arrive, or a reply to be taken
	idleLimit     = 2 * time.Minute
	// roomPatience lets a large body or reply wait until a stalled one can be put out.
	roomPatience = ration.Grace + 100*time.Millisecond
)

const (
	// workAllowance is how long a gateway may work on a request before a write's own time begins.
	workAllowance = transferLimit + requestTimeout
	// A connection is closed after a request older than maxReusedAge. What its client has
	// queued behind that request may be as old, and not in the socket yet.
	maxReusedAge = wire.DefaultNotAfter / 2
)

var errNoRoomForBody = memory.Errorf(memory.Overloaded, "this gateway has too many large requests in hand; try again shortly, or send less at a time")

// An intake bounds what clients hold of a gateway while it waits for them.
type intake struct {
	connections, bodies, replies *ration.Room
	heads, parts                 *ration.Room // heavy heads, and the starts of bodies that are arriving
	bodyBytes                    int64        // the size of bodies
	allowances                   *allowances
	visitors                     sync.Map       // net.Conn to *visitor
	open                         sync.WaitGroup // counts the visitors
}

func newIntake(memoryBytes int64, secure bool) *intake {
	connectionBytes := int64(ration.HTTPConnectionBytes)
	if secure {
		connectionBytes = ration.TLSConnectionBytes
	}
	// A body or a reply is copied several times on its way.
	bodyBytes := max(memoryBytes/16, api.MaxBodyBytes)
	return &intake{
		connections: ration.NewRoom(ration.Connections(memoryBytes, connectionBytes)),
		heads:       ration.NewRoom(memoryBytes / 16), parts: ration.NewRoom(memoryBytes / 16),
		bodies: ration.NewRoom(bodyBytes), replies: ration.NewRoom(memoryBytes / 16),
		bodyBytes: bodyBytes, allowances: newAllowances(memoryBytes),
	}
}

// A visitor is one connection.
type visitor struct {
	socket     *lingeringConn
	busy       bool // with a request
	connection *ration.Share
	cutOff     func()
}

type visitorKey struct{}

// server returns an HTTP server that gives the handler an exchange to write to.
func (in *intake) server(handler http.Handler) *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true) // one request at a time, or a socket could not date them
	return &http.Server{
		Protocols: &protocols,
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			x := &exchange{ResponseWriter: w, intake: in, visitor: r.Context().Value(visitorKey{}).(*visitor)}
			x.connection.Serve()
			defer x.end()
			brake.Wait()
			handler.ServeHTTP(x, r.WithContext(arrival.With(r.Context(), x.socket.Request(workAllowance))))
		}),
		ConnContext:       in.welcome,
		ConnState:         in.follow,
		ReadHeaderTimeout: headerLimit,
		ReadTimeout:       transferLimit,
		IdleTimeout:       idleLimit,
		MaxHeaderBytes:    ration.SmallBytes,
	}
}

func (in *intake) welcome(ctx context.Context, conn net.Conn) context.Context {
	socket := conn.(*headConn).socket // TLS would wait to say goodbye
	v := &visitor{socket: socket, cutOff: socket.cutOff}
	in.open.Add(1)
	if v.connection = in.connections.Take(1, 0, v.cutOff); v.connection == nil {
		v.cutOff()
	}
	v.connection.Await(headerLimit)
	in.visitors.Store(conn, v)
	return context.WithValue(ctx, visitorKey{}, v)
}

func (in *intake) follow(conn net.Conn, state http.ConnState) {
	stored, _ := in.visitors.Load(conn)
	switch v := stored.(*visitor); state {
	case http.StateActive:
		v.busy = true
		conn.(*headConn).serving.Store(true)
		v.socket.Serving(true)
	case http.StateIdle:
		v.busy = false
		conn.(*headConn).endRequest()
		v.socket.Serving(false)
		v.connection.Await(idleLimit + headerLimit)
	case http.StateClosed:
		conn.(*headConn).endRequest()
		v.connection.Await(transferLimit)
		v.socket.linger(!v.busy)
		v.connection.Release()
		in.visitors.Delete(conn)
		in.open.Done()
	default:
	}
}

// finish waits for the last connections to end, and cuts them off once ctx has.
func (in *intake) finish(ctx context.Context) {
	ended := make(chan struct{})
	go func() {
		in.open.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-ctx.Done():
		for _, v := range in.visitors.Range {
			v.(*visitor).cutOff()
		}
	}
}

// An exchange is one request on a connection. The calls that a tool makes inside
// the gateway have none, and count as part of the request that they serve.
type exchange struct {
	http.ResponseWriter
	*visitor
	intake   *intake
	body     *ration.Share
	answered bool
}

func (x *exchange) WriteHeader(status int) {
	if x.answered = true; x.socket.Age() > maxReusedAge {
		x.Header().Set("Connection", "close")
	}
	x.ResponseWriter.WriteHeader(status)
}

func (x *exchange) Write(data []byte) (int, error) {
	if !x.answered {
		x.WriteHeader(http.StatusOK)
	}
	x.connection.Await(transferLimit)
	x.body.Await(transferLimit)
	return x.ResponseWriter.Write(data)
}

// Unwrap is for http.ResponseController.
func (x *exchange) Unwrap() http.ResponseWriter { return x.ResponseWriter }

func (x *exchange) end() {
	x.body.Release()
	x.connection.Await(transferLimit) // the server has yet to flush, and to skip what was not read
}

// readAll reads a body of up to limit bytes.
func readAll(w http.ResponseWriter, r *http.Request, buffer *bytes.Buffer, limit int64) (err error) {
	body := http.MaxBytesReader(w, r.Body, limit)
	if x, ok := w.(*exchange); ok {
		err = x.receive(body, r.ContentLength, buffer, limit)
	} else {
		_, err = buffer.ReadFrom(body)
	}
	switch _, tooLarge := errors.AsType[*http.MaxBytesError](err); {
	case tooLarge:
		return memory.Errorf(memory.TooLarge, "the body has more than %d bytes; send less at a time", limit)
	case err == nil || errors.Is(err, errNoRoomForBody):
		return err
	}
	return memory.Errorf(memory.InvalidRequest, "the body did not arrive whole (%v); send it again", err)
}

// receive takes room for a large body only once its beginning has come, so that a
// header alone claims nothing. Length is negative if the client has not told it.
func (x *exchange) receive(body io.Reader, length int64, buffer *bytes.Buffer, limit int64) error {
	x.connection.Await(transferLimit)
	defer x.connection.Serve()
	if length > limit {
		return skip(body, &http.MaxBytesError{Limit: limit})
	}
	if length >= 0 {
		limit = length
	}
	if _, err := buffer.ReadFrom(io.LimitReader(body, ration.TinyBytes+1)); err != nil || buffer.Len() <= ration.TinyBytes {
		return err
	}
	start := x.intake.parts.Take(2*min(limit, ration.SmallBytes), roomPatience, x.cutOff) // the buffer doubles
	if start == nil {
		return skip(body, errNoRoomForBody)
	}
	start.Await(transferLimit)
	defer start.Release()
	if _, err := buffer.ReadFrom(io.LimitReader(body, ration.SmallBytes-ration.TinyBytes)); err != nil || buffer.Len() <= ration.SmallBytes {
		return err
	}
	if x.body = x.intake.bodies.Take(limit, roomPatience, x.cutOff); x.body == nil {
		return skip(body, errNoRoomForBody)
	}
	start.Release()
	x.body.Await(transferLimit)
	defer x.body.Serve()
	buffer.Grow(max(int(length)-buffer.Len(), 0) + bytes.MinRead)
	_, err := buffer.ReadFrom(body)
	return err
}

// skip drops a body that is refused. Many clients read no reply until they have sent it all.
func skip(body io.Reader, refusal error) error {
	_, _ = io.Copy(io.Discard, body)
	return refusal
}
