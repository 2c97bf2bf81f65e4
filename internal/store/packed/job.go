package packed

import (
	"encoding/binary"
	"sync"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A Job is one step of write-back. It reads and computes off the loop, while commits go
// on, and then commits as one batch. A crash therefore finds it done or not begun.
type Job struct {
	store *Store
	now   func(memory.Hash) memory.Time
	drops uint64

	// Either some owners' tails, which hold their changes before an index of the log,
	places  []memory.Hash
	tails   [][]run
	before  uint64
	ofRound bool
	// or a stretch of a pass.
	pass   *pass
	cursor pass

	once       sync.Once
	source     source
	lastID     uint64
	writes     []write
	bytes      int
	taken      int // so many of the tails are in the writes
	unfinished []memory.Hash
	passEnded  bool
	err        error
}

// A write is to one value. A nil value is a delete.
type write struct {
	key    []byte // nil if only the cache has anything to forget
	cached cacheKey
	value  []byte
}

func (j *Job) write(key []byte, cached cacheKey, value []byte) {
	j.writes, j.bytes = append(j.writes, write{key, cached, value}), j.bytes+len(value)
}

func (j *Job) newID() uint64 {
	j.lastID++
	return j.lastID
}

func (j *Job) spent() bool { return j.bytes >= maxJobPages*j.store.sizes.page || j.source.failed() }

// Run does the Job's reading, or waits for the call that does. It is safe for concurrent use.
func (j *Job) Run() {
	j.once.Do(func() {
		// Nothing but a Job or a drop changes what it reads, so any moment will do.
		keys := j.store.keys.Snapshot()
		j.source = source{store: j.store, keys: keys, takesLatest: true}
		if j.pass != nil {
			j.runPass(keys)
		} else {
			j.runTails()
		}
		j.err = j.source.end(keys.Close())
	})
}

func (j *Job) folding(place memory.Hash) *folding {
	return &folding{owner: owner{source: &j.source, place: place}, job: j, sizes: j.store.sizes, now: j.now(place), thorough: j.cursor.thorough}
}

func (j *Job) runTails() {
	for ; j.taken < len(j.places) && !j.spent(); j.taken++ {
		f := j.folding(j.places[j.taken])
		f.openRecent()
		if f.backlogged() {
			f.writeBack(nil) // and its tail waits, so that the budget holds its writes back
			return
		}
		if f.writeBack(j.tails[j.taken]); f.unfinished {
			j.unfinished = append(j.unfinished, f.place)
		}
	}
}

// maxLooks is how many owners one Job of a pass looks at.
const maxLooks = 1024

func (j *Job) runPass(keys kv.Reader) {
	looks := 0
	for key, value := range keys.Scan(layout.RecentFrom(j.cursor.from)) {
		if j.cursor.from, looks = layout.PlaceIn(key), looks+1; looks > maxLooks || j.spent() {
			return
		}
		f := j.folding(j.cursor.from)
		if f.hasRecent = true; f.check(codec.Decode(value, &f.recent) == nil, "the first value") && f.hasGarbage() {
			if f.writeBack(nil); f.unfinished {
				return
			}
		}
	}
	j.passEnded = true
}

// Commit finishes the Job, on the loop.
func (j *Job) Commit() error {
	s, w := j.store, &j.store.writeBack
	if j.Run(); j.drops != w.drops {
		return nil // it may have read what is gone, and will be chosen again
	}
	if j.err != nil {
		return j.err
	}
	b := s.keys.Batch()
	for _, write := range j.writes {
		if write.value != nil {
			b.Set(write.key, write.value)
		} else if write.key != nil {
			b.Delete(write.key)
		}
	}
	if j.lastID != w.lastID {
		b.Set(layout.NodeLastPage.Key(), binary.AppendUvarint(nil, j.lastID))
	}
	j.logProgress(b)

	s.committing.Lock()
	defer s.committing.Unlock()
	for _, write := range j.writes {
		s.values.outdate(write.cached.place)
	}
	if err := b.Commit(); err != nil {
		return err
	}
	j.follow()
	w.advance(j)
	for _, place := range j.places[:j.taken] {
		s.tails.release(place) // after the cache has their rows; see Cached.Open
	}
	return nil
}

func (j *Job) logProgress(b kv.Batch) {
	log := &j.store.log
	var r record
	for _, place := range j.places[:j.taken] {
		r.add(&change{kind: tailWritten, place: place, before: j.before})
	}
	if r != nil {
		log.append(b, r)
	}
	if needed := j.store.writeBack.round.needed().index; needed > log.first {
		b.DropEntries(layout.TailLog, log.first, needed)
		log.first = needed
	}
}

// follow keeps the cache in step. What takes the place of cached values is cached too.
func (j *Job) follow() {
	values := &j.store.values
	var warm memory.Hash
	for _, w := range j.writes {
		switch {
		case w.cached.id == 0:
			values.set(w.cached, w.value, false)
		case w.value == nil:
			if values.forget(w.cached) {
				warm = w.cached.place
			}
		case w.cached.place == warm:
			values.set(w.cached, w.value, true)
		}
	}
}
