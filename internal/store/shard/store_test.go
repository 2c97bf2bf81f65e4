package shard_test

import (
	"bytes"
	"encoding/binary"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

// A store is a node's, with such small sizes that a few rows fill all its tiers.
type store struct {
	*packed.Store
	engine  kv.Store
	states  map[wire.GroupID]*shard.State
	random  *rand.Rand
	applied func(*replica) // if set, it follows each entry
	// What its batches have read and written, which is what holds a node's loop.
	keys, bytes int
}

var small = packed.Options{MemoryBytes: 64 << 10, PageBytes: 256}

func newStore() *store { return storeOn(memkv.New(), small) }

func storeOn(engine kv.Store, opts packed.Options) *store {
	return &store{Store: must(packed.Open(engine, opts)), engine: engine, states: map[wire.GroupID]*shard.State{}, random: rand.New(rand.NewPCG(1, 1))}
}

func (s *store) copy() *store { return storeOn(s.engine.(*memkv.Store).Copy(), small) }

// replay builds the tails anew from their log, as a start does.
func (s *store) replay() { s.Store = must(packed.Open(s.engine, small)) }

func (s *store) now(place memory.Hash) memory.Time {
	for _, state := range s.states {
		if state.Founded() && state.Range().Contains(place) {
			return state.Time()
		}
	}
	return 0
}

// writeBack follows a commit. Now and then it scrubs, so that short tests reach the disk too.
func (s *store) writeBack(id wire.GroupID, state *shard.State) {
	if state.Founded() && state.StoreFence() >= memory.LinkedRows {
		s.UseNewForms()
	}
	if s.states[id] = state; s.random != nil && s.random.IntN(40) == 0 {
		s.Scrub()
	}
	for s.HasJob() {
		must(0, s.NextJob(s.now).Commit())
	}
	must(0, s.Outcomes().Seal())
	for s.HasLitter() {
		must(0, s.RemoveLitter())
	}
}

// allState spans the logical state of all shards.
var allState = []kv.Span{
	{Start: []byte{layout.RequestSpace}, End: []byte{layout.LogSpace}},
	{Start: []byte{layout.LogSpace + 1}, End: []byte{layout.RowSpace}},
	layout.PackedRows(wire.Everywhere),
	{Start: []byte{layout.RowSpace + 1}, End: []byte{0xff}},
}

func (s *store) dump(spans ...kv.Span) (pairs []pair) {
	snapshot := packed.Logical(s.Snapshot(), 0)
	for _, span := range byWindow(snapshot, spans) {
		for key, value := range snapshot.Scan(span) {
			if place, _, isRow := layout.PackedRowIn(key); !isRow || memory.Time(binary.BigEndian.Uint64(value)) > s.now(place) {
				pairs = append(pairs, pair{string(key), string(value)})
			}
		}
	}
	must(0, snapshot.Close())
	return pairs
}

// byWindow divides the span of all requests, since a scan finds the dated ones of only one window.
func byWindow(r kv.Reader, spans []kv.Span) []kv.Span {
	if len(spans) == 0 || !bytes.Equal(spans[0].Start, allState[0].Start) {
		return spans
	}
	dated, windows := layout.DatedRequestsAfter(0), map[uint64]bool{}
	for key := range r.Scan(layout.OutcomeWindows()) {
		windows[layout.OutcomeNumberIn(key)] = true
	}
	for key := range r.Scan(dated) {
		window, _ := layout.DatedWindowIn(key)
		windows[window] = true
	}
	divided := []kv.Span{{Start: spans[0].Start, End: dated.Start}}
	for _, window := range slices.Sorted(maps.Keys(windows)) {
		divided = append(divided, layout.DatedRequests(window, wire.Everywhere))
	}
	return append(divided, spans[1:]...)
}

// plant writes a pair of the logical state behind the shard's back.
func (s *store) plant(p pair) {
	b := s.Batch()
	packed.SetLogical(b, []byte(p.Key), []byte(p.Value))
	must(0, b.Commit())
}

func (s *store) Batch() packed.Batch {
	b := s.Store.Batch()
	return countingBatch{b, countingReader{b, func(bytes int) { s.keys, s.bytes = s.keys+1, s.bytes+bytes }}}
}

// A countingReader tells of each key and row that is read.
type countingReader struct {
	reader packed.Reader
	count  func(bytes int)
}

func (r countingReader) Get(key []byte) []byte {
	value := r.reader.Get(key)
	r.count(len(key) + len(value))
	return value
}

func (r countingReader) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range r.reader.Scan(span) {
			if r.count(len(key) + len(value)); !yield(key, value) {
				return
			}
		}
	}
}

func (r countingReader) Rows(q packed.Query, yield func(packed.Row) bool) {
	r.reader.Rows(q, func(row packed.Row) bool {
		r.count(len(row.Bytes))
		return yield(row)
	})
}

func (r countingReader) Newest(q packed.Query) (packed.Row, bool) {
	row, found := r.reader.Newest(q)
	r.count(len(row.Bytes))
	return row, found
}

func (r countingReader) Holders(from memory.Hash, last uint32, now memory.Time, yield func(memory.Hash) bool) {
	r.reader.Holders(from, last, now, yield)
}

type countingBatch struct {
	packed.Batch
	reads countingReader
}

func (b countingBatch) Get(key []byte) []byte                            { return b.reads.Get(key) }
func (b countingBatch) Scan(span kv.Span) iter.Seq2[[]byte, []byte]      { return b.reads.Scan(span) }
func (b countingBatch) Rows(q packed.Query, yield func(packed.Row) bool) { b.reads.Rows(q, yield) }
func (b countingBatch) Newest(q packed.Query) (packed.Row, bool)         { return b.reads.Newest(q) }

func (b countingBatch) Set(key, value []byte) {
	b.reads.count(len(key) + len(value))
	b.Batch.Set(key, value)
}

func (b countingBatch) Remember(places wire.Range, key, value []byte) {
	b.reads.count(len(key) + len(value))
	b.Batch.Remember(places, key, value)
}

func (b countingBatch) Delete(key []byte) {
	b.reads.count(len(key))
	b.Batch.Delete(key)
}

func (b countingBatch) SetRow(place memory.Hash, row packed.Row) {
	b.reads.count(len(row.Bytes))
	b.Batch.SetRow(place, row)
}

func (b countingBatch) RewriteRow(place memory.Hash, was packed.Row, bytes []byte) {
	b.reads.count(len(bytes))
	b.Batch.RewriteRow(place, was, bytes)
}

func (b countingBatch) DeleteRow(place memory.Hash, revision uint64) {
	b.reads.count(0)
	b.Batch.DeleteRow(place, revision)
}
