package httpserver

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/io/ration"
)

// recordBytes is the most that TLS sends at a time.
const recordBytes = 16 << 10

// A reply is what has been written to an Exchange.
type reply struct {
	fields
	begun bool
	last  bool // on its connection

	// Its body has a length, comes in chunks, is left out, or else ends with the connection.
	owed            int64 // negative without a length
	chunked, silent bool

	unsent *bytes.Buffer // from buffers, or nil
	err    error
}

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func (r *reply) out() *bytes.Buffer {
	if r.unsent == nil {
		r.unsent = buffers.Get().(*bytes.Buffer)
	}
	return r.unsent
}

func (r *reply) add(texts ...string) {
	out := r.out()
	for _, text := range texts {
		out.WriteString(text)
	}
}

// WriteHeader implements http.ResponseWriter, for final statuses.
func (x *Exchange) WriteHeader(status int) {
	r := &x.reply
	if r.begun {
		return
	}
	r.begun, r.owed, r.last = true, -1, !x.body.abandon() || x.isLast()
	r.silent = x.request.Method == http.MethodHead || status == http.StatusNoContent || status == http.StatusNotModified
	r.takeHeader()
	switch length := r.length(); {
	case r.silent:
	case length >= 0:
		r.owed = length
	case x.request.ProtoMinor > 0:
		r.chunked = true
		r.set("Transfer-Encoding", "chunked")
	default:
		r.last = true
	}
	if r.last {
		r.set("Connection", "close")
	} else if x.request.ProtoMinor == 0 {
		r.set("Connection", "keep-alive")
	}
	if r.find("Date") == nil {
		r.set("Date", machineDates.Of(time.Now()))
	}

	r.add("HTTP/1.1 ", strconv.Itoa(status), " ", http.StatusText(status), "\r\n")
	r.out().Write(r.appendTo(x.trace.appendTo(r.out().AvailableBuffer())))
	r.add("\r\n")
}

// isLast includes a connection whose next request could be too old to date.
func (x *Exchange) isLast() bool {
	select {
	case <-x.stopping:
		return true
	default:
		return x.request.Close || x.yields || x.socket.Age() > maxReusedAge
	}
}

// Write sends the head together with the body's start, and keeps small pieces until more come.
func (x *Exchange) Write(data []byte) (int, error) {
	r := &x.reply
	switch x.WriteHeader(http.StatusOK); {
	case r.silent, len(data) == 0:
		return len(data), nil
	case r.owed >= int64(len(data)):
		r.owed -= int64(len(data))
	case r.owed >= 0:
		return 0, http.ErrContentLength
	case r.chunked:
		fmt.Fprintf(r.out(), "%x\r\n", len(data))
		defer r.add("\r\n")
	}
	if r.owed != 0 && r.out().Len()+len(data) <= ration.TinyBytes {
		return r.out().Write(data)
	}
	if x.send(data); r.err != nil {
		return 0, r.err
	}
	return len(data), nil
}

// Flush implements http.Flusher.
func (x *Exchange) Flush() {
	if x.WriteHeader(http.StatusOK); x.reply.unsent != nil {
		x.send(nil)
	}
}

// send sends what is unsent, and then the data. After a failure it drops both.
func (x *Exchange) send(data []byte) {
	r := &x.reply
	x.connection.Await(TransferLimit)
	x.forStart.Await(TransferLimit)
	x.forBody.Await(TransferLimit)
	switch secured, _ := x.stream.(*tls.Conn); {
	case r.err != nil:
	case secured == nil:
		r.err = x.socket.send(r.out().Bytes(), data)
	default:
		joined, _ := r.out().Write(data[:min(len(data), max(recordBytes-r.out().Len(), 0))])
		if _, r.err = secured.Write(r.out().Bytes()); r.err == nil && joined < len(data) {
			_, r.err = secured.Write(data[joined:])
		}
	}
	r.out().Reset()
	buffers.Put(r.unsent)
	r.unsent = nil
}

// endReply reports whether the reply has been sent whole, and another may follow.
func (x *Exchange) endReply() bool {
	r := &x.reply
	if x.WriteHeader(http.StatusOK); r.chunked {
		r.add("0\r\n\r\n")
	}
	x.Flush()
	return r.err == nil && r.owed <= 0 && !r.last
}

// Dates spares most replies the formatting of one clock's time.
type Dates struct{ latest atomic.Pointer[date] }

type date struct {
	second int64
	text   string
}

var machineDates Dates

// Of returns the value of a Date header.
func (d *Dates) Of(now time.Time) string {
	latest := d.latest.Load()
	if latest == nil || latest.second != now.Unix() {
		latest = &date{now.Unix(), now.UTC().Format(http.TimeFormat)}
		d.latest.Store(latest)
	}
	return latest.text
}
