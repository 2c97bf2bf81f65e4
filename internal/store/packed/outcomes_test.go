package packed

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestOutcomesTravelInBothFormsOfSnapshot(t *testing.T) {
	const count = 300
	opts, span := Options{MemoryBytes: 64 << 10}, layout.DatedRequests(7, wire.Everywhere)
	key := func(i int) []byte {
		return layout.DatedRequest(7, memory.Hash{byte(i)}, memory.Hash{1}, memory.Time(1+i))
	}
	remember := func(s *Store, from, to int) {
		for i := from; i < to; i++ {
			b := s.Batch()
			b.Remember(wire.Everywhere, key(i), fmt.Append(nil, i))
			must(0, errors.Join(b.Commit(), s.Outcomes().Seal()))
		}
	}
	sender := must(Open(memkv.New(), opts))
	remember(sender, 0, count/2)
	for form, travel := range map[string]func(to *Store){
		"pairs": func(to *Store) {
			b, from := to.Batch(), Logical(sender.Snapshot(), 1)
			for key, value := range from.Scan(span) {
				SetLogical(b, key, value)
			}
			must(0, errors.Join(from.Close(), b.Commit()))
		},
		"blocks": func(to *Store) {
			from, arrival := sender.Depart(wire.Everywhere, 1, func(kv.Reader) []kv.Span { return []kv.Span{span} }), to.Arrive(1, 1<<10)
			block, _ := from.Read(nil, nil, 1<<20)
			must(0, errors.Join(from.Close(), arrival.Write(block), arrival.End(), arrival.Load(), arrival.Finish(wire.Everywhere)))
		},
	} {
		keys := memkv.New()
		receiver := must(Open(keys, opts))
		travel(receiver)
		remember(receiver, count/2, count)
		for _, s := range []*Store{receiver, must(Open(keys.Copy(), opts))} {
			snapshot := s.Snapshot()
			for i := range count {
				if got := snapshot.Get(key(i)); string(got) != fmt.Sprint(i) {
					t.Fatalf("in %s, outcome %d is %q", form, i, got)
				}
			}
			var scanned []string
			for key := range snapshot.Scan(span) {
				scanned = append(scanned, string(key))
			}
			if must(0, snapshot.Close()); len(scanned) != count || !slices.IsSorted(scanned) {
				t.Errorf("in %s, a scan finds %d of %d, or not in order", form, len(scanned), count)
			}
		}
	}
}
