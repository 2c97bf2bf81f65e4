package gateway

import (
	"bytes"
	"sync"

	"github.com/lanternway/lethe/internal/edge/api"
)

// A desk has room for a call's body and its reply, and is then used for another.
type desk struct {
	buffer   bytes.Buffer
	memories []api.Memory
}

const keptBytes, keptMemories = 1 << 20, 256

var desks = sync.Pool{New: func() any { return new(desk) }}

// roomFor returns so many empty memories, which last until clear.
func (d *desk) roomFor(count int) []api.Memory {
	if d == nil || len(d.memories)+count > keptMemories {
		return make([]api.Memory, count)
	}
	from, to := len(d.memories), len(d.memories)+count
	d.memories = append(d.memories, make([]api.Memory, count)...)
	return d.memories[from:to:to]
}

func (d *desk) clear() {
	if d.buffer.Cap() <= keptBytes {
		d.buffer.Reset()
		clear(d.memories)
		d.memories = d.memories[:0]
		desks.Put(d)
	}
}
