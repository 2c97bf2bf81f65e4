package session

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// Older nodes would answer by older rules, so a Session takes no lease until it
// has seen the store floor reach its window. A floor never falls.

// belowWindow is true until then. The caller holds the lock.
func (s *Session) belowWindow() bool { return s.storeFloor < s.config.Versions.Store.OldestFloor() }

// askFloor stands in for a grant, and returns when to look again.
func (s *Session) askFloor(l *lease, now time.Duration) (next time.Duration) {
	if at := l.askedAt + renewalGap; s.storeFloor != 0 && now < at {
		return at
	}
	l.busy, l.askedAt = true, now
	var reply wire.Reply
	s.run(s.Control(&wire.Call{Verb: wire.GetFloor, Fleet: memory.StoreFleet}, &reply, nil), func(err *memory.Error) {
		if f := reply.Floor; f != nil && f.State == wire.Fencing { // which cannot be undone, but may wait long for a backup target
			s.storeFloor = f.Target
		} else if f != nil {
			s.storeFloor = f.Floor
		}
		l.settle(wire.GrantLease, nil, err)
		s.announce()
	})
	return never
}

func (s *Session) whyNoLease() *memory.Error {
	if s.storeFloor == 0 || !s.belowWindow() {
		return errNoLease
	}
	own := s.config.Versions.Store
	return memory.Errorf(memory.Unavailable, "this process has store version %d, and the cluster's store floor is %d; "+
		"upgrade the nodes first, so that it reaches %d; `lethe status` says what that waits for", own, s.storeFloor, own.OldestFloor())
}
