package bench

import (
	"encoding/json"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// runSteady measures through workers, each with its own way to the store, while
// records expire as fast as they are put.
func runSteady(t *testing.T, flaws flaws, reach func(worker int, f *fake) Store) (r *Report, stored int) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		cfg, store := standard(), &fake{flaws: flaws, records: map[string][]Record{}}
		cfg.Lasting, cfg.Lifetime, cfg.Rate, cfg.Duration = []string{"facts"}, 3*time.Second, 50, 10*time.Second
		b, err := New(t.Context(), store, cfg, io.Discard)
		if err == nil {
			err = b.LoadPast(t.Context(), 990*time.Millisecond)
		}
		stored = b.Loaded()
		var workers sync.WaitGroup
		defer workers.Wait()
		for i := 0; i < 3 && err == nil; i++ {
			orders, toWorker := io.Pipe()
			fromWorker, bulletins := io.Pipe()
			defer toWorker.Close()
			workers.Go(func() {
				if err := Work(t.Context(), func(Data) (Store, error) { return reach(i, store), nil }, time.Sleep, orders, bulletins); err != nil {
					t.Error(err)
				}
			})
			err = b.AddWorker(toWorker, fromWorker)
		}
		if err == nil {
			r, err = b.Measure(t.Context())
		}
		if err != nil {
			t.Fatal(err)
		}
	})
	return r, stored
}

func shared(_ int, f *fake) Store { return f }

func TestWorkersShareTheLoad(t *testing.T) {
	r, loaded := runSteady(t, flaws{}, shared)
	if len(r.Unmet) > 0 || math.Abs(r.Turns-500) > 60 || r.Turn.Calls != int64(r.Turns) || r.Turn.P50 < 20 || loaded != 5*31+100 {
		t.Errorf("after loading %d: %+v", loaded, r)
	}
}

func TestWorkersAreJudgedTogether(t *testing.T) {
	ownCopy := func(_ int, f *fake) Store { // each sees its own puts, and no other's
		own := &fake{records: map[string][]Record{}, revision: f.revision}
		for owner, records := range f.records {
			own.records[owner] = slices.Clone(records)
		}
		return own
	}
	for title, c := range map[string]struct {
		flaws flaws
		reach func(int, *fake) Store
		cause string
	}{
		"a copy for each": {flaws{}, ownCopy, "a read lacks"},
		"expires late":    {flaws{lateBy: 2500 * time.Millisecond}, shared, "after its deadline"},
		"expires early":   {flaws{lateBy: -1500 * time.Millisecond}, shared, "a read lacks"},
	} {
		if r, _ := runSteady(t, c.flaws, c.reach); !strings.Contains(strings.Join(r.WrongExamples, "\n"), c.cause) {
			t.Errorf("%s: got %q, want %q", title, r.WrongExamples, c.cause)
		}
	}
}

func TestOwnersSizesAreLognormal(t *testing.T) {
	d := newData(Data{Owners: 2000, Records: 100, ValueBytes: 100, Sigma: 1.462, LargeRecords: 50_000}, time.Now())
	sizes := slices.Sorted(slices.Values(d.sizes))
	if median, p99 := sizes[1000], sizes[1980]; median < 95 || median > 105 || p99 < 2700 || p99 > 3500 || sizes[1997] != 50_000 || sizes[1996] == 50_000 {
		t.Errorf("median %d, p99 %d, the largest %d", median, p99, sizes[1995:])
	}
}

func TestWorkersGetTheOlderRecordsOfTurns(t *testing.T) {
	spoilsOld := flaws{get: func(r *Record) {
		if time.Until(r.ExpiresAt.UTC()) < time.Second { // never the newest, and never one that lasts
			r.Value = nil
		}
	}}
	if r, _ := runSteady(t, spoilsOld, shared); r.Wrong < 20 {
		t.Errorf("%d gets found a record in the last third of its life", r.Wrong)
	}
}

func TestEveryByteOfAValueIsChecked(t *testing.T) {
	d := newData(standard().Data, time.Now())
	value := d.value(3, 7)
	if !json.Valid(value) || !d.isValue(value, 3, 7) || d.isValue(value, 4, 7) || d.isValue(value, 3, 8) || d.isValue(value[1:], 3, 7) {
		t.Fatalf("%s is not known as the value of just one record", value)
	}
	for bit := range 8 * len(value) {
		changed := slices.Clone(value)
		if changed[bit/8] ^= 1 << (bit % 8); d.isValue(changed, 3, 7) {
			t.Errorf("%s passes", changed)
		}
	}
}
