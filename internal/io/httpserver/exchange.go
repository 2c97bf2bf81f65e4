package httpserver

import (
	"bytes"
	"errors"
	"io"
	"net/http"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/ration"
)

// ErrNoRoomForBody refuses a large request.
var ErrNoRoomForBody = memory.Errorf(memory.Overloaded, "this gateway has too many large requests in hand; try again shortly, or send less at a time")

// An Exchange is one request on a connection. The calls that a tool makes inside
// the gateway have none, and count as part of the request that they serve.
type Exchange struct {
	http.ResponseWriter
	*visitor
	server      *Server
	start, body *ration.Share
	answered    bool
}

// WriteHeader closes a connection whose next request could be too old to date.
func (x *Exchange) WriteHeader(status int) {
	if x.answered = true; x.socket.Age() > maxReusedAge {
		x.Header().Set("Connection", "close")
	}
	x.ResponseWriter.WriteHeader(status)
}

func (x *Exchange) Write(data []byte) (int, error) {
	if !x.answered {
		x.WriteHeader(http.StatusOK)
	}
	x.connection.Await(TransferLimit)
	x.start.Await(TransferLimit)
	x.body.Await(TransferLimit)
	return x.ResponseWriter.Write(data)
}

// Unwrap is for http.ResponseController.
func (x *Exchange) Unwrap() http.ResponseWriter { return x.ResponseWriter }

// CutOff ends the connection at once.
func (x *Exchange) CutOff() { x.cutOff() }

// Admitted says that the handler now accounts for a body of up to ration.SmallBytes.
func (x *Exchange) Admitted() { x.start.Release() }

func (x *Exchange) end() {
	x.start.Release()
	x.body.Release()
	x.connection.Await(TransferLimit) // the server has yet to flush, and to skip what was not read
}

// ReadAll reads a body of up to limit bytes.
func ReadAll(w http.ResponseWriter, r *http.Request, buffer *bytes.Buffer, limit int64) (err error) {
	body := http.MaxBytesReader(w, r.Body, limit)
	if x, ok := w.(*Exchange); ok {
		err = x.receive(body, r.ContentLength, buffer, limit)
	} else {
		_, err = buffer.ReadFrom(body)
	}
	switch _, tooLarge := errors.AsType[*http.MaxBytesError](err); {
	case tooLarge:
		return memory.Errorf(memory.TooLarge, "the body has more than %d bytes; send less at a time", limit)
	case err == nil || errors.Is(err, ErrNoRoomForBody):
		return err
	}
	return memory.Errorf(memory.InvalidRequest, "the body did not arrive whole (%v); send it again", err)
}

// receive takes room for a large body only once its beginning has come, so that a
// header alone claims nothing. Length is negative if the client has not told it.
func (x *Exchange) receive(body io.Reader, length int64, buffer *bytes.Buffer, limit int64) error {
	x.connection.Await(TransferLimit)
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
	x.start = x.server.parts.Take(2*min(limit, ration.SmallBytes), ration.Patience, x.cutOff) // the buffer doubles
	if x.start == nil {
		return skip(body, ErrNoRoomForBody)
	}
	x.start.Await(TransferLimit)
	defer x.start.Serve()
	if _, err := buffer.ReadFrom(io.LimitReader(body, ration.SmallBytes-ration.TinyBytes)); err != nil || buffer.Len() <= ration.SmallBytes {
		return err
	}
	if x.body = x.server.bodies.Take(limit, ration.Patience, x.cutOff); x.body == nil {
		return skip(body, ErrNoRoomForBody)
	}
	x.start.Release()
	x.body.Await(TransferLimit)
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
