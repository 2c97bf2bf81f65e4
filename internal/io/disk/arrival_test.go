package disk_test

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/io/disk/rawfiles"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

var copied, neighbour = wire.Range{Last: 1<<31 - 1}, wire.Range{First: 1 << 31, Last: math.MaxUint32}

func openRows(t *testing.T, keys kv.Store) *packed.Store {
	t.Helper()
	store, err := packed.Open(keys, packed.Options{MemoryBytes: 1 << 20, PageBytes: 256})
	must(t, err)
	return store
}

// fill gives some owners rows and keys that bear a label. Every state has the same owners and revisions.
func fill(t *testing.T, store *packed.Store, places wire.Range, label string, rows uint64) {
	for owner := range byte(6) {
		b, place := store.Batch(), memory.Hash{byte(places.First >> 24), owner}
		b.Set(layout.EraseState(place), []byte(label))
		for revision := uint64(1); revision <= rows<<owner; revision++ {
			name := codec.Append(nil, &memory.Name{Owner: "o", Key: fmt.Sprint(revision)})
			b.SetRow(place, packed.Row{Revision: revision, Lapses: memory.UntilErased, Bytes: append(name, label...)})
			b.Set(layout.Evidence(place, revision), []byte(label))
		}
		must(t, b.Commit())
	}
}

func stateOf(t *testing.T, store *packed.Store, places wire.Range) model {
	t.Helper()
	state, snapshot := model{}, store.Snapshot()
	for key, value := range snapshot.Scan(layout.Owners(places)) {
		state[string(key)] = string(value)
	}
	snapshot.Holders(memory.Hash{byte(places.First >> 24)}, places.Last, 1, func(place memory.Hash) bool {
		snapshot.Rows(packed.Query{Place: place, Now: 1, From: math.MaxUint64}, func(row packed.Row) bool {
			state[fmt.Sprint(place, row.Revision)] = string(row.Bytes)
			return true
		})
		return true
	})
	must(t, snapshot.Close())
	return state
}

func scrub(t *testing.T, store *packed.Store) {
	t.Helper()
	for store.Scrub(); store.Passing(); must(t, store.RemoveLitter()) {
		if store.HasJob() {
			must(t, store.NextJob(func(memory.Hash) memory.Time { return 1 }).Commit())
		}
	}
}

// receive takes a copy as a node does, and says when the switch is made, and when it is durable.
func receive(t *testing.T, from, to *packed.Store, switching, loaded func()) {
	departure := from.Depart(copied, 1, func(kv.Reader) []kv.Span { return []kv.Span{layout.PackedRows(copied), layout.Owners(copied)} })
	arrival := to.Arrive(1, 8<<10)
	for next, more := []byte(nil), true; more; more = next != nil {
		var block []byte
		block, next = departure.Read(nil, next, 8<<10)
		must(t, arrival.Write(block))
	}
	must(t, departure.Close())
	must(t, arrival.End())
	b := to.Batch()
	b.DeleteSpan(layout.Owners(copied))
	b.DropRows(copied)
	arrival.Accept(b)
	switching()
	must(t, b.Commit())
	must(t, arrival.Load())
	loaded()
	must(t, arrival.Finish(copied))
}

func filesWith(t *testing.T, fs vfs.FS, text string) (found []string) {
	names, err := fs.List(dir)
	must(t, err)
	for _, name := range names {
		content, _ := rawfiles.ReadFile(fs, fs.PathJoin(dir, name)) // it may be gone
		if bytes.Contains(content, []byte(text)) || strings.HasPrefix(name, "ingest") {
			found = append(found, name)
		}
	}
	return found
}

// The power fails before each write to a file, from the first block until the old state's segments are gone.
func TestAPowerLossLeavesASnapshotWholeOrNotAtAll(t *testing.T) {
	longtest.Mark(t)
	const before, after = "<state before>", "<state after>"
	source := openRows(t, memkv.New())
	fill(t, source, copied, after, 3)
	scrub(t, source)

	type loss struct {
		fs     *vfs.MemFS
		at     string
		leaves []string
	}
	var (
		mu     sync.Mutex
		losses []loss
		leaves []string // the states that one may leave now
	)
	expect := func(labels ...string) {
		mu.Lock()
		defer mu.Unlock()
		leaves = labels
	}
	mem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	keys := open(t, faulty(mem, func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if leaves != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cfg := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
			losses = append(losses, loss{mem.CrashClone(cfg), fmt.Sprint(len(losses), " ", op.Path), leaves})
		}
		return nil
	}))
	store := openRows(t, keys)
	fill(t, store, copied, before, 2)
	scrub(t, store)
	fill(t, store, copied, before, 4) // into tails and the commit log
	fill(t, store, neighbour, "<neighbour>", 1)
	must(t, keys.Sync())
	states := map[string]model{before: stateOf(t, store, copied), after: stateOf(t, source, copied)}
	beside := stateOf(t, store, neighbour)

	expect(before)
	receive(t, source, store, func() { expect(before, after) }, func() { expect(after) })
	scrub(t, store)
	expect()
	must(t, keys.Close())

	left := map[string]int{}
	for _, loss := range losses {
		keys := open(t, loss.fs)
		store := openRows(t, keys)
		got, kept, gone := stateOf(t, store, copied), after, before
		if maps.Equal(got, states[before]) {
			kept, gone = before, after
		}
		if left[kept]++; !maps.Equal(got, states[kept]) || !strings.Contains(fmt.Sprint(loss.leaves), kept) || !maps.Equal(stateOf(t, store, neighbour), beside) {
			t.Fatalf("loss %s should leave one of %v, and leaves %d rows and keys", loss.at, loss.leaves, len(got))
		}
		scrub(t, store)
		must(t, keys.Purge(nil))
		if !maps.Equal(stateOf(t, store, copied), got) {
			t.Fatalf("after loss %s a purge changes the state", loss.at)
		}
		must(t, keys.Close())
		if files := filesWith(t, loss.fs, gone); files != nil || filesWith(t, loss.fs, kept) == nil {
			t.Fatalf("after loss %s and a purge, %s is in %v", loss.at, gone, files)
		}
	}
	if t.Log(left); left[before] == 0 || left[after] == 0 {
		t.Error("the losses have not left both states")
	}
}
