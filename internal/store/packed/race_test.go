package packed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
)

// Each commit numbers the erase states that it writes, so a reader can tell which model it must
// see whole. Jobs run on goroutines of their own, as a node's do.
func TestReadersBesideCommitsAndJobs(t *testing.T) {
	const commits = 1500
	var (
		store   = must(Open(memkv.New(), Options{MemoryBytes: 96 << 10, PageBytes: 128}))
		models  [commits + 1]model
		opening sync.RWMutex // a node keeps Cached.Open apart from commits to that place
		last    [2]atomic.Uint64
		hits    atomic.Int64
		done    atomic.Bool
		readers sync.WaitGroup
	)
	check := func(r Reader, random *rand.Rand, owner int, least uint64) error {
		number, _ := binary.Uvarint(r.Get(layout.EraseState(places[owner])))
		if number < least {
			return fmt.Errorf("it sees commit %d after commit %d", number, least)
		}
		m := models[number]
		return m.differs(r, m.drawQuery(random, places[owner]))
	}
	read := func(random *rand.Rand) error {
		owner := random.IntN(len(last))
		least := last[owner].Load()
		if kind := random.IntN(8); kind < 4 {
			snapshot := store.SnapshotOf(places[owner])
			if kind == 0 {
				snapshot = store.Snapshot()
			}
			defer snapshot.Close()
			return check(snapshot, random, owner, least)
		}
		var cached Cached
		opening.RLock()
		defer cached.Close()
		cached.Open(store, places[owner], func() bool { return random.IntN(2) == 0 })
		opening.RUnlock()
		if err := check(&cached, random, owner, least); !cached.Missed() {
			hits.Add(1)
			return err
		}
		return nil
	}
	for seed := range uint64(3) {
		readers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 1)); !done.Load(); {
				if err := read(random); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}

	writer, m := &trial{T: t, random: rand.New(rand.NewPCG(1, 0))}, model{now: 1}
	var job *Job
	for number := uint64(1); number <= commits && !t.Failed(); number++ {
		owner := writer.random.IntN(len(last))
		b := store.Batch()
		m = m.editing(places[owner])
		writer.change(b, m, places[owner], 60)
		b.Set(layout.EraseState(places[owner]), binary.AppendUvarint(nil, number))
		models[number] = m
		opening.Lock()
		must(0, b.Commit())
		opening.Unlock()
		last[owner].Store(number)

		if number%50 == 0 {
			store.Scrub()
		}
		if job != nil && writer.random.IntN(2) == 0 {
			must(0, job.Commit())
			job = nil
		} else if job == nil && store.HasJob() {
			job = store.NextJob(func(memory.Hash) memory.Time { return 1 })
			readers.Go(job.Run)
		}
	}
	for hits.Load() == 0 && !t.Failed() {
		must(0, read(writer.random))
	}
	done.Store(true)
	readers.Wait()
}

// Each writer has its own owner, and commits runs of changes, of which it takes some back.
func TestBatchesCommitSideBySide(t *testing.T) {
	keys := memkv.New()
	store, models := must(Open(keys, Options{MemoryBytes: 24 << 10, PageBytes: 128})), make([]model, len(places))
	var writers sync.WaitGroup
	var left atomic.Int32
	left.Store(int32(len(places)))
	for i, place := range places {
		writers.Go(func() {
			defer left.Add(-1)
			writer, m := &trial{T: t, random: rand.New(rand.NewPCG(uint64(i), 0))}, model{now: 1}
			for range 150 {
				b := store.Batch()
				for range 1 + writer.random.IntN(4) {
					next := m.editing(place)
					if writer.change(b, next, place, 60); writer.random.IntN(2) == 0 {
						b.Get(layout.EraseState(place))
					}
					if writer.random.IntN(4) > 0 {
						b.Keep()
						m = next
					}
					b.Reset()
					if err := writer.checkSome(b, m, place); err != nil {
						t.Error(err)
					}
				}
				must(0, b.Commit())
			}
			models[i] = m
		})
	}
	for left.Load() > 0 {
		if !store.Passing() {
			store.Scrub()
		}
		if store.HasJob() {
			must(0, store.NextJob(func(memory.Hash) memory.Time { return 1 }).Commit())
		}
		must(0, store.RemoveLitter())
	}
	writers.Wait()
	for _, s := range []*Store{store, must(Open(keys.Copy(), Options{}))} {
		for i, place := range places {
			snapshot := s.SnapshotOf(place)
			if err := errors.Join(models[i].differs(snapshot, models[i].all(place)), snapshot.Close()); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestHelpersShareAWriteBackThatIsBehind(t *testing.T) {
	const owners, rounds = 2000, 6
	keys, opts := memkv.New(), Options{MemoryBytes: 400 << 10, PageBytes: 128}
	store, helped := must(Open(keys, opts)), 0
	store.SetAmple(true)
	placeOf := func(i int) memory.Hash { return memory.Hash{byte(i % 16), byte(i / 16)} }
	var helpers sync.WaitGroup
	for revision := uint64(1); revision <= rounds; revision++ {
		b := store.Batch()
		for i := range owners {
			b.SetRow(placeOf(i), rowOf(revision, memory.UntilErased, memory.Name{Key: fmt.Sprint(revision)}, i, 20))
		}
		for must(0, b.Commit()); store.HasJob(); {
			job := store.NextJob(func(memory.Hash) memory.Time { return 1 })
			for range job.Helpers() {
				helped++
				helpers.Go(job.Help)
			}
			must(0, job.Commit())
		}
	}
	if helpers.Wait(); helped == 0 {
		t.Error("no Job has asked for help")
	}
	snapshot := must(Open(keys.Copy(), opts)).Snapshot()
	for i := range owners {
		var found []string
		snapshot.Rows(Query{Place: placeOf(i), Now: 1, From: rounds}, func(row Row) bool {
			found = append(found, markerIn(row))
			return true
		})
		if !slices.Equal(found, slices.Repeat([]string{fmt.Sprintf("<row %d>", i)}, rounds)) {
			t.Fatalf("owner %d has %q", i, found)
		}
	}
	must(0, snapshot.Close())
}
