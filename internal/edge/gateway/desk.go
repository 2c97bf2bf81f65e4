package gateway

import (
	"bytes"
	"sync"

	"github.com/lanternway/lethe/client"
	"github.com/lanternway/lethe/internal/edge/api"
)

// A desk has room for a call's body and its reply, and is then used for another.
type desk struct {
	buffer   bytes.Buffer
	memories []api.Memory
	expected int // bytes of the reply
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

// expect counts a memory of the reply, which may be nil.
func (d *desk) expect(m *client.Memory) {
	const fieldsBytes, numberBytes = 128, len("-1.23456789e-10,")
	if d == nil || m == nil {
		return
	}
	d.expected += bytesOf(m) + fieldsBytes + numberBytes*len(m.Embedding)*(1+len(m.MoreEmbeddings))
}

// encode replaces what the buffer holds. A large reply gets its room at once, since to grow would take over twice as much.
func (d *desk) encode(buffer *bytes.Buffer, reply any) {
	if buffer.Reset(); d != nil {
		if d.expected > keptBytes {
			buffer.Grow(d.expected)
		}
		d.expected = 0
	}
	*buffer = *bytes.NewBuffer(api.Append(buffer.AvailableBuffer(), reply)) // it may have outgrown the old one
}

func (d *desk) clear() {
	if d.buffer.Cap() <= keptBytes {
		d.buffer.Reset()
		clear(d.memories)
		d.memories, d.expected = d.memories[:0], 0
		desks.Put(d)
	}
}
