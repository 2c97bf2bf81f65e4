package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/wire"
)

func TestStatsWithinBothBoundsTakeOnePage(t *testing.T) {
	b := newBench(t)
	value := `"` + strings.Repeat("x", 480) + `"`
	for batch := range 80 {
		var ops []wire.Op
		for i := range 100 {
			ops = append(ops, put(fmt.Sprint("notes/", 100*batch+i), value, forever))
		}
		b.ok("ana", ops...)
	}
	if next := b.ok("ana", wire.Op{Kind: wire.GetStats}).Revision; next != 0 {
		t.Errorf("the page ends at revision %d", next)
	}
}

func TestTheWindowOfErasesAllowsForTheClocksError(t *testing.T) {
	b := newBench(t)
	erased := b.ok("ana", wire.Op{Kind: wire.EraseOwner})
	get := on(wire.Get, "k")
	get.ErasedWithin = 4 * time.Second
	b.wait(get.ErasedWithin + clock.MaxSpread - time.Millisecond*100)
	if got := b.ok("ana", get); got.Epoch != erased.Epoch {
		t.Errorf("it finds epoch %d, not %d", got.Epoch, erased.Epoch)
	}
}

func TestEqualityWithADateIsRefusedOnArrival(t *testing.T) {
	const date = `{"$date": "2027-01-05"}`
	for filter, refused := range map[string]bool{
		`{"due": {"$eq": ` + date + `}}`: true, `{"due": {"$ne": ` + date + `}}`: true, `{"due": ` + date + `}`: true,
		`{"due": {"$in": [1, ` + date + `]}}`: true, `{"$not": {"due": {"$nin": [` + date + `]}}}`: true,
		`{"due": {"$gte": ` + date + `, "$lte": ` + date + `}}`: false, `{"due.$date": "2027-01-05"}`: false,
	} {
		_, err := shard.ParseFilters(memory.StoreVersion, &wire.Request{Ops: []wire.Op{{Kind: wire.List, Filter: []byte(filter)}}})
		if refused != (err != nil) || refused && err.Code != memory.InvalidRequest {
			t.Errorf("%s got %v", filter, err)
		}
	}
}
