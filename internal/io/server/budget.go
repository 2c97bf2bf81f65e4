package server

import "github.com/lanternway/lethe/internal/io/disk"

const (
	programBytes     = 48 << 20 // the binary's own pages, its threads, and what Pebble takes beside its cache
	leastUsableBytes = 80 << 20 // with less, a busy follower reloads its owners too often to keep up
	baseHeapBytes    = 26 << 20 // buffers and the runtime's own, whatever the caches hold
	minOwnersBytes   = 4 << 20
	liveTenths       = 6 // of the heap, at most

	// A start reads the whole commit log, so its files do not grow with the node's memory.
	logFileBytes = 8 << 20
)

// A budget divides a node's memory.
type budget struct {
	store  int64 // blocks and memtables
	owners int64 // their tails and caches
	heap   int64 // Go's, with the garbage and the requests in hand
}

func divide(memoryBytes int64) budget {
	usable := max(memoryBytes-programBytes, min(memoryBytes*5/6, leastUsableBytes))
	b := budget{store: usable / 8, heap: usable * 7 / 8} // Go's limit is soft, so bursts need the rest
	live := int64(baseHeapBytes)
	if disk.OffHeap {
		b.heap -= b.store
	} else {
		live += b.store
	}
	// The collector runs without pause once what is live nears its limit, so in a
	// small node the owners' caches give way. In the very smallest the room for the
	// binary's pages does too, which are the kernel's cache of a file.
	b.owners = max(min(usable*2/5, b.heap*liveTenths/10-live), minOwnersBytes)
	b.heap = max(b.heap, min((live+b.owners)*10/liveTenths, b.heap+memoryBytes/6))
	return b
}

// outboxBytes bounds the mail that waits for one peer's socket. As much again may be being written.
func (b budget) outboxBytes() int { return int(min(max(b.owners/8, 2<<20), 16<<20)) }
