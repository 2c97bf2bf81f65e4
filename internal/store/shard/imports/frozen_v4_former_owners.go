package imports

import (
	"maps"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/rekey"
)

// Frozen, as frozen_v4.go says.
//
// Any record may be made of a copy, which another cluster may have erased under a former name
// of its owner. So the names that lines bring are kept once for the owner, and go out with each
// of their records. They are sealed, since they outlast the records, and go with the owner's erase.

func (im *Import) noteFormerOwners(names []string) {
	for _, name := range names {
		im.formers[name] = true
	}
}

// End ends a request, so that its lines cost one write together. The Import may be nil.
func (im *Import) End() *memory.Error {
	if im == nil || len(im.formers) == 0 {
		return nil
	}
	kept := im.keptFormerOwners(im.req.Owner)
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
	im.entry.Batch.Set(layout.FormerOwners(im.owner.Place()), rekey.SealUnder(im.rules.Hasher, im.names().Root(im.req.Owner), text))
	return nil
}

// ForgetFormerOwners follows an erase of the owner. The Import, of the same request, may be nil.
func (e Evidence) ForgetFormerOwners(b kv.Batch, im *Import) {
	if !e.rules.KeepsPedigrees() {
		return
	}
	if b.Delete(layout.FormerOwners(e.owner.Place())); im != nil {
		clear(im.formers)
	}
}

func (e Evidence) keptFormerOwners(owner string) (names memory.OwnerList) {
	sealed := e.reader.Get(layout.FormerOwners(e.owner.Place()))
	if sealed == nil {
		return nil
	}
	if text, ok := rekey.OpenUnder(e.rules.Hasher, e.names().Root(owner), sealed); !ok || codec.Decode(text, &names) != nil {
		e.owner.Corrupt(0, "has former owners that cannot be decoded")
	}
	return names
}

// formerOwnersOf returns the other names that an owner has had, here or elsewhere.
func (x *Export) formerOwnersOf(owner string) []string {
	names, known := x.formers[owner]
	if !known {
		names = append(x.names().OtherNames(owner), x.keptFormerOwners(owner)...)
		slices.Sort(names)
		names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == owner })
		x.formers = map[string][]string{owner: names}
	}
	return names
}
