package disk_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/disk"
	"github.com/lanternway/lethe/internal/store/packed"
)

// A coldStore has next to no cache, and can empty the kernel's.
type coldStore struct {
	*packed.Store
	b   *testing.B
	dir string
	cpu time.Duration
}

func newColdStore(b *testing.B) *coldStore {
	dir := b.TempDir()
	keys, err := disk.Open(dir, disk.Options{BeforeWait: func() {}})
	must(b, err)
	b.Cleanup(func() { must(b, keys.Close()) })
	store, err := packed.Open(keys, packed.Options{MemoryBytes: 8 << 20})
	must(b, err)
	return &coldStore{Store: store, b: b, dir: dir}
}

func placeOf(owner int) memory.Hash { return memory.Hasher{}.Owner(strconv.Itoa(owner)) }

func coldRow(revision uint64) packed.Row {
	name := memory.Name{Owner: "somebody", Key: strconv.FormatUint(revision, 10)}
	return packed.Row{Revision: revision, Lapses: memory.UntilErased, Bytes: append(codec.Append(nil, &name), make([]byte, 400)...)}
}

func (s *coldStore) scan(places ...memory.Hash) {
	snapshot := s.Snapshot()
	for _, place := range places {
		snapshot.Rows(packed.Query{Place: place, From: math.MaxUint64}, func(packed.Row) bool { return true })
	}
	must(s.b, snapshot.Close())
}

func (s *coldStore) put(owners int, first, last uint64) {
	for owner := range owners {
		for revision := first; revision <= last; revision++ {
			batch := s.Batch()
			batch.SetRow(placeOf(owner), coldRow(revision))
			must(s.b, batch.Commit())
			s.settle()
		}
	}
}

func (s *coldStore) settle() {
	for s.HasJob() || s.HasLitter() {
		if s.HasLitter() {
			must(s.b, s.RemoveLitter())
		} else {
			must(s.b, s.NextJob(func(memory.Hash) memory.Time { return 1 }).Commit())
		}
	}
}

// time follows b.StopTimer.
func (s *coldStore) time(work func()) {
	paths, err := filepath.Glob(filepath.Join(s.dir, "*.seg"))
	must(s.b, err)
	for _, path := range paths {
		f, err := os.Open(path)
		must(s.b, errors.Join(err, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close()))
	}
	s.b.StartTimer()
	began := cpuTime()
	work()
	s.cpu += cpuTime() - began
}

func (s *coldStore) report() { s.b.ReportMetric(float64(s.cpu)/float64(s.b.N), "cpu-ns/op") }

// BenchmarkColdScan reads an owner's 50,000 rows from the disk.
func BenchmarkColdScan(b *testing.B) {
	s := newColdStore(b)
	s.put(1, 1, 50_000)
	for b.Loop() {
		b.StopTimer()
		s.time(func() { s.scan(placeOf(0)) })
	}
	s.report()
}

// BenchmarkColdPass reads 100,000 rows from the disk, one owner after another, as a re-key does.
func BenchmarkColdPass(b *testing.B) {
	for _, each := range []int{50, 500} {
		b.Run(strconv.Itoa(each), func(b *testing.B) {
			s, places := newColdStore(b), make([]memory.Hash, 100_000/each)
			for i := range places {
				places[i] = placeOf(i)
			}
			slices.SortFunc(places, memory.Hash.Compare)
			for _, place := range rand.Perm(len(places)) { // so that neighbours lie apart
				batch := s.Batch()
				for revision := range uint64(each) {
					batch.SetRow(places[place], coldRow(revision+1))
				}
				batch.Rewritten(places[place], true)
				must(b, batch.Commit())
				s.settle()
			}
			for b.Loop() {
				b.StopTimer()
				s.time(func() { s.scan(places...) })
			}
			s.report()
		})
	}
}

// BenchmarkColdScrub purges a replaced row from each of 2,000 small owners.
func BenchmarkColdScrub(b *testing.B) {
	s := newColdStore(b)
	s.put(2000, 1, 50)
	for b.Loop() {
		b.StopTimer()
		s.put(2000, 1, 1)
		s.Tidy()
		s.settle()
		s.Scrub()
		s.time(s.settle)
	}
	s.report()
}
