package evidence

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A read that waits long for its owner's epoch lapses, and is repeated. If that owner's erases follow one
// another, the repeat waits too, and no guard ever holds the latest epoch. So once a slow shipment has held
// replies back, the owner's new erases wait for those replies, and then leave a pause for their callers.
// A target that is away ends no shipment, and so delays no erase from hiding its memories.

const (
	slowShipment = wire.MaxValidity * 4 / 5 // a shorter wait fits the longest validity, which the repeats reach
	erasesPause  = 250 * time.Millisecond

	// LongestEraseDelay bounds the wait of one erase.
	LongestEraseDelay = patience
)

// heldReplies are those of one owner.
type heldReplies struct {
	count      int
	releasedAt time.Duration // by the last slow shipment, or zero
}

// DelaysErases reports whether an owner's new erase should wait before it is logged.
func (s *Shipper) DelaysErases(place memory.Hash, now time.Duration) bool {
	held := s.held[place]
	return held != nil && held.releasedAt != 0 && (held.count > 0 || now < held.releasedAt+erasesPause)
}

// HoldsReplies reports whether DelaysErases may be true for any owner.
func (s *Shipper) HoldsReplies() bool { return len(s.held) > 0 }

// holdReply counts a reply until its release is called.
func (s *Shipper) holdReply(place memory.Hash) (release func(shipped bool)) {
	held, since := s.held[place], s.loop.Now()
	if held == nil {
		held = new(heldReplies)
		s.held[place] = held
	}
	held.count++
	return func(shipped bool) {
		now := s.loop.Now()
		held.count--
		switch {
		case !shipped:
			held.releasedAt = 0
		case now-since >= slowShipment:
			held.releasedAt = now
			s.loop.At(now+patience, func(now time.Duration) { s.forgetHeld(place, now) })
		}
		s.forgetHeld(place, now)
	}
}

func (s *Shipper) forgetHeld(place memory.Hash, now time.Duration) {
	held := s.held[place]
	if held != nil && held.count == 0 && (held.releasedAt == 0 || now >= held.releasedAt+patience) {
		delete(s.held, place)
	}
}
