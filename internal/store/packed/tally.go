package packed

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Tally adds up a hash of each row and body that lives in a range of places. A sum does not depend on the order, so it
// reads the values of many owners as they lie in the segments. It is for one goroutine at a time.
type Tally struct {
	snapshot *snapshot
	now      memory.Time
	next     memory.Hash // the first owner that it has not taken
	last     uint32
	ended    bool // it has taken all

	waiting [tallyStages][]tallied
	sorted  int // so many stages
	sum     uint64
}

// Recent values say what is hidden below them, and heads where the pages are.
const (
	ofRecents = iota // and links
	ofHeads
	ofPages
	tallyStages
)

const (
	talliedOwners = 1024 // at a time
	talliedPages  = 64   // in one step
)

type tallied struct {
	at    extent
	owner *talliedOwner
}

type talliedOwner struct {
	place          memory.Hash
	top            uint64
	inTail, hidden []uint64 // revisions; the second are those of the recent value, up to the top
}

// Tally opens the state of some places, whose logged time is now. The Snapshot has their keys, and closing it ends the Tally.
// Its sum is whole only if that finds no error.
func (s *Store) Tally(places wire.Range, now memory.Time) (*Tally, Snapshot) {
	t := &Tally{snapshot: s.snapshotOfRange(places), now: now, next: firstPlace(places.First), last: places.Last}
	t.snapshot.source.scrubber = s.keys.NewScrubber()
	return t, t.snapshot
}

// Sum follows the last Step.
func (t *Tally) Sum() uint64 { return t.sum }

// Step does a millisecond's work or so, and reports whether there is more.
func (t *Tally) Step() (more bool) {
	stage := slices.IndexFunc(t.waiting[:], func(values []tallied) bool { return len(values) > 0 })
	switch {
	case t.snapshot.source.failed(), stage < 0 && t.ended:
		return false
	case stage < 0:
		t.takeOwners()
	default:
		t.readSome(stage)
	}
	return true
}

func (t *Tally) takeOwners() {
	taken := 0
	t.ended, t.sorted = true, 0
	t.snapshot.holders(t.next, t.last, t.now, true, func(place memory.Hash) bool {
		if taken++; taken > talliedOwners || len(t.waiting[ofRecents]) > 16*talliedOwners {
			t.next, t.ended = place, false
			return false
		}
		t.takeOwner(t.snapshot.ownerAt(place))
		return true
	})
}

func (t *Tally) takeOwner(o *owner) {
	o.openRoot()
	its := &talliedOwner{place: o.place, top: o.root.top}
	for _, e := range flatten(o.tail) {
		its.inTail = append(its.inTail, e.Revision)
		t.add(o.place, e.Row)
	}
	t.await(ofRecents, o.root.recent, its)
	t.await(ofHeads, o.root.head, its)
	for l := range o.root.links.all() {
		if !l.lapsed(t.now) {
			t.await(ofRecents, l.at, its)
		}
	}
}

func (t *Tally) await(stage int, at extent, of *talliedOwner) {
	if at.segment != 0 {
		t.waiting[stage] = append(t.waiting[stage], tallied{at, of})
	}
}

func (t *Tally) readSome(stage int) {
	if t.sorted <= stage {
		slices.SortFunc(t.waiting[stage], func(a, b tallied) int { return byPosition(a.at, b.at) })
		t.sorted = stage + 1
	}
	for room := talliedPages * t.snapshot.source.store.sizes.page; room > 0 && len(t.waiting[stage]) > 0; {
		next := t.waiting[stage][0]
		t.waiting[stage], room = t.waiting[stage][1:], room-max(int(next.at.size), 1)
		t.take(stage, next)
		t.snapshot.source.scrubber.Release()
	}
}

func (t *Tally) take(stage int, v tallied) {
	o, its := owner{source: &t.snapshot.source, place: v.owner.place}, v.owner
	value := o.load(v.at)
	switch stage {
	case ofRecents:
		rows := o.runIn(value)
		t.addRun(its, &rows, nil)
		for i := range rows.upTo(its.top) {
			its.hidden = append(its.hidden, rows.revision(i))
		}
	case ofHeads:
		slices.Sort(its.hidden)
		o.setHead(value)
		t.addRun(its, &o.head.rows, its.hidden)
		for page := range o.head.allPages() {
			if !page.lapsed(t.now) {
				t.await(ofPages, page.at, its)
			}
		}
	default:
		rows := o.runIn(value)
		t.addRun(its, &rows, its.hidden)
	}
}

func (t *Tally) addRun(of *talliedOwner, rows *run, hidden []uint64) {
	for i := range rows.len() {
		row := rows.row(i)
		_, inTail := slices.BinarySearch(of.inTail, row.Revision)
		if _, inRecent := slices.BinarySearch(hidden, row.Revision); !inTail && !inRecent {
			t.add(of.place, row)
		}
	}
}

func (t *Tally) add(place memory.Hash, row Row) {
	if row.Lapses > t.now {
		t.sum += hashOf(place, row)
	}
}

// hashOf guards against accidents, since only replicas of one log are compared.
func hashOf(place memory.Hash, row Row) uint64 {
	all := append(make([]byte, 0, len(place)+24), place[:]...)
	for _, word := range [...]uint64{row.Revision, uint64(row.Lapses), xxhash.Sum64(row.Bytes)} {
		all = binary.LittleEndian.AppendUint64(all, word)
	}
	return xxhash.Sum64(all)
}
