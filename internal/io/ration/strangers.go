package ration

import (
	"time"

	"github.com/lanternway/lethe/internal/io/brake"
	"github.com/lanternway/lethe/internal/io/host"
)

// A connection is a stranger's until a request on it shows a key, and again after one that shows none.
// Strangers are the first to be put out of a full Room, however busy they keep their connections.

// Strangers who have over one part in strangersPart get no Grace, or they could keep the Room by connecting anew.
const strangersPart = 8

// TakeForStranger is Take for one new connection.
func (r *Room) TakeForStranger(evict func()) *Share {
	s := r.Take(1, 0, evict)
	s.SetKnown(false)
	return s
}

// AwaitTurn comes before a server with TLS accepts a connection. It has a Room that strangers have filled change
// hands about once in a Grace, or their buffers would pile up faster than they are freed. Newcomers
// wait outside, since one that waited with a share would be put out before its turn.
func (r *Room) AwaitTurn() {
	const overslept = 10 * time.Millisecond // which later turns make up for
	now := host.Elapsed()
	r.mu.Lock()
	if r.free == 0 && int64(r.strangers.Len()) > r.size/strangersPart {
		r.turnAt = max(r.turnAt, now-overslept) + Grace/time.Duration(r.size)
	}
	wait := r.turnAt - now
	r.mu.Unlock()
	time.Sleep(wait)
	brake.Wait()
}

// SetKnown notes whether the client has shown who it is. It takes no lock unless that is news.
func (s *Share) SetKnown(known bool) {
	if s == nil || known != s.isStrangers() {
		return
	}
	s.room.mu.Lock()
	defer s.room.mu.Unlock()
	s.setKnown(known)
}

func (s *Share) isStrangers() bool { return s.strangerSince.Load() != 0 }

func (s *Share) setKnown(known bool) {
	r := s.room
	s.leaveStrangers()
	if _, held := r.shares[s]; held && !known {
		s.amongStrangers = r.strangers.PushBack(s)
		s.strangerSince.Store(int64(max(host.Elapsed(), 1)))
	}
	r.noteCrowd()
}

func (s *Share) leaveStrangers() {
	if s.strangerSince.Swap(0) != 0 {
		s.room.strangers.Remove(s.amongStrangers)
	}
}

// unwelcome returns the oldest stranger's share, if it may be put out.
func (r *Room) unwelcome(now time.Duration) *Share {
	if r.strangers.Len() == 0 {
		return nil
	}
	oldest := r.strangers.Front().Value.(*Share)
	if int64(r.strangers.Len()) > r.size/strangersPart || now-time.Duration(oldest.strangerSince.Load()) > Grace {
		return oldest
	}
	return nil
}
