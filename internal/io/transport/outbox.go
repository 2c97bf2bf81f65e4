package transport

import (
	"errors"
	"net"
	"runtime"
	"sync"

	"github.com/lanternway/lethe/internal/io/ration"
	"github.com/lanternway/lethe/internal/wire"
)

const (
	// maxQueuedBytes bounds what waits for one connection, beside the write under way.
	maxQueuedBytes = 2 * wire.MaxFrameBytes
	// keptBufferBytes is the largest buffer that is kept for another write.
	keptBufferBytes = 1 << 20
)

// buffers are shared, so that a quiet connection holds none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

var errQueueFull = errors.New("the connection's queue is full")

// An outbox gathers the frames bound for one connection, so that one system call
// writes all that arrived since the last.
type outbox struct {
	kick chan bool // has the writer flush; true if the frames have gathered already

	mu       sync.Mutex
	queued   []byte
	borrowed *[]byte         // from buffers, while anything is queued
	shares   []*ration.Share // of what is queued
	lastCall uint64          // the highest call number ever queued
	written  uint64          // the highest handed to the socket; no call above it has left
	closed   bool

	flushing sync.Mutex // held across a write
}

func newOutbox() *outbox { return &outbox{kick: make(chan bool, 1)} }

// add queues a copy of the frame, and reports whether it is the first since a flush.
// Unless it fails, it releases the share, if any, once the frame has gone. It never blocks.
func (o *outbox) add(call uint64, frame []byte, share *ration.Share) (first bool, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.closed:
		return false, net.ErrClosed
	case len(frame) > frameLimit(call):
		return false, wire.ErrFrameTooLarge
	case len(o.queued)+len(frame) > maxQueuedBytes:
		return false, errQueueFull
	}
	if first = len(o.queued) == 0; first {
		o.borrowed = buffers.Get().(*[]byte)
		o.queued = *o.borrowed
	}
	o.queued = appendFrame(o.queued, call, frame)
	o.lastCall = max(o.lastCall, call)
	if share != nil {
		o.shares = append(o.shares, share)
	}
	return first, nil
}

func (o *outbox) size() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.queued)
}

// flushSoon has the writer flush.
func (o *outbox) flushSoon() { o.wakeWriter(false) }

func (o *outbox) wakeWriter(gathered bool) {
	select {
	case o.kick <- gathered:
	default:
	}
}

// flush writes what is queued, and blocks until the socket has taken it.
func (o *outbox) flush(conn net.Conn) error {
	o.flushing.Lock()
	defer o.flushing.Unlock()

	o.mu.Lock()
	batch, borrowed, shares := o.queued, o.borrowed, o.shares
	if len(batch) == 0 {
		o.mu.Unlock()
		return nil
	}
	o.queued, o.borrowed, o.shares, o.written = nil, nil, nil, o.lastCall
	o.mu.Unlock()

	_, err := conn.Write(batch)
	release(shares)
	if cap(batch) <= keptBufferBytes {
		*borrowed = batch[:0]
		buffers.Put(borrowed)
	}
	return err
}

// write is the connection's writer. It returns when a write fails or done is closed.
func (o *outbox) write(conn net.Conn, done <-chan struct{}) error {
	for {
		select {
		case <-done:
			return nil
		case gathered := <-o.kick:
			if !gathered {
				runtime.Gosched() // senders that are about to run share this write
			}
		}
		if err := o.flush(conn); err != nil {
			return err
		}
	}
}

// close drops what is queued, and returns the highest call number that may have left.
func (o *outbox) close() (written uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	release(o.shares)
	o.closed, o.queued, o.shares = true, nil, nil
	return o.written
}

func release(shares []*ration.Share) {
	for _, share := range shares {
		share.Release()
	}
}
