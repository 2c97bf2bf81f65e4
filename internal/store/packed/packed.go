// Package packed stores rows by owner, beside a store's keys. It knows a row's
// revision, name and deadline, and decides nothing: package barrier does.
//
// An owner's rows lie in four tiers, and a newer tier hides the same revision in an older:
//
//	tail    in memory, and in a log: what was written since the last write-back
//	recent  one small value, which a write-back replaces; new rows that lapse lie in links beside it
//	head    one value: the newest rows of each namespace, and the way to the pages
//	pages   all other rows, by namespace and revision
//
// The last three lie in segments, and one small key, the owner's root, leads to them. So a
// put reads and rewrites nothing, and a turn of a cold owner reads two values.
// Which tier holds a row is each node's own affair: no answer depends on it.
//
// Large values and embeddings lie in the same tiers, in annexes beside their owner.
package packed

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/outcomes"
	"github.com/lanternway/lethe/internal/wire"
)

// A Row is what the store knows of a record.
type Row struct {
	Revision uint64
	// Lapses is the logged time from which no Query finds it. Nothing need delete it then.
	Lapses memory.Time
	// Bytes begin with the binary form of its name. Those that were read never change, but see Cached.Borrow.
	Bytes []byte
}

// A Query selects rows of one owner.
type Query struct {
	Place       memory.Hash
	Now         memory.Time // the logged time of the owner's shard
	From, Above uint64      // revisions, from one down to just above the other

	Under []memory.Namespace // if there are any, the rows must lie under one of them
	Named bool               // the row must have the Name
	Name  memory.Name
}

// A Reader reads keys and rows. Its errors are sticky, like a kv.Reader's.
type Reader interface {
	kv.Reader
	// Rows yields what a Query selects, newest first.
	Rows(q Query, yield func(Row) bool)
	// Newest returns the first of those.
	Newest(q Query) (_ Row, found bool)
	// Holders yields in order every place that has rows at a logged time, and perhaps others,
	// from one up to the end of a range.
	Holders(from memory.Hash, last uint32, now memory.Time, yield func(memory.Hash) bool)
}

// A Snapshot is an unchanging view of a Store.
type Snapshot interface {
	Reader
	// Rest lets go of the pages that it has read, for a Snapshot that stays open through a wait.
	Rest()
	Close() error
}

// A Batch is a kv.Batch that also changes rows, atomically with its keys.
type Batch interface {
	kv.Batch
	Reader
	// SetRow stores a copy of a row, in place of any with its revision.
	SetRow(place memory.Hash, row Row)
	// RewriteRow is SetRow for a row that the batch has just read, and whose bytes change little.
	RewriteRow(place memory.Hash, was Row, bytes []byte)
	// Rewritten follows those of one owner, which came newest first. After its last, it is soon written back.
	Rewritten(place memory.Hash, last bool)
	// Passing says that the batch goes over many owners, so that it leaves the cache as it is.
	Passing()
	DeleteRow(place memory.Hash, revision uint64)
	// DropRows deletes all rows of a range of places. The batch may then neither read nor
	// set rows, and commits on the loop.
	DropRows(places wire.Range)
	// Remember is a cheap Set of a new layout.DatedRequest, for a shard that has those places.
	// A batch's scans miss such keys, and only a DeleteSpan of layout.DatedRequests deletes them.
	Remember(places wire.Range, key, value []byte)
	// Written is at least the bytes of the keys and rows that it sets.
	Written() int
}

// Options size a Store. Zero is the default.
type Options struct {
	MemoryBytes int64 // for tails and caches
	PageBytes   int   // the unit of all sizes on disk
}

// A Store is one node's keys and rows. Snapshots and batches may be on any goroutines, provided
// that no commit changes an owner of a batch that is open. Write-back is steered from the node's loop.
type Store struct {
	keys     kv.Store
	sizes    sizes
	newForms atomic.Bool
	latched  atomic.Bool // see older.go

	committing stripeLocks
	outcomes   *outcomes.Store
	lastLoose  atomic.Uint64
	tails      tails
	states     directory // the owners' erase states, which every call needs first
	roots      directory
	values     cache // what those lead to

	mu        sync.Mutex // after the stripes' locks
	log       tailLog
	writeBack writeBack

	passes   passes
	appender appender
	numbers  numbers
	retired  retired
	weights  weights
}

// A start builds the tails again from their log, so they are written back early, whatever the node's memory.
// The rest of their room is for bursts, which then need not wait.
const maxRoundBytes, maxTailsBytes = 24 << 20, 256 << 20

// sizes are in bytes.
type sizes struct {
	page     int
	head     int   // its rows
	postings int   // that a head holds
	tail     int   // above which one owner does not wait for its turn
	round    int64 // of all tails, above which they are written back
	tails    int64 // their budget
	segment  int
}

// Open rebuilds the tails from their log. Keys of owners must not change except through the Store.
func Open(keys kv.Store, opts Options) (*Store, error) {
	memoryBytes, page := cmp.Or(opts.MemoryBytes, 128<<20), cmp.Or(opts.PageBytes, 16<<10)
	tails := min(memoryBytes/3, maxTailsBytes)
	s := &Store{keys: keys, sizes: sizes{page: page, head: 6 * page, postings: 6 * page, tail: min(32*page, int(tails/4)), round: min(tails, maxRoundBytes), tails: tails, segment: 1024 * page}}
	s.tails.init()
	s.states.init(memoryBytes/12, &s.values)
	s.roots.init(memoryBytes/6, &s.values)
	table := min(memoryBytes/32, maxOutcomeTableBytes)
	s.values.init(memoryBytes - tails - 2*table)
	s.writeBack.listed, s.retired.pins, s.appender.limit = map[memory.Hash]bool{}, map[*pin]bool{}, int64(s.sizes.segment)
	sizes, err := keys.ListSegments()
	if err == nil {
		err = cmp.Or(s.finishArrivals(), s.findLatch())
	}
	if err == nil {
		err = s.openOutcomes(int(table))
	}
	if err != nil {
		return nil, err
	}
	s.numbers.init(sizes)
	s.appender.sizes, s.appender.newID = sizes, s.numbers.forJob
	if s.retired.newest = s.numbers.newest(); len(s.appender.sizes) == 0 {
		s.passes.censusIn = s.appender.limit
	}
	return s, s.replay()
}

// UseNewForms follows a commit after which no binary below memory.LinkedRows opens the store.
// Until the call, which each start must make anew, the Store adds nothing that those cannot read.
func (s *Store) UseNewForms() { s.newForms.Store(true) }

// Err returns the failure of any read so far.
func (s *Store) Err() error { return s.keys.Err() }

// Lend has the cache do without some bytes, or take them back if they are negative.
func (s *Store) Lend(bytes int64) { s.values.lend(bytes) }

// Memory returns the bytes in tails, and those in caches.
func (s *Store) Memory() (tails, cached int64) {
	return s.tails.bytes.Load(), s.states.taken.Load() + s.roots.taken.Load() + s.values.size()
}

// Size estimates the bytes of the owners in a range, with their other keys. It may read the disk.
func (s *Store) Size(places wire.Range) uint64 {
	return s.keys.Size(layout.Owners(places)) + s.tails.size(places) + s.weights.of(places)
}

// KeptBack returns how much free space it takes to write the tails back and to free garbage.
// It is safe for concurrent use, and may read the disk.
func (s *Store) KeptBack() uint64 {
	// A page that loses a row is written anew, and so is the rest of its segment, before anything is free.
	garbage := s.weights.of(wire.Everywhere) / livePerRewritten
	return s.keys.KeptBack() + garbage + uint64(s.tails.bytes.Load()) + 2*max(s.weights.dearestMove(), uint64(s.sizes.segment))
}

// Spare returns how many more bytes the disk can take beyond that.
func (s *Store) Spare() uint64 {
	free := s.keys.Free()
	return free - min(s.KeptBack(), free)
}
