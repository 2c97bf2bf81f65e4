package ration

import (
	"maps"
	"net/netip"
	"time"

	"github.com/lanternway/lethe/internal/io/host"
)

// A client with more callers than it may keep connections dials for nearly every call. If each of those were
// let in only to yield, their handshakes would take the processors, and put each other out. So most are turned away,
// which costs little, and the client's calls share the connections that it has. A newcomer's key is unknown, so
// this goes by its address, and only while that has shown one key.

const (
	// Such an address may dial one part in redialsPart of the Room each second, which lets another key show itself.
	redialsPart = 8
	redialsFor  = 10 * time.Second // after a connection of its has yielded
	originsLast = 10 * time.Minute // after their last new connection
)

// An origin is an address whose connections have shown keys.
type origin struct {
	key                  string
	shared               bool // by several keys
	seenAt, limitedUntil time.Duration
	paidUntil            time.Duration // for its dials
}

// TakeForHandshake is TakeForStranger for a connection with TLS.
func (r *Room) TakeForHandshake(from netip.Addr, evict func()) *Share {
	if !r.mayDial(from, host.Elapsed()) {
		return nil
	}
	s := r.TakeForStranger(evict)
	if s != nil {
		s.from = from
	}
	return s
}

func (r *Room) mayDial(from netip.Addr, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	o := r.origins[from]
	if o == nil || o.shared || now >= o.limitedUntil || r.free+int64(r.strangers.Len()) > r.size/4 {
		return true
	}
	if o.paidUntil > now+time.Second {
		return false
	}
	o.paidUntil = max(o.paidUntil, now) + redialsPart*time.Second/time.Duration(r.size)
	return true
}

// noteOrigin needs the lock.
func (s *Share) noteOrigin(yields bool) {
	r, now := s.room, host.Elapsed()
	o := r.origins[s.from]
	if o == nil {
		if !s.from.IsValid() || int64(len(r.origins)) >= r.size {
			return
		}
		o = &origin{key: s.key}
		r.origins[s.from] = o
	}
	if o.seenAt, o.shared = now, o.shared || o.key != s.key; yields {
		o.limitedUntil = now + redialsFor
	}
}

func (r *Room) forgetOrigins(now time.Duration) {
	maps.DeleteFunc(r.origins, func(_ netip.Addr, o *origin) bool { return now-o.seenAt > originsLast })
}
