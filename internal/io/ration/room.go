// Package ration shares out what a server has only so much of: connections,
// and memory for what is on its way in or out.
package ration

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
)

const (
	// SmallBytes is the most that a request or a reply may have without a share of a
	// Room. So large ones never keep the usual ones out.
	SmallBytes = 64 << 10
	// Grace is how long a client may keep a share waiting before others can have it.
	Grace = time.Second
	// Patience lets a newcomer wait until a stalled client can be put out.
	Patience = Grace + 100*time.Millisecond

	retryEvery = 20 * time.Millisecond
)

// A Room is a fixed amount of something that clients hold while the server waits
// for them. When it is full, those who have kept it waiting longest are put out. So
// a slow client is served while there is room, and is in nobody's way when there is
// not. It is safe for concurrent use.
type Room struct {
	size int64

	mu        sync.Mutex
	free      int64
	shares    map[*Share]struct{}
	strangers list.List      // of *Share, in the order in which they became so
	turnAt    time.Duration  // of the latest newcomer to a full Room
	byKey     map[string]int // how many shares each API key has
	keyed     int            // the sum of those
	crowded   atomic.Bool    // see Vouch
}

// NewRoom returns an empty Room.
func NewRoom(size int64) *Room {
	return &Room{size: size, free: size, shares: map[*Share]struct{}{}, byKey: map[string]int{}}
}

// A Share is a part of a Room. A nil Share holds nothing.
type Share struct {
	room  *Room
	size  int64
	evict func()
	// On host.Elapsed, while the server waits for the client; otherwise zero.
	since, until atomic.Int64

	strangerSince  atomic.Int64 // likewise; zero unless it is among the strangers
	amongStrangers *list.Element
	key            string // of its last request
}

// Take returns a share, or nil if there is no room within patience. More than
// there is in all takes the whole Room. Evict must cut the client off, and must not
// block or call the Room.
func (r *Room) Take(size int64, patience time.Duration, evict func()) *Share {
	for start := host.Elapsed(); ; time.Sleep(retryEvery) {
		now := host.Elapsed()
		if s := r.take(min(size, r.size), now, evict); s != nil || now-start >= patience {
			return s
		}
	}
}

func (r *Room) take(size int64, now time.Duration, evict func()) *Share {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.free < size {
		out := r.unwelcome(now)
		if out == nil {
			out = r.slowest(now - Grace)
		}
		if out == nil {
			return nil
		}
		r.remove(out)
		out.evict()
	}
	s := &Share{room: r, size: size, evict: evict}
	r.free, r.shares[s] = r.free-size, struct{}{}
	return s
}

// slowest returns the share that has waited longest, if since before a time. Of
// thousands, the longest of a sample will do, or each newcomer would pay for all.
func (r *Room) slowest(before time.Duration) (slowest *Share) {
	const sample = 256
	seen := 0
	for s := range r.shares {
		if seen++; seen > sample && slowest != nil {
			break
		}
		if since := time.Duration(s.since.Load()); since != 0 && since < before {
			slowest, before = s, since
		}
	}
	return slowest
}

func (r *Room) remove(s *Share) {
	if _, held := r.shares[s]; held {
		delete(r.shares, s)
		r.free += s.size
		s.leaveStrangers()
		r.countKey(s.key, -1)
		r.noteCrowd()
	}
}

// NearlyFull reports whether under a quarter is free.
func (r *Room) NearlyFull() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.free < r.size/4
}

// Patrol calls Expire on the rooms every second until ctx ends.
func Patrol(ctx context.Context, rooms ...*Room) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		for _, room := range rooms {
			room.Expire(host.Elapsed())
		}
	}
}

// Expire evicts the clients whose time was up before now, which is on host.Elapsed.
func (r *Room) Expire(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for s := range r.shares {
		if until := time.Duration(s.until.Load()); until != 0 && until < now {
			r.remove(s)
			s.evict()
		}
	}
}

// Await notes that from now on the server waits for the client, for at most limit.
func (s *Share) Await(limit time.Duration) {
	if s != nil {
		now := host.Elapsed()
		s.since.Store(int64(max(now, 1)))
		s.until.Store(int64(now + limit))
	}
}

// Serve notes that the client waits for the server. It is not evicted meanwhile.
func (s *Share) Serve() {
	if s != nil {
		s.since.Store(0)
		s.until.Store(0)
	}
}

// Release gives the share back, unless it has been already.
func (s *Share) Release() {
	if s != nil {
		s.room.mu.Lock()
		defer s.room.mu.Unlock()
		s.room.remove(s)
	}
}
