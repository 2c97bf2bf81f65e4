// Package outcomes keeps what dated requests have been answered, for their repeats. To its
// callers those are pairs under a layout.DatedRequest, which never change.
//
// Nearly none is ever read, so none gets a key of its own. Each window's outcomes gather in a table,
// which is in memory and in a log. A full table is sealed: sorted, and stored as a run of blocks.
// Runs are never merged. The not-after time in a key rules out all but the few from its own moment.
package outcomes

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
)

// A Store is one node's outcomes. It is safe for concurrent use.
type Store struct {
	keys       kv.Store
	tableBytes int
	waiting    atomic.Int64 // bytes in the tables that are full

	committing sync.Mutex // keeps each log in the order of its indexes
	mu         sync.RWMutex
	windows    []*window // a change takes both locks
}

// A window is the outcomes of one stretch of logged time.
type window struct {
	number uint64
	tenancy
	runs   []run    // oldest first
	tables []*table // likewise; only the last takes more
}

// Open reads the tables that were not sealed. The Store takes about four times tableBytes of memory.
func Open(keys kv.Store, tableBytes int) (*Store, error) {
	s, snapshot := &Store{keys: keys, tableBytes: tableBytes}, keys.Snapshot()
	var err error
	for key, value := range snapshot.Scan(layout.OutcomeWindows()) {
		err = cmp.Or(err, s.load(snapshot, layout.OutcomeNumberIn(key), value))
	}
	draft := snapshot.Get(layout.OutcomeDraft())
	if err = cmp.Or(snapshot.Close(), err); err == nil && draft != nil {
		err = s.discard(draft)
	}
	return s, err
}

var errDamaged = fmt.Errorf("%w: remembered outcomes: %w", kv.ErrCorrupt, codec.ErrMalformed)

func (s *Store) load(r kv.Reader, number uint64, stored []byte) error {
	w := &window{number: number, tables: []*table{new(table)}}
	if s.windows = append(s.windows, w); codec.Decode(stored, &w.tenancy) != nil {
		return errDamaged
	}
	for key, value := range r.Scan(layout.OutcomeRuns(number)) {
		sealed := run{end: layout.OutcomeNumberIn(key)}
		if codec.Decode(value, &sealed.dates) != nil {
			return errDamaged
		}
		w.addRun(sealed)
		w.filling().end = sealed.end
	}
	return s.keys.ReadEntries(layout.OutcomeLog(number), w.filling().end, math.MaxUint64, func(entry []byte) error {
		t := w.filling()
		t.end++
		err := pairs(entry).each(func(key, value []byte) {
			if !w.hides(t.end, key) {
				t.add(key, value)
			}
		})
		s.closeIfFull(w)
		return err
	})
}

func (s *Store) window(number uint64) *window {
	for _, w := range s.windows {
		if w.number == number {
			return w
		}
	}
	return nil
}

func (w *window) filling() *table { return w.tables[len(w.tables)-1] }

func (s *Store) closeIfFull(w *window) {
	if full := w.filling(); full.size() >= s.tableBytes {
		s.closeTable(w)
		w.filling().makeRoomLike(full)
	}
}

func (s *Store) closeTable(w *window) {
	if t := w.filling(); t.size() > 0 {
		s.waiting.Add(int64(t.size()))
		w.tables = append(w.tables, &table{end: t.end})
	}
}

// Behind reports whether writes should wait for a Seal.
func (s *Store) Behind() bool { return s.waiting.Load() > 2*int64(s.tableBytes) }

// Get returns the value of a DatedRequest, or nil. It reads the disk only for a repeat, a
// request that is very late, and about one in a hundred of those that a Seal has overtaken.
func (s *Store) Get(key []byte) ([]byte, error) {
	number, _ := layout.DatedWindowIn(key)
	value, leads := s.findInMemory(number, key)
	if len(leads) == 0 {
		return value, nil
	}
	var err error
	snapshot := s.keys.Snapshot()
	for i := 0; i < len(leads) && value == nil && err == nil; i++ {
		c := cursor{blocks: layout.OutcomeBlock(number, leads[i], nil)}
		if err = c.seek(snapshot, key); bytes.Equal(c.key, key) {
			value = c.value
		}
	}
	return value, cmp.Or(snapshot.Close(), err)
}

// findInMemory returns the value, or else the runs that may have it.
func (s *Store) findInMemory(number uint64, key []byte) (value []byte, leads []uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	w := s.window(number)
	if w == nil {
		return nil, nil
	}
	_, id, notAfter := layout.DatedRequestIn(key)
	for _, t := range w.tables {
		if t.dates.contain(notAfter) {
			if value = t.get(key); value != nil && !w.hides(t.end, key) {
				return value, nil
			}
		}
	}
	for i := len(w.runs) - 1; i >= 0 && w.runs[i].latestSoFar >= notAfter; i-- {
		if r := &w.runs[i]; r.dates.contain(notAfter) && r.filter.mayHave(id) && !w.hides(r.end, key) {
			leads = append(leads, r.end)
		}
	}
	return nil, leads
}
