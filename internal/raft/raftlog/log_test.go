package raftlog_test

import (
	"bytes"
	"math"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// The model is every entry that the log has not overwritten, trimmed or not.
func TestLogMatchesAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		must := func(err error) {
			if err != nil {
				t.Fatal(err)
			}
		}
		store, term := memkv.New(), uint64(1)
		const room = 500 // for a few entries
		open := func() *raftlog.Log {
			l, err := raftlog.Open(store, 7, wire.Roster{Voters: []wire.NodeID{1, 2, 3}})
			must(err)
			l.Cache = &raftlog.Cache{Free: room}
			return l
		}
		write := func(f func(kv.Batch)) {
			b := store.Batch()
			f(b)
			must(b.Commit())
		}
		l, model := open(), []*raftpb.Entry{nil}
		last := func() uint64 { return uint64(len(model) - 1) }

		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				from := rapid.Uint64Range(l.Applied()+1, last()+1).Draw(t, "from")
				term, model = term+1, model[:from]
				for i := range rapid.Uint64Range(1, 6).Draw(t, "count") {
					model = append(model, &raftpb.Entry{Term: new(term), Index: new(from + i), Data: []byte{byte(term), byte(i)}})
				}
				write(func(b kv.Batch) { l.Append(b, model[from:]) })
			},
			"apply": func(t *rapid.T) {
				for upTo := rapid.Uint64Range(l.Applied(), last()).Draw(t, "to"); l.Applied() < upTo; {
					write(func(b kv.Batch) { l.MarkApplied(b, l.Applied()+1) })
				}
			},
			"trim": func(t *rapid.T) {
				if must(l.Trim(raftlog.Length{Entries: 4, Bytes: 1 << 20}, l.Applied())); uint64(l.Len()) > 4+last()-l.Applied() {
					t.Fatalf("%d entries are kept", l.Len())
				}
			},
			"snapshot": func(*rapid.T) {
				term++
				model = append(model, nil, &raftpb.Entry{Term: new(term)})
				write(func(b kv.Batch) { l.Restart(b, wire.LogPosition{Term: term, Index: last()}) })
			},
			"reopen": func(t *rapid.T) {
				applied := l.Applied()
				if l = open(); l.Applied() != applied {
					t.Fatalf("applied went from %d to %d", applied, l.Applied())
				}
			},
			"": func(t *rapid.T) {
				count, size := l.Size(l.Applied(), math.MaxUint64)
				if uint64(count) != last()-l.Applied() || size != 2*count || l.Cache.Free < 0 || count == 0 && l.Cache.Free != room {
					t.Fatalf("%d entries of %d bytes are unapplied, and the cache has %d free", count, size, l.Cache.Free)
				}
				if want := (wire.LogPosition{Term: model[last()].GetTerm(), Index: last()}); l.Last() != want {
					t.Fatalf("the log ends at %v, want %v", l.Last(), want)
				}
				first, _ := l.FirstIndex()
				if first > last() {
					return
				}
				entries, err := l.Entries(first, last()+1, math.MaxUint64)
				if must(err); uint64(len(entries)) != last()+1-first {
					t.Fatalf("got %d entries from %d to %d", len(entries), first, last())
				}
				for _, got := range entries {
					if want := model[got.GetIndex()]; got.GetTerm() != want.GetTerm() || !bytes.Equal(got.GetData(), want.GetData()) {
						t.Fatalf("got %v, want %v", got, want)
					}
				}
			},
		})
	})
}

func TestEntriesKeepWithinTheSizeThatIsAskedFor(t *testing.T) {
	store := memkv.New()
	l, err := raftlog.Open(store, 7, wire.Roster{Voters: []wire.NodeID{1}})
	if err != nil {
		t.Fatal(err)
	}
	b := store.Batch()
	for index := range uint64(4) {
		l.Append(b, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(index + 1), Data: make([]byte, 1000)}})
	}
	for size, want := range map[uint64]int{0: 1, 1999: 1, 2000: 2, 3500: 3, math.MaxUint64: 4} {
		if entries, err := l.Entries(1, 5, size); err != nil || len(entries) != want {
			t.Errorf("%d bytes give %d entries, want %d: %v", size, len(entries), want, err)
		}
	}
}
