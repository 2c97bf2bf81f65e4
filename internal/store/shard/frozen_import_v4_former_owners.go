package shard

import (
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// Frozen, as frozen_import_v4.go says.
//
// Any record may be made of a copy, which another cluster may have erased under a former name
// of its owner. So the names that lines bring are kept once for the owner, and go out with each
// of their records. They are sealed, since they outlast the records, and go with the owner's erase.

func (im *importing) noteFormerOwners(names []string) {
	for _, name := range names {
		im.formers[name] = true
	}
}

// saveFormerOwners ends a request, so that its lines cost one write together.
func (w *writing) saveFormerOwners() *memory.Error {
	im := w.importing
	if im == nil || len(im.formers) == 0 {
		return nil
	}
	kept := w.keptFormerOwners(w.batch, w.owner, w.req.Owner)
	if im.noteFormerOwners(kept); len(im.formers) == len(kept) {
		return nil
	}
	names := slices.Collect(maps.Keys(im.formers))
	if !memory.FormerOwnersFit(names) {
		return memory.Errorf(memory.TooLarge, "the owner's lines come to more than %d former_owners, or %d bytes of them; remove those that no cluster has erased",
			memory.MaxFormerOwners, memory.MaxFormerOwnerBytes)
	}
	slices.Sort(names)
	text := codec.Append(nil, (*memory.OwnerList)(&names))
	w.batch.Set(layout.FormerOwners(w.owner.Place()), rekey.SealUnder(w.rules.Hasher, w.names().Root(w.req.Owner), text))
	return nil
}

func (w *writing) forgetFormerOwners() {
	if !w.rules.KeepsPedigrees() {
		return
	}
	if w.batch.Delete(layout.FormerOwners(w.owner.Place())); w.importing != nil {
		clear(w.importing.formers)
	}
}

func (s *State) keptFormerOwners(r kv.Reader, o *barrier.Owner, owner string) (names memory.OwnerList) {
	sealed := r.Get(layout.FormerOwners(o.Place()))
	if sealed == nil {
		return nil
	}
	if text, ok := rekey.OpenUnder(s.rules.Hasher, s.names().Root(owner), sealed); !ok || codec.Decode(text, &names) != nil {
		o.Corrupt(0, "has former owners that cannot be decoded")
	}
	return names
}

// formerOwnersOf returns the other names that an owner has had, here or elsewhere.
func (r *reading) formerOwnersOf(owner string) []string {
	names, known := r.formers[owner]
	if !known {
		names = append(r.names().OtherNames(owner), r.keptFormerOwners(r.reader, r.owner, owner)...)
		slices.Sort(names)
		names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == owner })
		r.formers = map[string][]string{owner: names}
	}
	return names
}
