package packed

import (
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// After a start, each owner's first read would take a snapshot and two lookups on the disk. One
// pass in the order of the keys finds the same for a small part of that.

// preloadedAtOnce keeps each snapshot short.
const preloadedAtOnce = 1024

// Preload fills the directories, as far as they have room. It is safe for concurrent use.
func (s *Store) Preload() (err error) {
	for from, more := (memory.Hash{}), true; more && err == nil && s.roots.hasRoom() && s.states.hasRoom(); {
		from, more, err = s.beginPreload().run(from, preloadedAtOnce)
	}
	return err
}

// A preload is a snapshot of the keys, with the directories' versions at its moment.
type preload struct {
	store         *Store
	keys          kv.Snapshot
	states, roots *versions
}

func (s *Store) beginPreload() preload {
	s.committing.lock(allStripes)
	defer s.committing.unlock(allStripes)
	return preload{s, s.keys.Snapshot(), s.states.versions(), s.roots.versions()}
}

// run takes so many owners, and closes the snapshot.
func (p preload) run(from memory.Hash, most int) (next memory.Hash, more bool, _ error) {
	for key, root := range p.keys.Scan(layout.RootsFrom(from)) {
		if next, more = layout.PlaceIn(key), most == 0; more {
			break
		}
		most--
		if state := p.keys.Get(layout.EraseState(next)); state != nil { // an annex has none
			p.store.states.fill(next, state, p.states.of(next))
			p.store.roots.fill(next, root, p.roots.of(next))
		}
	}
	return next, more, p.keys.Close()
}
