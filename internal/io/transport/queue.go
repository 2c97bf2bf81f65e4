package transport

import (
	"encoding/binary"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/io/loop"
	"github.com/lanternway/lethe/internal/io/ration"
)

const (
	// flushBytes of replies are written at once, even if more calls are waiting.
	flushBytes = 128 << 10
	// fewReplies cost less to write one by one than to hand to another goroutine.
	fewReplies = 3
)

// A replyQueue gathers a connection's replies, so that one system call writes all that
// are ready. It has no goroutine of its own: whoever has the last of them writes.
type replyQueue struct {
	socket *inbound
	task   *loop.Task // the connection's, or nil

	mu     sync.Mutex
	queued replyBatch
	owed   int  // replies that were promised for later
	corked bool // the reader has a turn, or is about to, and will flush
	closed bool

	// writing is held, by one goroutine after another, until all is written.
	writing sync.Mutex
	sending replyBatch
	rest    []byte // the end of sending
}

// A replyBatch is frames, and the shares of the large ones.
type replyBatch struct {
	frames *[]byte // from buffers; nil if there are none
	shares []*ration.Share
}

func (b *replyBatch) size() int {
	if b.frames == nil {
		return 0
	}
	return len(*b.frames)
}

func (q *replyQueue) cork() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.corked = true
}

// owe notes that a late reply will be added.
func (q *replyQueue) owe() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.owed++
}

// add queues the frame that encode appends, of about size bytes. Unless it fails, it
// releases the share, if any, once the frame has gone. It never waits for the socket.
func (q *replyQueue) add(call uint64, late bool, size int, share *ration.Share, encode func([]byte) []byte) error {
	q.mu.Lock()
	if q.closed || q.queued.size()+size > maxQueuedBytes {
		q.mu.Unlock()
		return net.ErrClosed
	}
	if q.queued.frames == nil {
		q.queued.frames = buffers.Get().(*[]byte)
	}
	start := q.queued.size()
	frames := encode(appendFrame(slices.Grow(*q.queued.frames, headerBytes+size), call, nil))
	binary.BigEndian.PutUint32(frames[start:], uint32(len(frames)-start-headerBytes))
	if *q.queued.frames = frames; share != nil {
		q.queued.shares = append(q.queued.shares, share)
	}
	if late {
		q.owed--
	}
	// If many more are owed, they may be about to follow, and can share a write. A worker
	// that is awake writes all that its pass has brought, in the connection's next turn.
	cheap := q.owed < fewReplies && share == nil
	q.corked = q.corked || q.task != nil && q.task.TryWake(!cheap)
	writes := !q.corked && q.writing.TryLock()
	q.mu.Unlock()

	if writes && (!cheap || !q.push(false)) {
		go func() {
			runtime.Gosched()
			q.drain()
		}()
	}
	return nil
}

func (q *replyQueue) full() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.queued.size() >= flushBytes
}

// flush is for the reader. Its waiting is what slows a caller that does not take its replies.
func (q *replyQueue) flush(beforeWait func()) {
	q.mu.Lock()
	size := q.queued.size()
	writes := size > 0 && q.writing.TryLock()
	q.corked = false
	q.mu.Unlock()
	switch {
	case writes:
		for !q.push(false) {
			if q.sending.frames != nil {
				beforeWait()
				q.drain()
				return
			}
		}
	case size >= flushBytes:
		beforeWait()
		q.writing.Lock()
		q.drain()
	}
}

// push writes one batch. If that leaves nothing for it to write, it gives up writing.
func (q *replyQueue) push(wait bool) (done bool) {
	if q.sending.frames == nil {
		q.mu.Lock()
		q.sending, q.queued = q.queued, replyBatch{}
		q.mu.Unlock()
		if q.sending.frames != nil {
			q.rest = *q.sending.frames
		}
	}
	if q.sending.frames != nil {
		var err error
		if q.rest, err = q.socket.send(q.rest, wait); errors.Is(err, errWouldWait) {
			return false
		} else if err != nil {
			q.socket.cutOff()
		}
		for _, share := range q.sending.shares {
			share.Release()
		}
		recycle(q.sending.frames)
		q.sending, q.rest = replyBatch{}, nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if done = q.corked || q.queued.frames == nil; done {
		q.writing.Unlock()
	}
	return done
}

func (q *replyQueue) drain() {
	for done := false; !done; {
		done = q.push(true)
	}
}

// close writes what is queued, and takes no more.
func (q *replyQueue) close() {
	q.mu.Lock()
	q.closed, q.corked = true, false
	q.mu.Unlock()
	q.writing.Lock()
	q.drain()
}
