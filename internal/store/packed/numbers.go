package packed

import (
	"maps"
	"sync"
)

// numbers gives out the segments' numbers. It also knows the segments of Arrivals, which a
// census must neither miss nor retire. It is safe for concurrent use.
type numbers struct {
	mu      sync.Mutex
	last    uint32
	held    map[uint32]bool
	arrived map[uint32]int64 // the sizes of those among them that the next Job takes over
}

func (n *numbers) init(existing map[uint32]int64) {
	n.held, n.arrived = map[uint32]bool{}, map[uint32]int64{}
	for segment := range existing {
		n.last = max(n.last, segment)
	}
}

func (n *numbers) newest() uint32 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.last
}

func (n *numbers) forJob() uint32 {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.last++
	return n.last
}

func (n *numbers) forArrival() uint32 {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.last++
	n.held[n.last] = true
	return n.last
}

func (n *numbers) arriving(segment uint32) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.held[segment]
}

// keep ends an Arrival's hold on segments that roots lead into.
func (n *numbers) keep(sizes map[uint32]int64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.Copy(n.arrived, sizes)
}

// release ends its hold on one that nothing leads into.
func (n *numbers) release(segment uint32) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.held, segment)
}

// handOver adds what has arrived to the Store's segments, between two Jobs.
func (n *numbers) handOver(sizes map[uint32]int64) (added bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for segment, size := range n.arrived {
		sizes[segment], added = size, true
		delete(n.held, segment)
	}
	clear(n.arrived)
	return added
}
