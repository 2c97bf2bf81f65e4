package barrier

import (
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/erase"
)

// A Head is the source of gets and lists. In a View without a reader, it changes
// nothing, and what it lacks is a miss. In a View with one, it takes what it lacks from
// the keys and learns it, so it must be that read's own, and of the reader's moment.

// maxHeadSteps is how many rows of a shared Head one read may look at, since commits
// wait for it.
const maxHeadSteps = 1024

// A HeadView is all the memory that the barrier needs for one read of a Head. It may
// be used again, once nothing that it gave out is.
type HeadView struct {
	view  View
	owner Owner
	row   Row
}

// Open is Read and View.Owner for a Head. The reader may be nil.
func (v *HeadView) Open(h *Head, r kv.Reader, rules *Rules, logged, present memory.Time) *Owner {
	v.view = *Read(r, rules, logged, present)
	v.owner = Owner{view: &v.view, place: h.place, source: h, spare: &v.row}
	v.owner.loadState()
	return &v.owner
}

func (o *Owner) takeRow() (row *Row) {
	if row, o.spare = o.spare, nil; row == nil {
		row = new(Row)
	}
	return row
}

// Missed reports whether a Head has lacked something since the last call. Nothing that
// was read in between may be used then.
func (v *View) Missed() (missed bool) {
	missed, v.missed = v.missed, false
	return missed
}

// reachesKeys is asked when a Head lacks something.
func (o *Owner) reachesKeys() bool {
	o.missed = o.reader == nil
	return !o.missed
}

func (h *Head) eraseState(*Owner) (erase.State, error) { return h.state, nil }

func (h *Head) rows(o *Owner, scope []memory.Namespace, from uint64, yield func(*Row) bool) {
	erased := h.state.ErasedRevision
	floor := erased
	for _, ns := range scope {
		floor = max(floor, h.floor(ns))
	}
	if !h.heldRows(o, scope, from, floor, yield) || min(from, floor) <= erased || !o.reachesKeys() {
		return
	}

	// A later page leaves a hole above it, so it is not learnt.
	learning, reached, ended := from >= floor, floor, true
	keys{}.rows(o, scope, min(from, floor), func(row *Row) bool {
		if learning = learning && !h.full(); learning {
			h.learn(row)
			reached = row.revision - 1
		}
		ended = yield(row)
		return ended
	})
	if learning && ended {
		reached = 0
	}
	for _, ns := range scope {
		h.lower(ns, reached)
	}
}

// heldRows merges the runs of a scope, from one revision down to just above another.
// It reports whether more are wanted.
func (h *Head) heldRows(o *Owner, scope []memory.Namespace, from, above uint64, yield func(*Row) bool) bool {
	left := make([][]uint32, 0, 4) // of each run
	for _, ns := range scope {
		if r := h.existingRun(ns); r != nil {
			rows := r.rows[:h.upTo(r, from)]
			if o.reader != nil {
				rows = slices.Clone(rows) // a lookup in the loop may add to the run
			}
			left = append(left, rows)
		}
	}
	row := o.takeRow()
	defer func() { o.spare = row }()
	for {
		newest, revision := -1, above
		for i, rows := range left {
			if len(rows) > 0 && h.held[rows[len(rows)-1]].revision > revision {
				newest, revision = i, h.held[rows[len(rows)-1]].revision
			}
		}
		if newest < 0 {
			return true
		}
		if o.steps++; o.steps > maxHeadSteps && !o.reachesKeys() {
			return false
		}
		rows := left[newest]
		h.open(rows[len(rows)-1], row)
		if left[newest] = rows[:len(rows)-1]; !yield(row) {
			return false
		}
	}
}

func (h *Head) named(o *Owner, name memory.Name) *Row {
	if at, ok := h.names[nameHash(name)]; ok {
		row := o.takeRow()
		if h.open(at, row); row.name == name {
			return row
		}
	}
	if !h.spoilt && h.floor(name.Namespace) <= h.state.ErasedRevision {
		return nil
	}
	if len(h.absent) > 0 {
		if _, absent := h.absent[o.Hasher.Name(name)]; absent {
			return nil
		}
	}
	if !o.reachesKeys() {
		return nil
	}
	row := keys{}.named(o, name)
	if row == nil {
		h.noteAbsent(o.Hasher.Name(name))
	} else if !h.full() {
		h.learn(row)
	}
	return row
}

func (h *Head) row(o *Owner, revision uint64) *Row {
	if at, held := h.find(revision); held {
		row := o.takeRow()
		h.open(at, row)
		return row
	}
	if h.Whole() || revision > h.root.floor || !o.reachesKeys() {
		return nil
	}
	return keys{}.row(o, revision)
}

func (h *Head) apart(o *Owner, part layout.RevisionPart, revision uint64) []byte {
	key := apartKey{part, revision}
	if value, held := h.aparts[key]; held || !o.reachesKeys() {
		return value
	}
	value := keys{}.apart(o, part, revision)
	if !h.full() {
		h.setApart(key, value)
	}
	return value
}

// MostRows bounds the owner's rows by the revisions that it has given out.
func (h *Head) MostRows() uint64 { return h.state.Revision - h.state.ErasedRevision }

// Load gives a new Head the owner's newest rows, in one scan. It is Whole afterwards
// unless there were more than the limit, or than it has room for.
func (h *Head) Load(r kv.Reader, limit int) error {
	o, floor := Owner{view: &View{reader: r}, place: h.place}, uint64(0)
	h.held = slices.Grow(h.held, int(min(h.MostRows(), uint64(limit), uint64(h.room/rowBytes))))
	for row := range o.scan(layout.RowPart, Newest, h.state.ErasedRevision) {
		if len(h.held) == limit || h.full() {
			floor = row.revision
			break
		}
		h.keep(row)
	}
	if len(h.held) < cap(h.held)*3/4 {
		h.held = slices.Clone(h.held)
	}
	h.root, h.names = run{rows: make([]uint32, 0, len(h.held)), floor: floor}, make(map[uint64]uint32, len(h.held))
	var row Row
	for at := range slices.Backward(h.held) {
		h.open(uint32(at), &row)
		h.link(uint32(at), row.name, 1)
	}
	return o.err
}
