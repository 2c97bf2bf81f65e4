package packed

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/wire"
)

// checkStored sees that the disk has just the values that the owners lead to, and that each
// index has just its pages' postings. It notes which tiers are in use.
func (t *trial) checkStored() {
	keys, wanted := t.disk.Snapshot(), map[string]bool{}
	from := source{store: must(Open(t.disk, t.opts)), keys: keys}
	for _, place := range places {
		f := folding{owner: owner{source: &from, place: place}, sizes: t.store.sizes}
		f.openRecent()
		f.openHead()
		wanted[string(layout.Recent(place))] = true
		wanted[string(layout.Head(place))] = f.recent.head != 0

		var posted []posting
		for i := range f.head.pages.len() {
			id := f.head.pages.at(i).id
			page := f.page(id)
			wanted[string(layout.Page(place, id))], posted = true, append(posted, postingsOf(place, page.entries())...)
		}
		var indexed postings
		for i := range f.head.index.parts.len() {
			id := f.head.index.parts.id(i)
			wanted[string(layout.Page(place, id))], indexed = true, append(indexed, f.part(id)...)
		}
		if !slices.Equal(indexed.toggled(f.head.index.latest), netOf(posted)) {
			t.Fatalf("the index of %s is not that of its pages", place)
		}

		t.count(metTail, f.recent.head != 0 && len(t.store.tails.get(place).runs) > 0)
		t.count(metPages, len(posted) > 0)
		t.count(metParts, len(indexed) > 0 && len(f.head.index.latest) > 0)
		t.count(metBacklog, f.backlogged())
	}
	for _, span := range layout.Packs(wire.Everywhere) {
		for key := range keys.Scan(span) {
			if !wanted[string(key)] {
				t.Fatalf("nothing leads to the key %x", key)
			}
		}
	}
	t.check(from.end(keys.Close()))
}
