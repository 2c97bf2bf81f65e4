package httpserver

import (
	"bytes"
	"errors"
	"io"
	"net/http"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/ration"
)

// maxSkippedBytes of a body that its handler has left are read to keep the connection.
const maxSkippedBytes = 256 << 10

// ErrNoRoomForBody refuses a large request.
var ErrNoRoomForBody = memory.Errorf(memory.Overloaded, "this gateway has too many large requests in hand; try again shortly, or send less at a time")

// A requestBody knows whether it has been read to its end, which is where the next request begins.
type requestBody struct {
	source  io.Reader
	length  int64     // negative if the client has not told it
	invitee io.Writer // a client that awaits leave to send it
	ended   error     // io.EOF if it has come whole
}

func (b *requestBody) Read(buffer []byte) (n int, _ error) {
	if b.invitee != nil {
		_, b.ended = io.WriteString(b.invitee, "HTTP/1.1 100 Continue\r\n\r\n")
		b.invitee = nil
	}
	if b.ended == nil {
		n, b.ended = b.source.Read(buffer)
	}
	return n, b.ended
}

func (*requestBody) Close() error { return nil }

// abandon comes before the reply. It reports whether the connection's next request can still be found.
func (b *requestBody) abandon() bool {
	if b.invitee != nil { // it may send the body all the same, or not
		b.invitee, b.ended = nil, http.ErrBodyReadAfterClose
	}
	return b.whole() || b.ended == nil && b.length >= 0 && b.length <= maxSkippedBytes
}

func (b *requestBody) whole() bool { return errors.Is(b.ended, io.EOF) }

// ReadAll reads a body of up to limit bytes.
func ReadAll(w http.ResponseWriter, r *http.Request, buffer *bytes.Buffer, limit int64) (err error) {
	switch x, connected := w.(*Exchange); {
	case !connected:
		_, err = buffer.ReadFrom(http.MaxBytesReader(w, r.Body, limit))
	case r.ContentLength >= 0 && r.ContentLength <= limit:
		err = x.receive(r.Body, r.ContentLength, buffer, limit)
	default:
		err = x.receive(http.MaxBytesReader(w, r.Body, limit), r.ContentLength, buffer, limit)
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
	if limit <= ration.TinyBytes {
		_, err := buffer.ReadFrom(body)
		return err
	}
	if _, err := buffer.ReadFrom(io.LimitReader(body, ration.TinyBytes+1)); err != nil || buffer.Len() <= ration.TinyBytes {
		return err
	}
	x.forStart = x.server.parts.Take(2*min(limit, ration.SmallBytes), ration.Patience, x.cutOff) // the buffer doubles
	if x.forStart == nil {
		return skip(body, ErrNoRoomForBody)
	}
	x.forStart.Await(TransferLimit)
	defer x.forStart.Serve()
	if _, err := buffer.ReadFrom(io.LimitReader(body, ration.SmallBytes-ration.TinyBytes)); err != nil || buffer.Len() <= ration.SmallBytes {
		return err
	}
	if x.forBody = x.server.bodies.Take(limit, ration.Patience, x.cutOff); x.forBody == nil {
		return skip(body, ErrNoRoomForBody)
	}
	if x.forStart.Release(); x.server.BeforeLargeBody != nil {
		x.server.BeforeLargeBody(x.request.Context())
	}
	x.forBody.Await(TransferLimit)
	defer x.forBody.Serve()
	buffer.Grow(max(int(length)-buffer.Len(), 0) + bytes.MinRead)
	_, err := buffer.ReadFrom(body)
	return err
}

// skip drops a body that is refused. Many clients read no reply until they have sent it all.
func skip(body io.Reader, refusal error) error {
	_, _ = io.Copy(io.Discard, body)
	return refusal
}
