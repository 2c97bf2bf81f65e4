package node

import (
	"sync/atomic"

	"github.com/lanternway/lethe/internal/memory"
)

// maxHeldRequests bounds those that a node has taken and not yet answered.
const maxHeldRequests = 16 << 10

var errOverloaded = memory.Errorf(memory.Overloaded, "the node has too many requests in hand; try again shortly")

// load counts the requests that were not answered at once.
type load struct {
	maxBytes        int64
	requests, bytes atomic.Int64
}

// admit returns the reply function of a request that will be answered later, or
// false if the node has too many.
func (l *load) admit(size int, reply func([]byte)) (func([]byte), bool) {
	release := func() {
		l.requests.Add(-1)
		l.bytes.Add(-int64(size))
	}
	if requests, bytes := l.requests.Add(1), l.bytes.Add(int64(size)); requests > maxHeldRequests || bytes > l.maxBytes {
		release()
		return reply, false
	}
	return func(frame []byte) {
		reply(frame)
		release()
	}, true
}

func (l *load) idle() bool { return l.requests.Load() == 0 }
