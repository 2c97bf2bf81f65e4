package packed

import (
	"math/bits"
	"sync"
)

// Most values are loaded for one turn, and are soon evicted. New memory for each would be three quarters
// of what a node allocates. So an evicted value's buffer takes a later one, if the cache knows all who have seen it.
const (
	leastReusedBits, mostReusedBits = 11, 18 // of a buffer's size
	stepBits                        = 3      // sizes are an eighth apart
)

var spareBuffers [(mostReusedBits - leastReusedBits) << stepBits]sync.Pool

// classOf rounds a size up. It returns no pool if such buffers are not used again.
func classOf(size int) (rounded int, _ *sync.Pool) {
	order := bits.Len(uint(size-1)) - 1
	if order < leastReusedBits || order >= mostReusedBits {
		return size, nil
	}
	shift := order - stepBits
	step := (size - 1) >> shift
	return (step + 1) << shift, &spareBuffers[(order-leastReusedBits)<<stepBits+step-1<<stepBits]
}

// usedBuffer may hold any bytes.
func usedBuffer(size int) []byte {
	rounded, pool := classOf(size)
	if pool != nil {
		if buffer, found := pool.Get().(*[]byte); found {
			return (*buffer)[:size]
		}
	}
	return make([]byte, size, rounded)
}

// recycle takes what usedBuffer has returned.
func recycle(buffer []byte) {
	if _, pool := classOf(cap(buffer)); pool != nil {
		pool.Put(&buffer)
	}
}

// A loan is the cached values that one reader has. None is recycled until it ends.
type loan struct {
	items [2 * maxCachedLoads]*item
	count int
}

func (l *loan) hasRoom() bool { return l != nil && l.count < len(l.items) }

func (l *loan) find(key cacheKey) (value []byte, found bool) {
	for i := 0; l != nil && i < l.count; i++ {
		if l.items[i].key == key {
			return l.items[i].value, true
		}
	}
	return nil, false
}

// take needs the lock of the item's stripe. A reader without a loan may keep the value for good.
func (l *loan) take(it *item) {
	if !l.hasRoom() {
		it.kept.Store(true)
		return
	}
	it.loans.Add(1)
	l.items[l.count] = it
	l.count++
}

func (l *loan) end() {
	for _, it := range l.items[:l.count] {
		it.loans.Add(-1)
	}
	*l = loan{}
}
