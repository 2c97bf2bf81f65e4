package transport

import (
	"errors"
	"sync"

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
