package session

import (
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A node of the previous store version may drop or misread a field that is new, and answer all the same.
// So no request leaves before the store floor is known to be what wire.Request.Needs says. A lease tells
// of a raise only at its next renewal, so a floor that seems too low is asked for again.

// floorOfALease is the least that a call with a lease can count on. It gets one while a raise into the window
// still fences, and so while an evicted node may answer. See window.go.
var floorOfALease = memory.StoreVersion.OldestFloor() - 1

var errFloorUnknown = memory.Errorf(memory.Unavailable, "the control group has not said whether the store floor has reached what this request uses")

// A floorQuery asks the control group for all calls that wait.
type floorQuery struct {
	wanted, busy bool
	answered     bool
	askedAt      time.Duration  // of the latest answer
	floor        memory.Version // that it gave
	refusal      *memory.Error  // in its place
}

// StoreFloor returns a store floor that every shard has reached, or zero if none is known.
func (s *Session) StoreFloor() memory.Version { return memory.Version(s.reachedFloor.Load()) }

// noteFloor is called with the lock held.
func (s *Session) noteFloor(floor memory.Version) {
	s.reachedFloor.Store(uint32(max(floor, s.StoreFloor())))
}

// fitFloor reports whether the request may be sent. If not, the call has failed or must wait.
func (j *dataJob) fitFloor(c *Call) bool {
	floor := max(c.session.StoreFloor(), floorOfALease)
	if floor >= memory.StoreVersion || floor >= j.attempt.Needs() {
		return true
	}
	floor, known := c.session.floorSinceStart(c)
	if !known {
		return false
	}
	if needs := j.attempt.Needs(); needs > floor {
		c.fail(wire.ErrNeedsFloor(needs))
		return false
	}
	return true
}

// floorSinceStart returns the store floor as it was at some time during the call. Until that is known, the call has failed or must wait.
func (s *Session) floorSinceStart(c *Call) (_ memory.Version, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	q := &s.floorQuery
	switch {
	case !q.answered || q.askedAt < c.started:
		q.wanted, c.obstacle = true, errFloorUnknown
		s.tickAt(0)
	case q.refusal != nil:
		c.fail(q.refusal)
	default:
		return q.floor, true
	}
	return 0, false
}

func (s *Session) tendFloorQuery(now time.Duration) {
	q := &s.floorQuery
	if !q.wanted || q.busy || s.closed.Load() {
		return
	}
	q.busy = true
	var reply wire.Reply
	s.run(s.Control(&wire.Call{Verb: wire.GetFloor, Fleet: memory.StoreFleet}, &reply, nil), func(err *memory.Error) {
		q.busy, q.wanted = false, false // calls that still wait will say so again
		if f := reply.Floor; f != nil {
			s.noteFloor(f.Floor)
			*q = floorQuery{answered: true, askedAt: now, floor: servedFloor(f)}
		} else if err != nil && !isPassing(err.Code) {
			*q = floorQuery{answered: true, askedAt: now, refusal: err}
		}
		s.announce()
	})
}

// servedFloor is the floor of every shard that serves. In the rise from below the window, that is where the rise goes.
func servedFloor(f *wire.FloorStatus) memory.Version {
	if f.Floor <= floorOfALease && f.Target >= memory.StoreVersion.EntryFloor() {
		return f.Target
	}
	return max(f.Floor, floorOfALease)
}
