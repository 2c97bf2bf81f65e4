package barrier

import (
	"hash/maphash"
	"slices"
	"sort"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// A Head is some of one owner's stored rows in memory, dead ones too: for each namespace
// the newest, and others that were asked for. It knows what it lacks. Its rows are in
// the form that they are sent in, but are reached only as Rows, and so through Judge.
//
// Many reads may share a Head while nothing changes it. It has no pointer for each
// row, so it costs the collector little.
type Head struct {
	place memory.Hash
	state erase.State
	room  int // the bytes at which it learns no more

	pages [][]byte  // the records and their lineages, in the order that they came
	held  []heldRow // likewise; runs and names have indexes into it

	// A row is in the root run, and in the run of each prefix of its namespace.
	root  run
	runs  map[memory.Namespace]*run
	names map[uint64]uint32 // by nameHash

	absent map[memory.Hash]struct{} // names without a row, as the store hashes them
	aparts map[apartKey][]byte

	bytes   int
	garbage int // of those, the bytes of deleted rows
	// spoilt says that it has met what it cannot follow, and must be thrown away.
	spoilt bool
}

// A heldRow is a Row's numbers, and where its bytes are.
type heldRow struct {
	revision, epoch                         uint64
	createdAt, updatedAt, deadline, movedAt memory.Time
	first, previous                         uint64
	renewal                                 Renewal

	page, start, recordEnd, end uint32 // the lineage follows the record
	flags                       flags
}

// A run is the held rows under one namespace.
type run struct {
	rows []uint32 // oldest first
	// It has every row above this revision. Those below it were fetched one by one.
	floor uint64
	// How many rows reads have brought. Commits may add maxUnasked.
	fetched int
}

type apartKey struct {
	part     layout.RevisionPart
	revision uint64
}

// What the bookkeeping weighs, with the slack of its slices and maps.
const (
	headBytes   = 640
	rowBytes    = 168
	runBytes    = 128
	slotBytes   = 6
	absentBytes = 40
	apartBytes  = 96

	maxPageBytes  = 32 << 10
	maxApartBytes = 64 << 10
)

// NewHead returns a Head without rows, from the value of the owner's erase state. It
// grows to about room bytes.
func NewHead(place memory.Hash, storedState []byte, room int) (*Head, error) {
	state, err := erase.Decode(place, storedState)
	return &Head{place: place, state: state, room: room, root: run{floor: state.Revision}, bytes: headBytes + len(storedState)}, err
}

// Bytes is about how much memory the Head takes.
func (h *Head) Bytes() int { return h.bytes }

// Usable reports whether the Head is still right, and within its room.
func (h *Head) Usable() bool { return !h.spoilt && h.bytes <= h.room+h.room/4 }

// Whole reports whether the Head has all of the owner's rows.
func (h *Head) Whole() bool { return h.root.floor <= h.state.ErasedRevision }

func (h *Head) full() bool { return h.spoilt || h.bytes >= h.room }

// The seed keeps a caller from choosing names that collide. A collision only spoils
// the Head, so no answer depends on it.
var nameSeed = maphash.MakeSeed()

func nameHash(name memory.Name) uint64 { return maphash.Comparable(nameSeed, name) }

// open makes a Row of a held one. It points into the Head.
func (h *Head) open(at uint32, row *Row) {
	held := &h.held[at]
	page := h.pages[held.page]
	row.revision, row.flags, row.epoch = held.revision, held.flags, held.epoch
	row.createdAt, row.updatedAt, row.deadline, row.movedAt = held.createdAt, held.updatedAt, held.deadline, held.movedAt
	row.first, row.previous, row.renewal = held.first, held.previous, held.renewal
	row.encoded, row.lineage = page[held.start:held.recordEnd], page[held.recordEnd:held.end]
	c := codec.Decoder(row.encoded) // a record begins with its name and value
	row.name.Code(&c)
	codec.Bytes(&c, &row.inline)
}

// keep copies a row into the pages. No run has it yet.
func (h *Head) keep(row *Row) (at uint32) {
	var page []byte
	if len(h.pages) > 0 {
		page = h.pages[len(h.pages)-1]
	}
	record := row.header(row.deadline)
	record.Value = row.inline
	c := codec.Encoder(page[len(page):])
	record.Code(&c)
	kept, recordBytes := c.Buffer(), len(c.Buffer())
	if row.flags&derived != 0 {
		kept = append(kept, row.lineage...)
	}
	if len(kept) > cap(page)-len(page) {
		clear(page[len(page):cap(page)]) // the part that did fit
		page = slices.Grow([]byte(nil), max(len(kept), min(h.bytes/3, maxPageBytes)))
		h.pages, h.bytes = append(h.pages, nil), h.bytes+cap(page)
		copy(page[:len(kept)], kept)
	}
	start := len(page)
	h.pages[len(h.pages)-1], h.bytes = page[:start+len(kept)], h.bytes+rowBytes
	h.held = append(h.held, heldRow{
		revision: row.revision, epoch: row.epoch, flags: row.flags,
		createdAt: row.createdAt, updatedAt: row.updatedAt, deadline: row.deadline, movedAt: row.movedAt,
		first: row.first, previous: row.previous, renewal: row.renewal,
		page: uint32(len(h.pages) - 1), start: uint32(start), recordEnd: uint32(start + recordBytes), end: uint32(start + len(kept)),
	})
	return uint32(len(h.held) - 1)
}

// link puts a kept row into the directory of names and into its runs, and returns
// the run of its own namespace. Fetched is 1 if a read has brought it.
func (h *Head) link(at uint32, name memory.Name, fetched int) *run {
	if h.names == nil {
		h.names = map[uint64]uint32{}
	}
	before := len(h.names)
	h.names[nameHash(name)] = at
	h.spoilt = h.spoilt || len(h.names) == before

	insert := func(r *run) *run {
		r.rows = slices.Insert(r.rows, h.upTo(r, h.held[at].revision), at)
		r.fetched, h.bytes = r.fetched+fetched, h.bytes+slotBytes
		return r
	}
	own := insert(&h.root)
	for prefix := range name.Namespace.Prefixes() {
		own = insert(h.runOf(prefix))
	}
	return own
}

// learn holds a row that a read has brought, unless it is held already.
func (h *Head) learn(row *Row) {
	if _, held := h.find(row.revision); !held {
		h.link(h.keep(row), row.name, 1)
	}
}

// remove takes out a held row and wipes it. If it is still stored, no run that had
// it can vouch for its revision any longer.
func (h *Head) remove(at uint32, stillStored bool) {
	var row Row
	h.open(at, &row)
	delete(h.names, nameHash(row.name))
	takeOut := func(r *run) {
		i := h.upTo(r, row.revision)
		if r.rows, h.garbage = slices.Delete(r.rows, i-1, i), h.garbage+slotBytes; stillStored {
			r.floor = max(r.floor, row.revision)
		}
	}
	takeOut(&h.root)
	for prefix := range row.name.Namespace.Prefixes() {
		r := h.runs[prefix]
		if takeOut(r); len(r.rows) == 0 {
			h.dropRun(prefix)
		}
	}
	h.garbage += rowBytes + len(row.encoded) + len(row.lineage)
	clear(row.encoded)
	clear(row.lineage)
}

// upTo counts a run's rows up to a revision.
func (h *Head) upTo(r *run, revision uint64) int {
	n := len(r.rows)
	if n == 0 || h.held[r.rows[n-1]].revision <= revision {
		return n
	}
	return sort.Search(n, func(i int) bool { return h.held[r.rows[i]].revision > revision })
}

func (h *Head) find(revision uint64) (at uint32, held bool) {
	if i := h.upTo(&h.root, revision); i > 0 && h.held[h.root.rows[i-1]].revision == revision {
		return h.root.rows[i-1], true
	}
	return 0, false
}

// floor returns the revision above which every row under a namespace is held.
func (h *Head) floor(ns memory.Namespace) uint64 {
	floor := h.root.floor
	if h.Whole() {
		return floor
	}
	for prefix := range ns.Prefixes() {
		if r := h.runs[prefix]; r != nil {
			floor = min(floor, r.floor)
		}
	}
	return floor
}

// lower notes that every row under a namespace and above a revision is held.
func (h *Head) lower(ns memory.Namespace, floor uint64) {
	if floor < h.floor(ns) {
		h.runOf(ns).floor = floor
	}
}

// existingRun may return nil.
func (h *Head) existingRun(ns memory.Namespace) *run {
	if ns.IsRoot() {
		return &h.root
	}
	return h.runs[ns]
}

func (h *Head) runOf(ns memory.Namespace) *run {
	r := h.existingRun(ns)
	if r == nil {
		if h.runs == nil {
			h.runs = map[memory.Namespace]*run{}
		}
		r = &run{floor: h.floor(ns)}
		h.runs[ns.Clone()], h.bytes = r, h.bytes+runBytes+ns.Size()
	}
	return r
}

func (h *Head) dropRun(ns memory.Namespace) {
	delete(h.runs, ns)
	h.bytes -= runBytes + ns.Size()
}

func (h *Head) noteAbsent(name memory.Hash) {
	if h.absent == nil {
		h.absent = map[memory.Hash]struct{}{}
	}
	before := len(h.absent)
	h.absent[name] = struct{}{}
	h.bytes += absentBytes * (len(h.absent) - before)
}

// setApart keeps the value itself. A nil or large one only forgets what was there.
func (h *Head) setApart(key apartKey, value []byte) {
	if old, ok := h.aparts[key]; ok {
		delete(h.aparts, key)
		h.bytes -= apartBytes + cap(old)
	}
	if value == nil || len(value) > maxApartBytes {
		return
	}
	if h.aparts == nil {
		h.aparts = map[apartKey][]byte{}
	}
	h.aparts[key], h.bytes = value, h.bytes+apartBytes+cap(value)
}
