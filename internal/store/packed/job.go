package packed

import (
	"bytes"
	"slices"
	"sync"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A Job is one step of write-back. It reads and computes off the loop, while commits go
// on, and then commits as one batch. A crash therefore finds it done or not begun.
type Job struct {
	store    *Store
	now      func(memory.Hash) memory.Time
	drops    uint64
	led      []wire.Range
	newForms bool
	ample    bool

	// Either some owners' tails, which hold their changes before an index of the log,
	places  []memory.Hash
	tails   [][]run
	before  uint64
	ofRound bool
	ofRekey bool
	helpers int
	// or a stretch of a pass.
	pass     *pass
	cursor   pass
	owed     map[uint32]bool // by the Scrub, whose first census finds them
	pins     uint64          // opened so far
	rekeying bool

	once       sync.Once
	hands      hands
	results    []result
	notes      []note
	grown      []weight
	bytes      int           // that it has appended
	written    []memory.Hash // the owners whose tails are in the results
	unfinished []memory.Hash
	census     *census
	passEnded  bool
	err        error
}

// A result is one owner's new root, or nil, and the values that it has gained and lost.
type result struct {
	place          memory.Hash
	root           []byte
	added, dropped []extent
	warm           bool // the cache has some that it keeps
	heirs          []loaded
}

// OfPass reports whether the Job is one that Pause would hold back.
func (j *Job) OfPass() bool { return j.cursor.asked }

// OfRekey reports whether the Job is one that PauseRewrites would hold back.
func (j *Job) OfRekey() bool { return j.ofRekey }

func (j *Job) spent() bool {
	return j.bytes >= (1+j.helpers)*maxJobPages*j.store.sizes.page || j.err != nil
}

// Run does the Job's reading, or waits for the call that does. It is safe for concurrent use.
func (j *Job) Run() {
	j.once.Do(func() {
		if j.pass == nil {
			j.Help()
			j.hands.end()
		} else {
			j.err = j.runOnSnapshot()
		}
		if j.err == nil {
			j.err = j.store.appender.flush(j.store.keys)
		}
		if j.err == nil {
			j.copyHeirs()
		}
		if j.newForms {
			j.notes = notesOf(j.results)
		}
	})
}

func (j *Job) folding(from *source, place memory.Hash) folding {
	f := folding{
		owner: owner{source: from, place: place}, sizes: j.store.sizes, now: j.now(place),
		thorough: j.cursor.thorough && j.cursor.kind == clearing, victims: j.cursor.victims,
		newForms: j.newForms, led: slices.ContainsFunc(j.led, func(r wire.Range) bool { return r.Contains(place) }),
	}
	if j.pass != nil {
		f.now = min(f.now, j.cursor.began(place))
	}
	return f
}

// include takes in an owner that has been written back.
func (j *Job) include(f *folding) {
	j.results, j.grown = append(j.results, f.result), append(j.grown, weight{f.place.Point(), f.grown})
	for _, at := range f.result.added {
		j.bytes += int(at.size)
	}
}

// runOnSnapshot may take any moment, since nothing but a Job or a drop changes what it reads.
func (j *Job) runOnSnapshot() error {
	keys := j.store.keys.Snapshot()
	from := source{store: j.store, keys: keys, passing: true}
	if j.cursor.kind == counting {
		from.err, j.passEnded = j.takeCensus(keys), true
	} else {
		j.runPass(&from)
	}
	return from.end(keys.Close())
}

// maxLooks is how many owners one Job of a pass looks at.
const maxLooks = 16 << 10

func (j *Job) runPass(from *source) {
	var due []*folding
	looks, f := 0, new(folding)
	for key, value := range from.keys.Scan(layout.RootsFrom(j.cursor.from)) {
		*f = j.folding(from, layout.PlaceIn(key))
		if looks++; looks > maxLooks || len(due) == expectedAtOnce {
			if !j.writeAll(due) || !j.reach(f) || looks > maxLooks {
				return
			}
			due = due[:0]
		}
		if f.setRoot(value); j.cursor.kind == clearing && f.hasGarbage() || f.liesInVictim() {
			f.expectValues(nil)
			f.root.shares, f.root.links = bytes.Clone(f.root.shares), bytes.Clone(f.root.links)
			due, f = append(due, f), new(folding)
		}
	}
	j.passEnded = j.writeAll(due)
}

// reach takes the pass up to an owner, and reports whether the Job goes on there.
func (j *Job) reach(f *folding) bool {
	if f.place != j.cursor.from {
		j.cursor.from, j.cursor.spared = f.place, 0
	}
	f.spared = j.cursor.spared
	return !j.spent() && !f.failed()
}

func (j *Job) writeAll(due []*folding) (done bool) {
	for _, f := range due {
		if !j.reach(f) {
			return false
		}
		f.writeBack(nil)
		if j.include(f); f.unfinished {
			j.cursor.spared = f.highestLeft + 1
			return false
		}
	}
	return true
}

// Commit finishes the Job, on the loop.
func (j *Job) Commit() error {
	s, w := j.store, &j.store.writeBack
	if j.Run(); j.err != nil {
		return j.err
	}
	if s.passes.censusIn -= int64(j.bytes); j.drops != w.drops {
		return nil // it may have read what is gone, and will be chosen again
	}
	b := s.keys.Batch()
	for _, r := range j.results {
		if r.root != nil {
			b.Set(layout.Root(r.place), r.root)
		} else {
			b.Delete(layout.Root(r.place))
		}
	}
	for _, n := range j.notes {
		b.Set(n.key(), codec.Append(nil, &n))
	}

	s.lockAll()
	defer s.unlockAll()
	j.logProgress(b)
	for _, r := range j.results {
		s.roots.outdate(r.place)
	}
	if err := b.Commit(); err != nil {
		return err
	}
	j.follow()
	s.retired.follow(j.results, s.numbers.newest())
	s.advance(j)
	for _, place := range j.written {
		s.tails.release(place) // after the cache has their rows; see Cached.Open
	}
	return nil
}

func (j *Job) logProgress(b kv.Batch) {
	log := &j.store.log
	r := slices.Clone(knowsPatches)
	for _, place := range j.written {
		r.add(&change{kind: tailWritten, place: place, before: j.before})
	}
	if len(j.written) > 0 {
		log.append(b, r)
	}
	if needed := j.store.writeBack.round.needed().index; needed > log.first {
		b.DropEntries(layout.TailLog, log.first, needed)
		log.first = needed
	}
}

// heirs is how many of an owner's new values, from its newest down, are cached for each old one that was.
const heirs = 3

// copyHeirs spares the loop that work.
func (j *Job) copyHeirs() {
	for i := range j.results {
		r, warm := &j.results[i], 0
		if r.warm {
			warm++
		}
		for _, at := range r.dropped {
			if j.store.values.has(cacheKey{r.place, at.id()}) {
				warm++
			}
		}
		for _, at := range r.added[max(len(r.added)-heirs*warm, 0):] {
			r.heirs = append(r.heirs, loaded{at, bytes.Clone(j.store.appender.added(at))})
		}
	}
}

// follow keeps the cache in step.
func (j *Job) follow() {
	values := &j.store.values
	for _, r := range j.results {
		for _, at := range r.dropped {
			values.forget(cacheKey{r.place, at.id()})
		}
		for _, heir := range r.heirs {
			values.add(cacheKey{r.place, heir.at.id()}, heir.value, nil)
		}
		j.store.roots.set(r.place, r.root)
	}
}
