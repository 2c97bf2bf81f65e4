package packed

import (
	"maps"
	"slices"
)

// checkStored sees that each root counts just the values that it leads to, and that each
// index has just its pages' postings. It notes which tiers are in use.
func (t *trial) checkStored() {
	keys := t.disk.Snapshot()
	from := source{store: must(Open(t.disk.Copy(), t.opts)), keys: keys}
	for _, place := range everyPlace {
		f := folding{owner: owner{source: &from, place: place}, sizes: t.store.sizes}
		f.openRoot()
		f.openHead()
		values := []extent{f.root.recent, f.root.head}
		for l := range f.root.links.all() {
			values = append(values, l.at)
			t.checkLinked(&f.owner, l)
		}
		t.count(metLinks, len(values) > 2 && f.root.recent.segment != 0 && f.root.head.segment != 0)
		t.count(metManyLinks, len(values) > 2+maxLinksWhereLed)

		var posted []posting
		for s := range f.head.allShelves() {
			for i := range s.pages.len() {
				page := f.page(&s, i)
				t.checkShelved(&f.head, &s, i, page.entries())
				values, posted = append(values, s.pages.at(i).at), append(posted, postingsOf(place, page.entries())...)
			}
		}
		t.count(metShelves, len(f.head.pages) > 0 && len(f.head.shelves) > 0)
		var indexed postings
		for i := range f.head.index.parts.len() {
			at := f.head.index.parts.at(i)
			values, indexed = append(values, at), append(indexed, f.part(at)...)
		}
		if !slices.Equal(indexed.toggled(f.head.index.latest), netOf(posted)) {
			t.Fatalf("the index of %s is not that of its pages", place)
		}
		used, counted := map[uint32]int64{0: 0}, map[uint32]int64{0: 0}
		for _, at := range values {
			used[at.segment] += int64(at.size)
		}
		if f.root.eachShare(func(segment uint32, bytes int64) { counted[segment] += bytes }); !maps.Equal(used, counted) {
			t.Fatalf("the root of %s counts %v, and leads to %v", place, counted, used)
		}

		t.count(metTail, f.root.head.segment != 0 && len(t.store.tails.get(place).runs) > 0)
		t.count(metPages, len(posted) > 0)
		t.count(metParts, len(indexed) > 0 && len(f.head.index.latest) > 0)
		t.count(metPagedBodies, f.root.ofAnnex() && f.head.pages.len() > 0 && f.root.recent.segment != 0)
		t.count(metBacklog, f.backlogged())
	}
	t.check(from.end(keys.Close()))
}
