package packed

import (
	"math"
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/wire"
)

// retired has the segments that no root leads into any more, until the snapshots that may
// still read them are closed. Wipes wait there likewise. It is safe for concurrent use.
type retired struct {
	mu       sync.Mutex
	segments []uint32
	pins     map[*pin]bool
	newest   uint32 // of all segments that roots have led into
	opened   uint64 // pins so far
	wipes    []*wipe
	wiped    []uint32 // their segments, until a Scrub's census hears of it
}

// A pin keeps the segments that one snapshot can read. It need not know them at first, since
// a segment can retire only after the roots have left it.
type pin struct {
	number  uint64
	places  wire.Range
	newest  uint32          // later segments were begun after the snapshot
	left    map[uint32]bool // by the roots of its places, since then
	dropped bool            // some of those roots are gone, so it may need any
}

func (p *pin) holds(segment uint32) bool {
	return segment <= p.newest && (p.dropped || p.left[segment])
}

// pin lasts until unpin. No commit may be under way.
func (r *retired) pin(p *pin, places wire.Range) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.opened++
	*p = pin{number: r.opened, places: places, newest: r.newest}
	r.pins[p] = true
}

// pinOnward is pin for a reader that takes each root as of when it needs it, and so
// may be led into segments that have yet to begin.
func (r *retired) pinOnward(p *pin) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.opened++
	*p = pin{number: r.opened, places: wire.Everywhere, newest: math.MaxUint32}
	r.pins[p] = true
}

func (r *retired) unpin(p *pin) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.pins, p)
}

// follow is part of a commit that changes roots.
func (r *retired) follow(results []result, newest uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.newest = newest
	for p := range r.pins {
		for i := range results {
			if p.places.Contains(results[i].place) {
				p.noteLeft(results[i].dropped)
			}
		}
	}
}

func (p *pin) noteLeft(values []extent) {
	if p.left == nil {
		p.left = map[uint32]bool{}
	}
	for _, at := range values {
		p.left[at.segment] = true
	}
}

// followDrop is part of the commit that deletes the roots of some places.
func (r *retired) followDrop(places wire.Range) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for p := range r.pins {
		p.dropped = p.dropped || p.places.Overlaps(places)
	}
}

func (r *retired) add(segment uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.segments = append(r.segments, segment)
}

func (r *retired) all() []uint32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.segments)
}

// anyOf reports whether one of some segments is retired, and still on disk.
func (r *retired) anyOf(segments map[uint32]bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(r.segments, func(segment uint32) bool { return segments[segment] })
}

// anyPinned reports whether a snapshot keeps any of them.
func (r *retired) anyPinned() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for p := range r.pins {
		if slices.ContainsFunc(r.segments, p.holds) {
			return true
		}
	}
	return false
}

// litter returns the segments that no snapshot can read.
func (r *retired) litter() []uint32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	litter := slices.Clone(r.segments)
	for p := range r.pins {
		if litter = slices.DeleteFunc(litter, p.holds); len(litter) == 0 {
			break
		}
	}
	return litter
}

func (r *retired) forget(removed []uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.segments = slices.DeleteFunc(r.segments, func(segment uint32) bool { return slices.Contains(removed, segment) })
	r.wipes = slices.DeleteFunc(r.wipes, func(w *wipe) bool { return slices.Contains(removed, w.segment) })
}

func (r *retired) pinsOpened() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.opened
}

func (r *retired) addWipes(wipes []*wipe) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wipes = append(r.wipes, wipes...)
}

func (r *retired) wiping() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.wipes) > 0
}

// dueWipe returns one whose values no snapshot can read, or nil.
func (r *retired) dueWipe() *wipe {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, w := range r.wipes {
		held := false
		for p := range r.pins {
			held = held || p.number <= w.pins && p.holds(w.segment)
		}
		if !held {
			return w
		}
	}
	return nil
}

func (r *retired) endWipe(w *wipe, wiped bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wipes = slices.DeleteFunc(r.wipes, func(other *wipe) bool { return other == w })
	if wiped {
		r.wiped = append(r.wiped, w.segment)
	}
}

func (r *retired) takeWiped() (segments []uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	segments, r.wiped = r.wiped, nil
	return segments
}

// HasLitter reports whether RemoveLitter has anything to do.
func (s *Store) HasLitter() bool { return len(s.retired.litter()) > 0 || s.retired.dueWipe() != nil }

// RemoveLitter removes the segments that nothing needs, and wipes the dead values of one other.
// It is slow, and one call at a time may run beside all else.
func (s *Store) RemoveLitter() error {
	litter, w := s.retired.litter(), s.retired.dueWipe()
	if err := s.dropAccounts(litter); err != nil {
		return err
	}
	if err := s.keys.Sync(); err != nil { // or a crash could bring back a root that leads there
		return err
	}
	for _, segment := range litter {
		if err := s.keys.RemoveSegment(segment); err != nil {
			return err
		}
	}
	s.retired.forget(litter)
	if w == nil || slices.Contains(litter, w.segment) {
		return nil
	}
	wiped, err := s.wipe(w)
	if err == nil {
		s.retired.endWipe(w, wiped)
	}
	return err
}
