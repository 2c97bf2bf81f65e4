package index

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/search"
)

// Package shard holds indexes against its scans, on random histories.

type record struct {
	value     []byte
	embedding memory.Vector
}

// A log is a Source whose record of revision n is at n-1, and replaces the one that is a window before it.
type log struct {
	records []record
	window  uint64
	fetches int
}

func (l *log) last() uint64 { return uint64(len(l.records)) }

func column[T any](l *log, in Span, of func(revision uint64) T) iter.Seq2[uint64, T] {
	return func(yield func(uint64, T) bool) {
		for n := min(in.UpTo, l.last()); n > in.Above && (l.window == 0 || n+l.window > l.last()); n-- {
			if !yield(n, of(n)) {
				return
			}
		}
	}
}

func (l *log) Stamp() Stamp                { return Stamp{Rules: 1, Revision: l.last()} }
func (l *log) Deadline(uint64) memory.Time { return memory.UntilErased }
func (l *log) Allows(int) bool             { return true }

func (l *log) Rows(in Span) iter.Seq[Row] {
	return func(yield func(Row) bool) {
		column(l, in, func(n uint64) Row {
			ns := memory.NewNamespace(fmt.Sprint(n / 3))
			if l.window == 0 || n <= l.window {
				return Row{n, n, 0, memory.UntilErased, search.Times{}, ns}
			}
			return Row{n, (n-1)%l.window + 1, n - l.window, memory.UntilErased, search.Times{}, ns}
		})(func(_ uint64, row Row) bool { return yield(row) })
	}
}

func (l *log) Values(in Span) iter.Seq2[uint64, []byte] {
	return column(l, in, func(n uint64) []byte { return l.records[n-1].value })
}

func (l *log) Embeddings(in Span) iter.Seq2[uint64, memory.Vector] {
	return column(l, in, func(n uint64) memory.Vector { return l.records[n-1].embedding })
}

func (l *log) Embedding(revision uint64) memory.Vector {
	l.fetches++
	return l.records[revision-1].embedding
}

func (l *log) scan(query string, embedding memory.Vector, keep int) []search.Hit {
	all, nearest := Span{UpTo: l.last()}, search.NewNearest(embedding, len(l.records))
	for revision, v := range l.Embeddings(all) {
		nearest.Offer(revision, v)
	}
	if query == "" {
		return nearest.Best()[:keep]
	}
	scale := new(search.Scale)
	return scale.Fuse(scale.Text(query, l.Values(all), len(l.records)), nearest.Best(), keep)
}

func anyRoom(int) bool { return true }

// whole returns an Index that covers all of a log.
func whole(l *log, wants Wants) *Index {
	x := new(Index)
	for more := true; more; {
		more = x.Extend(l, wants, anyRoom)
	}
	return x
}

func vector(dimensions int, draw func(i int) float64) memory.Vector {
	floats := make([]float32, dimensions)
	for i := range floats {
		floats[i] = float32(draw(i))
	}
	return memory.VectorOf(floats)
}

// draw returns records of some words, of which a few are far more common than the rest.
func draw(count, words, dimensions int) []record {
	random := rand.New(rand.NewPCG(1, 2))
	records, zipf := make([]record, count), rand.NewZipf(random, 1.1, 2, 9999)
	for i := range records {
		value := []byte{'"'}
		for range words {
			value = fmt.Appendf(value, "w%d ", zipf.Uint64())
		}
		records[i] = record{append(value, '"'), vector(dimensions, func(int) float64 { return random.NormFloat64() })}
	}
	return records
}

func TestRoundedEmbeddingsChangeNoResult(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, draw := range map[string]func(i int) float64{
		"normal":          func(int) float64 { return random.NormFloat64() },
		"all alike":       func(int) float64 { return 1 + random.NormFloat64()/1000 },
		"all the same":    func(int) float64 { return -3 },
		"one large":       func(i int) float64 { return random.NormFloat64() + 300/math.Pow(float64(i+1), 9) },
		"one shared":      func(i int) float64 { return random.NormFloat64() + 30/math.Pow(float64(i+1), 9) },
		"tiny":            func(int) float64 { return (random.Float64() + 1) * 1e-44 },
		"huge and sparse": func(i int) float64 { return float64(random.IntN(20)/19+1/(i+1)) * 3e38 / 2 },
	} {
		for _, dimensions := range []int{1, 2, 3, 33, 384, memory.MaxDimensions} {
			query, l := vector(dimensions, draw), &log{records: make([]record, min(500, 300_000/dimensions))}
			for i := range l.records {
				l.records[i].embedding = vector(dimensions, draw)
			}
			got := new(Index).Open(l, Wants{Embeddings: true}, anyRoom).Search("", query, 0, 5).Best
			if want := l.scan("", query, 5); !slices.Equal(got, want) {
				t.Errorf("%s, %d dimensions: got %v, want %v", name, dimensions, got, want)
			}
			if most := map[string]int{"normal": 20, "one shared": 50}[name]; most > 0 && dimensions == 384 && l.fetches > most {
				t.Errorf("%s: %d embeddings were fetched for 5 hits", name, l.fetches)
			}
		}
	}
}

func heapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestAnIndexKeepsToItsRoom(t *testing.T) {
	records := draw(16_000, 20, 128)
	search.Terms("ready")
	for _, room := range []int{2 << 20, 1 << 30} {
		x, before := new(Index), heapBytes()
		for n := 10_000; n <= len(records); n += 250 {
			l := &log{records: records[:n], window: 10_000}
			fits := func(bytes int) bool { return bytes <= room }
			for range 6 {
				x.Extend(l, Wants{true, true, true}, fits)
			}
			got := x.Open(l, Wants{true, true, true}, fits).Search("w1 w50", records[0].embedding, 0, 5).Best
			if n%2000 != 0 {
				continue
			}
			if want := l.scan("w1 w50", records[0].embedding, 5); !slices.Equal(got, want) {
				t.Fatalf("in %d bytes it finds %v, want %v", room, got, want)
			}
			if heap := heapBytes() - before; x.Bytes() > room || heap > x.Bytes()*5/4 || heap < x.Bytes()*3/4 {
				t.Errorf("with room for %d bytes it counts %d, and takes %d", room, x.Bytes(), heap)
			}
		}
	}
	runtime.KeepAlive(records)
}

func TestViewsAreSearchedBesideUpdates(t *testing.T) {
	records, written := draw(1500, 8, 16), 200
	var x Index
	var turn sync.Mutex
	var searchers sync.WaitGroup
	for range 4 {
		searchers.Go(func() {
			for range 100 {
				turn.Lock()
				written += 3
				l := &log{records: records[:written], window: 200}
				view := x.Open(l, Wants{true, true, true}, anyRoom)
				turn.Unlock()
				want := l.scan("w1 w9", records[0].embedding, 5)
				if got := view.Search("w1 w9", records[0].embedding, 0, 5).Best; !slices.Equal(got, want) {
					t.Errorf("got %v, want %v", got, want)
				}
			}
		})
	}
	searchers.Wait()
}

func BenchmarkIndex(b *testing.B) {
	for _, count := range []int{3000, 100_000} {
		records := draw(count+20_000, 70, 384)
		for name, wants := range map[string]Wants{"text": {Words: true}, "embedding": {Embeddings: true}, "fused": {Words: true, Embeddings: true}} {
			b.Run(fmt.Sprint(count, "/make/", name), func(b *testing.B) {
				for b.Loop() {
					x := whole(&log{records: records[:count]}, wants)
					b.ReportMetric(float64(x.Bytes()/count), "B/record")
				}
			})
			b.Run(fmt.Sprint(count, "/put and search/", name), func(b *testing.B) {
				l := &log{records: records[:count], window: uint64(count)}
				for x := whole(l, wants); b.Loop(); l.records = records[:min(len(l.records)+1, len(records))] {
					query, embedding := "w3 w30 w300 w3000", records[len(records)-1].embedding
					if !wants.Words {
						query = ""
					} else if !wants.Embeddings {
						embedding = nil
					}
					x.Open(l, wants, anyRoom).Search(query, embedding, 0, 10)
				}
			})
		}
	}
}

func TestAnIndexKnowsEachRecordsModel(t *testing.T) {
	along := memory.VectorOf([]float32{1, 0})
	l := &log{window: 40}
	save := func(count int, models ...string) {
		for i := range count {
			l.records = append(l.records, record{embedding: along.Of(models[i%len(models)])})
		}
	}
	x := new(Index)
	misfit := func(model string) string {
		var view *View
		for range 4 {
			view = x.Open(l, Wants{Embeddings: true}, anyRoom)
		}
		return view.Search("", along.Of(model), 0, 1).Misfit.Model
	}
	save(2, "small")
	save(38, "", "large")
	if ofLarge, ofSmall, ofNone := misfit("large"), misfit("small"), misfit(""); ofLarge != "small" || ofSmall != "large" || ofNone != "" {
		t.Errorf("the misfits are %q, %q and %q", ofLarge, ofSmall, ofNone)
	}
	save(40, "")
	if got := misfit("small"); got != "" {
		t.Errorf("after all named ones were replaced, the misfit is %q", got)
	}
}
