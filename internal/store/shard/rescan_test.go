package shard_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// slowPage answers a list as if its scan had been slow.
func (b *bench) slowPage(op wire.Op) wire.Result {
	resp, _ := b.do(b.tick(), b.request("ana", op), func() bool { return true })
	if resp.Err != nil {
		b.Fatal(resp.Err)
	}
	return resp.Results[0]
}

func TestAWalkOfRescannedPagesShowsEveryRecord(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for seed := range uint64(300) {
		b, random := newBench(t), rand.New(rand.NewPCG(seed, 0))
		due := map[string]bool{} // the keys that have matched throughout
		write := func() {
			key, n := fmt.Sprint(random.IntN(30)), min(random.IntN(4), 1)
			if b.ok("ana", put("notes/"+key, fmt.Sprintf(`{"n":%d}`, n), forever)); n == 0 {
				delete(due, key)
			}
		}
		for range 40 {
			write()
		}
		op := list("notes", wire.MaxLimit)
		op.Filter = []byte(`{"n":1}`)
		for _, r := range records(b.ok("ana", op)) {
			due[r.Key] = true
		}
		shown := map[string]int{}
		for op.Limit = 1 + random.IntN(4); ; {
			again := op
			for range 1 + random.IntN(3) {
				if slow := b.slowPage(again); slow.Ranked != nil {
					again.Cursor = slow.Report
				}
				for range random.IntN(4) {
					write()
				}
			}
			page := b.ok("ana", again)
			if op.Cursor == nil && !reflect.DeepEqual(page, b.ok("ana", op)) {
				t.Fatalf("seed %d: the first page, found again, is not that of a fresh scan", seed)
			}
			for _, r := range records(page) {
				if shown[r.Key]++; shown[r.Key] > 2 || string(r.Value) != `{"n":1}` {
					t.Fatalf("seed %d: %s is shown for the %d. time, as %s", seed, r.Key, shown[r.Key], r.Value)
				}
				delete(due, r.Key)
			}
			if op.Cursor = page.Cursor; op.Cursor == nil {
				break
			}
		}
		if len(due) > 0 {
			t.Fatalf("seed %d: the walk ended without %v", seed, due)
		}
	}
}

func TestASlowPageIsFoundAgainWithoutItsScan(t *testing.T) {
	b := newBench(t)
	b.keep("ana", "notes/0", "notes/1", "notes/2")
	b.ok("ana", put("notes/0", `{"n":1}`, forever), put("notes/1", `{"n":1}`, forever))
	b.fill("ana", "notes/other", 5000, forever)
	op := list("notes", 10)
	op.Filter = []byte(`{"n":1}`)
	op.Cursor = b.slowPage(op).Report
	b.ok("ana", touch("notes/0"), put("notes/2", `{"n":1}`, forever))
	b.view(func(r packed.Reader) {
		keysRead := 0
		resp, _, err := readFrom(b.state, countingReader{r, func(int) { keysRead++ }}, b.request("ana", op), b.now, nil)
		if err != nil || resp.Err != nil {
			t.Fatal(err, resp)
		}
		var keys []string
		for _, r := range records(resp.Results[0]) {
			keys = append(keys, r.Key)
		}
		if fmt.Sprint(keys) != "[2 0 1]" || keysRead > 10 {
			t.Errorf("the page is %v, and took %d keys to find", keys, keysRead)
		}
	})
}

// BenchmarkRewrittenPage is a page of a walk whose records were all rewritten after its first.
func BenchmarkRewrittenPage(b *testing.B) {
	for _, rewritten := range []int{3000, 100_000} {
		b.Run(fmt.Sprint("rewritten=", rewritten), func(b *testing.B) {
			s := newBench(b)
			s.fill("ana", "notes", rewritten, forever)
			op := list("notes", 100)
			op.Cursor = s.ok("ana", op).Cursor
			s.fill("ana", "notes", rewritten, forever)
			op.Cursor = s.ok("ana", op).Cursor
			req := s.request("ana", op)
			for b.Loop() {
				s.read(s.state, req, s.now, nil)
			}
		})
	}
}

func TestASlowScanTellsTheDeadlinesThatItSaw(t *testing.T) {
	b := newBench(t)
	saved := b.ok("ana", put("notes/1", `"tea"`, ttl(time.Hour)))
	for _, op := range []wire.Op{list("notes", 5), {Kind: wire.List, Limit: 5, Order: new(wire.KeyOrder)}, {Kind: wire.Search, Limit: 5, Query: "tea"}} {
		slow := b.slowPage(op)
		if got := records(slow); len(slow.Ranked) != 1 || len(got) != 1 || got[0].ExpiresAt != saved.ExpiresAt || len(got[0].Value) > 0 || got[0].Key != "" {
			t.Errorf("%+v gave %+v beside %v", op, got, slow.Ranked)
		}
	}
}
