// Package index spares the searches of one selection of records most of their scan. It keeps a
// catalog of the records, and as far as they are asked for and there is room, their words and their
// embeddings. For a listing it keeps their namespaces.
//
// No write touches an index. Each read first brings it to the state of its own snapshot, with
// what the barrier lets through there, and so ranks exactly the records that a scan would.
package index

import (
	"iter"
	"slices"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
)

// A Source is the selection in one snapshot. Its scans go down the revisions of a Span.
type Source interface {
	Stamp() Stamp
	// Rows yields the selected records, and every row that may have replaced one.
	Rows(Span) iter.Seq[Row]
	// Deadline is that of a record, or zero if it is no longer selected.
	Deadline(revision uint64) memory.Time

	Values(Span) iter.Seq2[uint64, []byte]
	Embeddings(Span) iter.Seq2[uint64, memory.Vector] // in any order
	Embedding(revision uint64) memory.Vector

	// Allows is a search.Pace. Once it reports false, any scan may have been cut short.
	Allows(bytes int) bool
}

// A Span is the revisions above one, and up to another.
type Span struct{ Above, UpTo uint64 }

// A Row is what the catalog needs of one.
type Row struct {
	Revision, First, Previous uint64
	Deadline                  memory.Time      // zero unless it is selected
	Times                     search.Times     // likewise
	Namespace                 memory.Namespace // that it is shown in; valid until the next Row
}

// A Stamp tells what can have happened to a selection between two snapshots. Under the same
// Rules and Epoch, a record joins it only by a write, and leaves it only at its deadline or by
// a write that replaces it. That write's row lasts until the old deadline, unless it Shortened that.
type Stamp struct {
	Rules                      any
	Epoch, Revision, Shortened uint64
	Logged, Present            memory.Time
}

// precedes reports whether the other is of the same state or a later one.
func (s *Stamp) precedes(other *Stamp) bool {
	return s.Logged <= other.Logged && s.Epoch <= other.Epoch && s.Revision <= other.Revision
}

// Wants says which columns a read has a use for. Either all reads of an Index want Namespaces, or none.
type Wants struct{ Words, Embeddings, Namespaces bool }

// Room sets the bytes that an Index may take, and reports false if it cannot have so many.
type Room func(bytes int) bool

// An Index serves one caller of Open at a time. The zero Index is empty.
type Index struct {
	// The latest is last. The others are for reads whose snapshots are a moment older.
	versions []contents
	keys     Keys // only an Index for lists by key has them, and it has no versions
	// How many more bytes it takes for another try at what there was no room for.
	lacks struct{ catalog, words, embeddings, namespaces int }
}

const maxVersions = 4

// contents are an Index at one state. A record's number is its place in the catalog, and each column
// covers the records below some number. What a copy can reach never changes, apart from deadlines,
// which only Open reads.
type contents struct {
	catalog
	words      words
	embeddings embeddings
	namespaces namespaces
}

func (c *contents) bytes() int {
	const own = 2 << 10
	return own + c.catalog.bytes() + c.words.bytes() + c.embeddings.bytes + c.namespaces.bytes()
}

// Bytes is the memory that it takes.
func (x *Index) Bytes() int {
	if len(x.versions) == 0 {
		return x.keys.bytes()
	}
	return x.versions[len(x.versions)-1].bytes()
}

// HasWords reports whether it has those of all its records.
func (x *Index) HasWords() bool {
	last := len(x.versions) - 1
	return last >= 0 && x.versions[last].words.covers() == x.versions[last].len()
}

// A View is an Index at the state of its Source. It takes from there what its columns do not
// cover. It is valid beside later calls of Open.
type View struct {
	contents
	source Source
}

// Open returns nil if the Index is of no use to this read. A column that lacks more than StepRecords is left to Extend.
func (x *Index) Open(source Source, wants Wants, room Room) *View {
	return x.open(&update{View: View{source: source}, index: x, room: room, wants: wants})
}

// Extend takes StepRecords into the columns that are wanted, and reports whether another call would take more.
func (x *Index) Extend(source Source, wants Wants, room Room) (more bool) {
	u := &update{View: View{source: source}, index: x, room: room, wants: wants, builds: true}
	x.open(u)
	return u.hasMore
}

func (x *Index) open(u *update) *View {
	source, stamp := u.source, u.source.Stamp()
	known := len(x.versions)
	for known > 0 && !x.versions[known-1].stamp.precedes(&stamp) {
		known--
	}
	if known > 0 {
		u.contents = x.versions[known-1]
	}
	if known < len(x.versions) {
		u.hasMore = u.builds // a search has brought it past this snapshot
		return u.aside(stamp)
	}
	changed, ok := u.catchUp(stamp)
	if !ok {
		if source.Allows(0) { // so it has outgrown its room
			x.versions = nil
		}
		return nil
	}
	if u.live < u.len()*3/4 && source.Allows(u.bytes()) {
		u.compact()
	}
	u.extend()
	switch {
	case u.replaced:
		x.versions = nil
	case !changed:
		x.versions = x.versions[:known-1]
	case known == maxVersions:
		x.versions = slices.Delete(x.versions, 0, 1)
	}
	x.versions = append(x.versions, u.contents)
	return &u.View
}

// Narrowed returns the View of those of its records that another Source of the same snapshot selects, or nil.
func (v *View) Narrowed(to Source) *View {
	if u := (&update{View: View{v.contents, to}}); u.review() {
		return &u.View
	}
	return nil
}

// Within is Narrowed for a Source whose filter asks only about times. It reads no row.
func (v *View) Within(to Source, filter *search.Filter) *View {
	u := &update{View: View{v.contents, to}}
	var outside []int
	for record, times := range u.times {
		if record%StepRecords == 0 && !to.Allows(StepRecords*filter.Conditions()) {
			return nil
		}
		if !filter.MatchAt(nil, nil, times) {
			outside = append(outside, record)
		}
	}
	u.bury(outside)
	return &u.View
}

// An update makes the next contents.
type update struct {
	View
	index    *Index
	room     Room
	wants    Wants
	replaced bool // earlier versions would hold much that this one does not

	builds  bool // no caller waits for it
	hasMore bool // a column has grown, and has yet to cover all
}

// aside brings an earlier version up to date for one read, and leaves the Index as it is.
func (u *update) aside(stamp Stamp) *View {
	if u.stamp.Rules == nil || !u.source.Allows(u.len()) {
		return nil
	}
	u.revisions, u.firsts, u.deadlines = slices.Clip(u.revisions), slices.Clip(u.firsts), slices.Clone(u.deadlines)
	u.times = slices.Clip(u.times)
	n := &u.namespaces
	n.of, n.names, n.numbers = slices.Clip(n.of), slices.Clip(n.names), nil
	most := 2*u.bytes() + 1<<20
	u.index, u.room = new(Index), func(bytes int) bool { return bytes <= most }
	if _, ok := u.catchUp(stamp); !ok {
		return nil
	}
	return &u.View
}

// claim asks for room for more bytes, and notes in lacks what is worth another try.
func (u *update) claim(lacks *int, more int) bool {
	if !u.room(u.bytes() + max(more, *lacks)) {
		*lacks = max(*lacks, 2*more)
		return false
	}
	*lacks = 0
	return true
}

// insist is claim, at the cost of embeddings. Those save the least time for their bytes.
func (u *update) insist(lacks *int, more int) bool {
	for len(u.embeddings.blocks) > 0 && !u.room(u.bytes()+max(more, *lacks)) && *lacks == 0 {
		u.embeddings.shed()
		u.replaced = true
	}
	return u.claim(lacks, more)
}

// StepRecords is how many records a column takes in at a time.
const StepRecords = 512

func (u *update) extend() {
	step := func(wanted bool, from int, take func(to int) bool) {
		lacking := u.len() - from
		if !wanted || lacking == 0 || lacking > StepRecords && !u.builds {
			return
		}
		if take(from+min(lacking, StepRecords)) && lacking > StepRecords {
			u.hasMore = true
		}
	}
	step(u.wants.Words, u.words.covers(), u.extendWords)
	step(u.wants.Embeddings, u.embeddings.covers, u.extendEmbeddings)
}

// compact drops the dead records, and numbers the others anew.
func (u *update) compact() {
	old := u.catalog
	numbers := make([]uint32, old.len()+1)
	for record := range old.len() {
		if numbers[record+1] = numbers[record]; old.lives(record) {
			numbers[record+1]++
		}
	}
	u.contents = contents{old.compacted(), u.words.compacted(&old, numbers), u.embeddings.compacted(&old, numbers), u.namespaces.compacted(&old)}
	u.replaced = true
}

// A Ranking is the outcome of a search.
type Ranking struct {
	Best   []search.Hit
	Scale  search.Scale
	Decay  search.Decay
	Misfit search.Misfit
}

// Search ranks the records by a query, an embedding or both, and by age unless the half-life is zero.
// It returns nil if a scan takes less memory.
func (v *View) Search(query string, embedding memory.Vector, halfLife time.Duration, keep int) *Ranking {
	r := takeRanker(v)
	defer r.release()
	if query != "" && !r.scoreText(query) {
		return nil
	}
	if halfLife != 0 {
		r.Decay = search.Decay{HalfLife: halfLife, Newest: v.newest()}
	}
	switch {
	case embedding == nil:
		r.Best = r.bestByText(keep)
	case query == "":
		r.boundCosines(embedding)
		r.Best = r.best(keep, r.cosine)
	default:
		r.boundCosines(embedding)
		r.Best = r.bestFused(keep)
	}
	for i := range r.Best {
		r.Best[i].ID = v.revisions[r.Best[i].ID]
	}
	return new(r.Ranking)
}
