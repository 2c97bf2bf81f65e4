package packed

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
)

// writeConversations puts rows under more namespaces than an owner has shelves.
func (t *trial) writeConversations() {
	place := skewed(t.random, places)
	b, next := t.store.Batch(), t.model.editing(place)
	t.change(b, next, place, 100)
	for range 20 + t.random.IntN(60) {
		t.markers++
		t.revision++
		name, id := drawName(t.random), fmt.Sprint(t.random.IntN(40))
		name.Namespace = memory.NewNamespace(append(name.Namespace.Labels(), id)...)
		row := rowOf(t.revision, memory.UntilErased, name, t.markers, 0)
		b.SetRow(place, row)
		next.owners[place].rows[row.Revision] = row
	}
	t.commit(b, next)
}

// checkShelved holds a page's rows against what its shelf says of them.
func (t *trial) checkShelved(h *head, s *shelf, page int, rows []entry) {
	for _, e := range rows {
		if s.number == mixed {
			if !h.holds(s, e.Revision) {
				t.Fatalf("revision %d is on a mixed page, and another shelf lists it", e.Revision)
			}
			continue
		}
		ns := nameIn(e.Bytes).Namespace
		if t.count(metCommonShelf, ns != s.under); !s.under.Covers(ns) {
			t.Fatalf("a row of %s is on the shelf of %s", ns, s.under)
		}
	}
	if s.number == mixed {
		return
	}
	bound := s.pages.top(page)
	for _, e := range slices.Backward(append([]entry{{}}, rows...)) {
		if listed := s.highest(page, bound); listed != e.Revision {
			t.Fatalf("a page lists revision %d in place of %d", listed, e.Revision)
		}
		bound = e.Revision - 1
	}
}

const interleavedRows = 2400

var notes, facts = memory.NewNamespace("notes"), memory.NewNamespace("facts")

// interleave gives one owner a note for every 23 other rows.
func (y *yard) interleave() {
	b := y.Batch()
	for revision := uint64(1); revision <= interleavedRows; revision++ {
		name := memory.Name{Owner: "o", Namespace: memory.NewNamespace("other"), Key: fmt.Sprint(revision)}
		if revision%24 == 0 {
			name.Namespace = notes
		}
		b.SetRow(ownerNumber(0), rowOf(revision, memory.UntilErased, name, 0, 0))
	}
	must(0, b.Commit())
	y.scrub()
}

// rekey returns how many bytes of pages the write-back of the moved rows has dropped.
func (y *yard) rekey(t *testing.T, from, to memory.Namespace) (dropped int) {
	before := y.pagesOf(0)
	b, moved := y.Batch(), 0
	for _, row := range y.rowsUnder(b, from) {
		name := nameIn(row.Bytes)
		name.Namespace = to
		b.RewriteRow(ownerNumber(0), row, renamed(row, name).Bytes)
		moved++
	}
	must(0, b.Commit())
	if y.tidy(); moved != interleavedRows/24 {
		t.Fatalf("it has moved %d rows", moved)
	}
	after := y.pagesOf(0)
	for _, page := range before {
		if !slices.ContainsFunc(after, func(p pageRef) bool { return p.top == page.top && p.at.size == page.at.size }) {
			dropped += int(page.at.size)
		}
	}
	return dropped
}

func (y *yard) rowsUnder(r Reader, ns memory.Namespace) (rows []Row) {
	r.Rows(Query{Place: ownerNumber(0), From: interleavedRows, Under: []memory.Namespace{ns}}, func(row Row) bool {
		rows = append(rows, row)
		return true
	})
	return rows
}

func (y *yard) pagesOf(owner int) []pageRef {
	snapshot := y.snapshotOf(ownerNumber(owner))
	defer snapshot.Close()
	o := snapshot.ownerAt(ownerNumber(owner))
	o.openRoot()
	o.openHead()
	return slices.Collect(o.head.allPages())
}

// Pages from before the floor are mixed, and the first re-key sorts them out.
func TestARekeyRewritesOnlyThePagesOfItsNamespace(t *testing.T) {
	for _, fromBefore := range []bool{false, true} {
		y := newYard()
		if y.sizes.page = 4 << 10; !fromBefore {
			y.UseNewForms()
		}
		y.interleave()
		y.UseNewForms()
		all := int(new(y.rootOf(0)).bytes())
		if dropped := y.rekey(t, notes, facts); dropped > all/12 != fromBefore {
			t.Errorf("with pages from before the floor (%t), it has dropped %d bytes of %d", fromBefore, dropped, all)
		}
		if dropped := y.rekey(t, facts, notes); dropped > all/12 {
			t.Errorf("the way back has dropped %d bytes of %d", dropped, all)
		}
	}
}

func TestHeadsKeepTheirFormUntilTheStoreIsTold(t *testing.T) {
	y := newYard()
	y.interleave()
	snapshot := y.snapshotOf(ownerNumber(0))
	defer snapshot.Close()
	o := snapshot.ownerAt(ownerNumber(0))
	o.openRoot()
	if o.openHead(); len(o.head.shelves) > 0 || len(o.head.pages) == 0 {
		t.Error("store version 6 cannot read the head, or it has no pages")
	}
}

// The postings of a namespace that has moved stay in the parts for a while, and those in the head cancel them.
// If each batch of a rollback went through them all, a large owner's would take quadratic time.
func TestAQueryPassesOnlyTheCancelledPostingsOnItsWay(t *testing.T) {
	y := newYard()
	for _, ns := range []memory.Namespace{notes, facts} {
		b := y.Batch()
		for revision := uint64(1); revision <= interleavedRows; revision++ {
			b.SetRow(ownerNumber(0), rowOf(revision, memory.UntilErased, memory.Name{Owner: "o", Namespace: ns, Key: fmt.Sprint(revision)}, 0, 0))
		}
		must(0, b.Commit())
		y.tidy()
		y.sizes.postings = 1 << 20 // as for a head that is large anyway
	}
	disk := &watchedDisk{Store: y.disk}
	y.keys = disk
	y.values.forgetAll(func(memory.Hash) bool { return true })
	snapshot := y.Snapshot()
	defer snapshot.Close()
	row, _ := snapshot.Newest(Query{Place: ownerNumber(0), From: interleavedRows - 100, Under: []memory.Namespace{notes, facts}})
	if row.Revision != interleavedRows-100 || disk.reads > 6 {
		t.Errorf("it has found revision %d in %d reads", row.Revision, disk.reads)
	}
}
