package outcomes

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/memory"
)

// A run is a table that has been sealed.
type run struct {
	end         uint64 // the table's, and the run's number
	dates       dates
	latestSoFar memory.Time // in this run and all before it
	filter      filter      // only the newest have one
}

const (
	blockBytes  = 4 << 10
	commitBytes = 48 << 10 // of blocks, so that no other commit waits long for them
	// New requests are as new as the latest runs, and those filters take less than a table.
	filteredRuns = 64
)

func (w *window) addRun(r run) {
	if r.latestSoFar = r.dates.last; len(w.runs) > 0 {
		r.latestSoFar = max(r.latestSoFar, w.runs[len(w.runs)-1].latestSoFar)
	}
	if w.runs = append(w.runs, r); len(w.runs) > filteredRuns {
		w.runs[len(w.runs)-1-filteredRuns].filter = nil
	}
}

// A filter is a Bloom filter of ids, with 16 bits for each. An empty one may have any.
type filter []uint64

func (f filter) bitsOf(id memory.Hash) (word *uint64, set uint64) {
	high, low := bits.Mul64(binary.LittleEndian.Uint64(id[:])^0x9e3779b97f4a7c15, binary.LittleEndian.Uint64(id[8:])^0xd1b54a32d192ed03)
	hash := high ^ low
	for i := range 5 {
		set |= 1 << (hash >> (6 * i) & 63)
	}
	return &f[hash>>32*uint64(len(f))>>32], set
}

func (f filter) mayHave(id memory.Hash) bool {
	if len(f) == 0 {
		return true
	}
	word, set := f.bitsOf(id)
	return *word&set == set
}

// HasFullTable reports whether Seal has anything to do.
func (s *Store) HasFullTable() bool { return s.waiting.Load() > 0 }

// Seal makes a run of one full table. It takes milliseconds, and one call at a time may run beside all else.
func (s *Store) Seal() error {
	w, t := s.firstFull()
	if t == nil {
		return nil
	}
	sealed, err := s.writeBlocks(w.number, t)
	if err != nil {
		return err
	}
	s.committing.Lock()
	defer s.committing.Unlock()
	if s.window(w.number) != w {
		return s.discard(layout.OutcomeBlock(w.number, t.end, nil))
	}
	b := s.keys.Batch()
	b.Delete(layout.OutcomeDraft())
	b.Set(layout.OutcomeRun(w.number, t.end), codec.Append(nil, &sealed.dates))
	b.DropEntries(layout.OutcomeLog(w.number), 0, t.end)
	if err := b.Commit(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	w.addRun(sealed)
	w.tables = slices.Delete(w.tables, 0, 1)
	s.waiting.Add(-int64(t.size()))
	return nil
}

func (s *Store) firstFull() (*window, *table) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, w := range s.windows {
		if len(w.tables) > 1 {
			return w, w.tables[0]
		}
	}
	return nil, nil
}

func (s *Store) writeBlocks(window uint64, t *table) (run, error) {
	sealed := run{end: t.end, dates: t.dates, filter: make(filter, 1+t.index.keys/4)}
	b, written := s.keys.Batch(), 0
	b.Set(layout.OutcomeDraft(), layout.OutcomeBlock(window, t.end, nil))
	var block pairs
	var last []byte
	for key, value := range t.pairs.sorted(layout.Everything()) {
		if len(block) >= min(blockBytes, s.tableBytes/8) {
			b.Set(layout.OutcomeBlock(window, t.end, last), block)
			block, written = block[:0], written+len(block)
		}
		if written >= commitBytes {
			if err := b.Commit(); err != nil {
				return sealed, err
			}
			b, written = s.keys.Batch(), 0
		}
		block, last = block.with(key, value), key
		_, id, _ := layout.DatedRequestIn(key)
		word, set := sealed.filter.bitsOf(id)
		*word |= set
	}
	b.Set(layout.OutcomeBlock(window, t.end, last), block)
	return sealed, b.Commit()
}

// discard deletes the blocks of a run that was never finished.
func (s *Store) discard(blocks []byte) error {
	b := s.keys.Batch()
	b.Delete(layout.OutcomeDraft())
	b.DeleteSpan(layout.OutcomeBlocksFrom(blocks, nil))
	return b.Commit()
}
