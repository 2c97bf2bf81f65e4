package httpserver

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/io/ration"
)

// An Exchange is one request on a connection. The calls that a tool makes inside
// the gateway have none, and count as part of the request that they serve.
type Exchange struct {
	*visitor
	request           *http.Request
	body              requestBody
	forStart, forBody *ration.Share
	reply             reply
	trace             trace
	stopping          <-chan struct{} // the server is
	vouched           bool
	yields            bool // its connection ends after it, to make room for other keys

	// For the watch.
	cancel   context.CancelFunc
	deadline atomic.Pointer[time.Time]
	seen     bool
	hungUp   atomic.Bool
}

func newExchange(serving context.Context, v *visitor, r *http.Request, cancel context.CancelFunc) *Exchange {
	x := &Exchange{visitor: v, request: r, body: requestBody{source: r.Body, length: r.ContentLength}, stopping: serving.Done(), cancel: cancel}
	if r.Body == http.NoBody {
		x.body.ended = io.EOF
	} else if expected := r.Header["Expect"]; r.ProtoMinor > 0 && len(expected) > 0 && expected[0] != "" {
		x.body.invitee = v.stream
	}
	r.Body = &x.body
	return x
}

// CutOff ends the connection at once.
func (x *Exchange) CutOff() { x.cutOff() }

// Vouch says that the caller has shown a key, so that its connection is no stranger's.
// The key is empty in a cluster that has none.
func (x *Exchange) Vouch(key string) {
	x.vouched, x.yields = true, x.connection.Vouch(key)
}

// KeepsOthersOut reports whether the request, as one of so many that wait, holds what will soon be used up.
func (x *Exchange) KeepsOthersOut(waiting int64) bool {
	s := x.server
	switch {
	case waiting > s.mostConnections*3/4:
		return true
	case x.forBody != nil:
		return s.bodies.NearlyFull()
	}
	return x.forStart != nil && s.parts.NearlyFull()
}

// Admitted says that the handler now accounts for a body of up to ration.SmallBytes.
func (x *Exchange) Admitted() {
	x.forStart.Release()
	x.trace.noteAdmission()
}

// SendWhile asks mayShow just before each system call that sends some of what write
// writes. Once that says no, the connection ends, and its client finds the reply cut short.
func (x *Exchange) SendWhile(mayShow func() bool, write func()) {
	x.socket.gate.Store(&mayShow)
	defer x.socket.gate.Store(nil)
	write()
	x.Flush()
}

// finish follows the handler. It reports whether the connection can take another request.
func (x *Exchange) finish() bool {
	if !x.endReply() {
		return false
	}
	if !x.body.whole() {
		_, _ = io.Copy(io.Discard, &x.body)
	}
	return x.body.whole()
}

func (x *Exchange) end() {
	x.serving.Store(nil)
	x.cancel()
	x.forStart.Release()
	x.forBody.Release()
}
