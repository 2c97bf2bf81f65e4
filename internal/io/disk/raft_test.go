package disk_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/wire"
)

func TestLogsFollowTheModel(t *testing.T) {
	t.Run("memkv", rapid.MakeCheck(func(t *rapid.T) {
		store := memkv.New()
		followLogModel(t, store, func() {}, func() kv.Store {
			store = store.PowerLoss(0)
			return store
		})
	}))
	t.Run("disk", rapid.MakeCheck(func(t *rapid.T) {
		fs := vfs.NewCrashableMem()
		store := open(t, fs)
		followLogModel(t, store, func() { must(t, store.ShedLog()) }, func() kv.Store {
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			must(t, store.Close())
			store = open(t, fs)
			return store
		})
		must(t, store.Close())
	}))
}

func followLogModel(t *rapid.T, store kv.Store, shed func(), losePower func() kv.Store) {
	type position struct {
		group wire.GroupID
		index uint64
	}
	const last = 8
	groups, indexes := rapid.SampledFrom([]wire.GroupID{0, 1, 2}), rapid.Uint64Range(0, last)
	committed := map[position]string{}
	expect := func(group wire.GroupID, lo, hi uint64) {
		var got, want []string
		for index := lo; index < min(hi, last+1); index++ {
			if entry, ok := committed[position{group, index}]; ok {
				want = append(want, entry)
			}
		}
		must(t, store.ReadEntries(group, lo, hi, func(entry []byte) error {
			got = append(got, string(entry))
			return nil
		}))
		if !slices.Equal(got, want) {
			t.Fatalf("group %d has %q from %d to %d, want %q", group, got, lo, hi, want)
		}
		calls, refusal := 0, errors.New("refused")
		err := store.ReadEntries(group, lo, hi, func([]byte) error { calls++; return refusal })
		if len(want) > 0 && (calls != 1 || !errors.Is(err, refusal)) {
			t.Fatalf("a read went on to %d calls after an error, and returned %v", calls, err)
		}
	}
	t.Repeat(map[string]func(*rapid.T){
		"batch": func(t *rapid.T) {
			b, next := store.Batch(), maps.Clone(committed)
			for range rapid.IntRange(0, 8).Draw(t, "steps") {
				group, lo := groups.Draw(t, "group"), indexes.Draw(t, "index")
				if rapid.IntRange(0, 3).Draw(t, "kind") < 3 {
					entry := rapid.SliceOfN(rapid.Byte(), 0, 4).Draw(t, "entry")
					next[position{group, lo}] = string(entry)
					b.AppendEntry(group, lo, entry)
					clear(entry)
				} else {
					hi := indexes.Draw(t, "hi")
					maps.DeleteFunc(next, func(p position, _ string) bool { return p.group == group && lo <= p.index && p.index < hi })
					b.DropEntries(group, lo, hi)
				}
				expect(group, 0, math.MaxUint64)
			}
			if rapid.IntRange(0, 9).Draw(t, "abandon") < 9 {
				must(t, b.Commit())
				committed = next
			}
		},
		"shed":    func(*rapid.T) { shed() },
		"restart": func(t *rapid.T) { must(t, store.Sync()); store = losePower() },
		"":        func(t *rapid.T) { expect(groups.Draw(t, "group"), indexes.Draw(t, "lo"), indexes.Draw(t, "hi")) },
	})
}

func TestEntriesThatLieTogetherAreReadTogether(t *testing.T) {
	const written = 2000 // in several files
	var reads atomic.Int64
	store := open(t, faulty(vfs.NewMem(), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "commits-") {
			reads.Add(1)
		}
		return nil
	}))
	entry := func(index uint64) []byte { return fmt.Appendf(nil, "%300d", index) }
	for index := range uint64(written) {
		b := store.Batch()
		b.AppendEntry(1, index, entry(index))
		must(t, b.Commit())
		must(t, store.Sync())
	}
	var next uint64
	must(t, store.ReadEntries(1, 0, written, func(got []byte) error {
		if !bytes.Equal(got, entry(next)) {
			t.Errorf("entry %d is %q", next, got)
		}
		next++
		return nil
	}))
	if next != written || reads.Load() > written/20 {
		t.Errorf("%d entries of %d took %d reads", next, written, reads.Load())
	}
	must(t, store.Close())
}
