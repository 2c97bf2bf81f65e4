package server

import "github.com/lanternway/lethe/internal/disk"

// programBytes is the memory that the binary's own pages and its threads take.
const programBytes = 40 << 20

// A budget divides a node's memory.
type budget struct {
	store  int64 // blocks and memtables
	owners int64 // their caches
	heap   int64 // Go's, with the garbage and the requests in hand
}

func divide(memoryBytes int64) budget {
	usable := max(memoryBytes-programBytes, memoryBytes*3/4)
	b := budget{store: usable * 3 / 10, owners: usable / 4, heap: usable * 95 / 100}
	if disk.OffHeap {
		b.heap -= b.store
	}
	return b
}
