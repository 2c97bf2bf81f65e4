package disk_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/io/disk"
)

// A model is what a store should hold.
type model map[string]string

func (m model) scan(span kv.Span) (pairs []string) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if span.Contains([]byte(key)) {
			pairs = append(pairs, key+"="+m[key])
		}
	}
	return pairs
}

// Few and short keys, so that operations meet and one key is another's prefix.
var (
	keys = rapid.Custom(func(t *rapid.T) []byte {
		return append([]byte{'k'}, rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 0xff}), 0, 3).Draw(t, "key")...)
	})
	spans = rapid.OneOf(rapid.Just(kv.Under([]byte{'k'})), rapid.Map(keys, kv.Under), rapid.Custom(func(t *rapid.T) kv.Span {
		return kv.Span{Start: keys.Draw(t, "start"), End: keys.Draw(t, "end")}
	}))
)

func TestStoresFollowTheModel(t *testing.T) {
	t.Run("memkv", rapid.MakeCheck(func(t *rapid.T) { followModel(t, memkv.New(), func() {}) }))
	t.Run("disk", rapid.MakeCheck(func(t *rapid.T) {
		store := open(t, vfs.NewMem())
		followModel(t, store, func() { must(t, disk.Flush(store)) })
		must(t, store.Close())
	}))
}

func followModel(t *rapid.T, store kv.Store, flush func()) {
	type view struct {
		kv.Snapshot
		want model
	}
	var views []view
	committed := model{}
	t.Repeat(map[string]func(*rapid.T){
		"batch": func(t *rapid.T) {
			b, want, kept := store.Batch(), maps.Clone(committed), committed
			for range rapid.IntRange(0, 20).Draw(t, "steps") {
				switch step := rapid.IntRange(0, 20).Draw(t, "step"); {
				case step < 14:
					write(t, b, want)
				case step < 20:
					read(t, b, want, 2, func() { write(t, b, want) })
				default:
					if rapid.Bool().Draw(t, "keep") {
						b.Keep()
						kept = maps.Clone(want)
					} else {
						b.Reset()
						want = maps.Clone(kept)
					}
				}
			}
			if rapid.IntRange(0, 9).Draw(t, "abandon") < 9 {
				must(t, b.Commit())
				committed = want
			}
		},
		"snapshot": func(*rapid.T) { views = append(views, view{store.Snapshot(), committed}) },
		"read": func(t *rapid.T) {
			for _, v := range views[max(0, len(views)-3):] {
				read(t, v, v.want, 3, func() {})
				read(t, v, v.want, 3, func() {})
			}
		},
		"sync":  func(t *rapid.T) { must(t, store.Sync()) },
		"flush": func(*rapid.T) { flush() },
	})
	for _, v := range append(views, view{store.Snapshot(), committed}) {
		if got := contents(v); !maps.Equal(got, v.want) {
			t.Fatalf("snapshot (-want +got):\n%s", cmp.Diff(v.want, got))
		}
		must(t, v.Close())
	}
}

func write(t *rapid.T, b kv.Batch, want model) {
	key := keys.Draw(t, "key")
	switch kind := rapid.IntRange(0, 9).Draw(t, "write"); {
	case kind < 7:
		value := rapid.SliceOfN(rapid.Byte(), 0, 4).Draw(t, "value")
		want[string(key)] = string(value)
		b.Set(key, value)
		clear(value)
	case kind < 9:
		delete(want, string(key))
		b.Delete(key)
	default:
		span := spans.Draw(t, "span")
		maps.DeleteFunc(want, func(key, _ string) bool { return span.Contains([]byte(key)) })
		b.DeleteSpan(span)
	}
	clear(key)
}

// read checks a get or a scan. A scan may stop early, and has further reads and
// calls of meanwhile nested in it.
func read(t *rapid.T, r kv.Reader, want model, depth int, meanwhile func()) {
	key := keys.Draw(t, "key")
	kept := r.Get(key)
	wantKept, found := want[string(key)]
	if depth > 0 && rapid.Bool().Draw(t, "scan") {
		span, limit := spans.Draw(t, "span"), rapid.IntRange(1, 40).Draw(t, "limit")
		wantPairs := want.scan(span)
		var pairs []string
		for key, value := range r.Scan(span) {
			if len(pairs) < 3 {
				meanwhile()
				read(t, r, want, depth-1, meanwhile)
			}
			if pairs = append(pairs, string(key)+"="+string(value)); len(pairs) == limit {
				break
			}
		}
		if wantPairs = wantPairs[:min(limit, len(wantPairs))]; !slices.Equal(pairs, wantPairs) {
			t.Fatalf("Scan(%q) = %q, want %q", span, pairs, wantPairs)
		}
	}
	if (kept != nil) != found || string(kept) != wantKept {
		t.Fatalf("Get(%q) = %#v, want %q (found: %v)", key, kept, wantKept, found)
	}
}
