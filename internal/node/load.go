package node

import (
	"hash/crc32"
	"sync/atomic"
	"unsafe"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// decodedOpBytes is what each operation of a request takes in memory, besides its part of the body.
const decodedOpBytes = int(unsafe.Sizeof(wire.Op{}))

var errOverloaded = memory.Errorf(memory.Overloaded, "the node has too many requests in hand; try again shortly")

// load counts the requests that were not answered at once.
type load struct {
	maxRequests, maxBytes int64
	requests, bytes       atomic.Int64
	// byOwner is in bytes, with each request weighed as its part of the limit too.
	// Owners share slots.
	byOwner [1024]atomic.Int64
}

// fit sizes the load for a node's caches. A request takes over 2 KiB however small it is,
// and a write in the log several times its own size.
func (l *load) fit(cacheBytes int64) {
	l.maxRequests = min(max(cacheBytes/(4<<10), 2<<10), 16<<10)
	l.maxBytes = max(cacheBytes/4, 4<<20)
}

// A shardLoad is one shard's part of the load.
type shardLoad struct{ requests, bytes atomic.Int64 }

// admitTo is admitFor for a shard's request. A shard holds at most twice what is still free, so
// however many are stuck, there is room for the few requests of one that is not.
func (l *load) admitTo(s *shardLoad, owner string, size int, reply func([]byte)) (func([]byte), bool) {
	if s.requests.Load() > 2*(l.maxRequests-l.requests.Load()) || s.bytes.Load() > 2*(l.maxBytes-l.bytes.Load()) {
		return reply, false
	}
	release, ok := l.admitFor(owner, size, func(frame []byte) {
		s.requests.Add(-1)
		s.bytes.Add(-int64(size))
		reply(frame)
	})
	if !ok {
		return reply, false
	}
	s.requests.Add(1)
	s.bytes.Add(int64(size))
	return release, true
}

// admitFor is admit for an owner's request. Once the node is a quarter full it
// refuses the owners who hold much of that, and keeps the rest for the others.
func (l *load) admitFor(owner string, size int, reply func([]byte)) (func([]byte), bool) {
	held, weight := &l.byOwner[crc32.ChecksumIEEE([]byte(owner))%uint32(len(l.byOwner))], int64(size)+l.maxBytes/l.maxRequests
	if held.Load() > l.maxBytes/64 && (l.requests.Load() > l.maxRequests/4 || l.bytes.Load() > l.maxBytes/4) {
		return reply, false
	}
	release, ok := l.admit(size, func(frame []byte) {
		held.Add(-weight)
		reply(frame)
	})
	if !ok {
		return reply, false
	}
	held.Add(weight)
	return release, true
}

// admit returns the reply function of a request that will be answered later, or
// false if the node has too many. The last may pass maxBytes, so that one of any size can be taken.
func (l *load) admit(size int, reply func([]byte)) (func([]byte), bool) {
	release := func() {
		l.requests.Add(-1)
		l.bytes.Add(-int64(size))
	}
	if requests, bytes := l.requests.Add(1), l.bytes.Add(int64(size)); requests > l.maxRequests || bytes-int64(size) > l.maxBytes {
		release()
		return reply, false
	}
	return func(frame []byte) {
		reply(frame)
		release()
	}, true
}

func (l *load) crowded() bool {
	return l.requests.Load() > l.maxRequests/2 || l.bytes.Load() > l.maxBytes/2
}

func (l *load) idle() bool { return l.requests.Load() == 0 }
