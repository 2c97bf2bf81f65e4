package packed

import (
	"cmp"
	"math"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A binary below memory.LinkedRows replays the tails before it reads the store floor, and writes them back if it has
// less memory than they took. It then takes an annex for an owner: it puts several large values into one page, lists
// them in an index, and leaves the root without its last revision.
//
// But it first takes a census, which fails at any root in the new form. So a store at that floor always has one, the latch.

// setLatch stores a root that leads nowhere, which all but a census pass over.
func setLatch(b kv.Batch) { b.Set(layout.Latch(), codec.Append(nil, &root{last: 1})) }

// Latch keeps those binaries from writing rows. It belongs to the loop.
func (s *Store) Latch() error {
	if s.latched.Load() {
		return nil
	}
	b := s.keys.Batch()
	setLatch(b)
	s.latched.Store(true)
	return b.Commit()
}

func (s *Store) findLatch() error {
	keys := s.keys.Snapshot()
	s.latched.Store(keys.Get(layout.Latch()) != nil)
	return keys.Close()
}

// CheckRoots decodes all roots. It tells damage from a form that an older binary has taken for that.
func CheckRoots(store kv.Store) (err error) {
	keys := store.Snapshot()
	for key, value := range keys.Scan(layout.RootsFrom(memory.Hash{})) {
		if err = new(root).decode(key, value); err != nil {
			break
		}
	}
	return cmp.Or(keys.Close(), err)
}

// hasSharedPages reports whether an older binary has written pages of an annex, since no other gives that an index.
// The index stays, also in a snapshot, for as long as the annex has pages.
func (h *head) hasSharedPages() bool { return len(h.index.latest)+len(h.index.parts) > 0 }

// ValuesInUse returns the revisions of the large values that an owner's rows refer to.
type ValuesInUse func(r Reader, owner memory.Hash) (map[uint64]bool, error)

// MendAnnexes follows Open, if the store may have annexes. Unless it is latched, an older binary may have written some.
// It completes their roots, and mends their large values. It returns how many it has found.
func (s *Store) MendAnnexes(inUse ValuesInUse) (found int, err error) {
	if s.latched.Load() {
		return 0, nil
	}
	keys := s.keys.Snapshot()
	from := source{store: s, keys: keys, passing: true}
	for key, value := range keys.Scan(layout.RootsFrom(memory.Hash{})) {
		o := owner{source: &from, place: layout.PlaceIn(key)}
		o.setRoot(value)
		incomplete := o.completeAnnexRoot()
		if incomplete {
			err = s.replaceRoot(o.place, &o.root)
		}
		if o.root.ofLargeValues() {
			o.openHead()
		}
		if err == nil && o.head.hasSharedPages() {
			err = s.mendValues(o.place, inUse)
		}
		if incomplete || o.head.hasSharedPages() {
			found++
		}
		if err != nil || from.failed() {
			break
		}
	}
	return found, cmp.Or(from.end(keys.Close()), err)
}

// completeAnnexRoot reports whether the root is an annex's that did not say so.
func (o *owner) completeAnnexRoot() bool {
	r := &o.root
	if r.last != 0 {
		return false
	}
	// An owner has an erase state, and an annex has none. That spares nearly all a read.
	mayBeAnnex := isBody(r.top) || r.top == 0 && r.recentLasting && o.keys.Get(layout.EraseState(o.place)) == nil
	if mayBeAnnex {
		recent := o.recent()
		r.noteLast(recent.entries(), false)
	}
	return r.ofAnnex()
}

func (s *Store) replaceRoot(place memory.Hash, r *root) error {
	b, value := s.keys.Batch(), codec.Append(nil, r)
	b.Set(layout.Root(place), value)
	s.roots.outdate(place)
	s.roots.set(place, value)
	return b.Commit()
}

// MendAnnexes follows Finish, since the first release of memory.LinkedRows passes on what an older binary has written.
func (a *Arrival) MendAnnexes(inUse ValuesInUse) error {
	for _, annex := range a.spoilt {
		if err := a.store.mendValues(annex, inUse); err != nil {
			return err
		}
	}
	if len(a.spoilt) == 0 || !a.store.latched.Swap(false) {
		return nil
	}
	return a.store.Latch() // which Finish has deleted, so that a start would make up for this
}

// mendValues deletes the large values whose deletes a fold has passed over. It sets anew those that share a
// page, so that each gets its own: that release, here or at a peer, would drop or keep the page as a whole.
func (s *Store) mendValues(annex memory.Hash, inUse ValuesInUse) error {
	owner := LargeValues.beside(annex) // which leads back
	shared, err := s.valuesThatSharePages(annex)
	if err != nil {
		return err
	}
	var changed []uint64
	rows := s.SnapshotOf(owner)
	used, err := inUse(rows, owner)
	rows.Rows(Query{Place: annex, From: math.MaxUint64}, func(body Row) bool {
		if revision := body.Revision &^ uint64(LargeValues); !used[revision] || shared[body.Revision] {
			changed = append(changed, revision)
		}
		return true
	})
	values := make([][]byte, len(changed))
	for i, revision := range changed {
		if used[revision] {
			values[i] = LargeValues.Get(rows, owner, revision)
		}
	}
	if err = cmp.Or(rows.Close(), err); err != nil || len(changed) == 0 {
		return err
	}
	b := s.Batch()
	for i, revision := range changed {
		if used[revision] {
			LargeValues.Set(b, owner, revision, values[i])
		} else {
			LargeValues.Delete(b, owner, revision)
		}
	}
	return b.Commit()
}

func (s *Store) valuesThatSharePages(annex memory.Hash) (map[uint64]bool, error) {
	keys := s.keys.Snapshot()
	from := source{store: s, keys: keys, passing: true}
	o := owner{source: &from, place: annex}
	o.setRoot(keys.Get(layout.Root(annex)))
	o.openHead()
	shared, all := map[uint64]bool{}, shelf{pages: o.head.pages}
	for i := range all.pages.len() {
		if page := o.nextPage(&all, i); page.len() > 1 {
			for row := range page.len() {
				shared[page.revision(row)] = true
			}
		}
	}
	return shared, from.end(keys.Close())
}
