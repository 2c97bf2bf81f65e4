package bench

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/lethe/internal/memory"
)

// fake is a right store, until a test gives it a flaw. Its calls take random
// times on synctest's clock, so they overlap and finish out of order.
type fake struct {
	flaws
	mu       sync.Mutex
	records  map[string][]Record // by owner, oldest first
	revision uint64
	cpu      atomic.Int64
}

type flaws struct {
	sees       func(all []Record) []Record // what a get or list is served from
	page       func(page []Record) []Record
	get        func(r Record) (Record, bool)
	put        func(apply func() uint64) (uint64, error)
	keepErased bool
	gate       func() error // every measured call passes it first
}

func travel() { time.Sleep(time.Millisecond + rand.N(time.Millisecond)) }

func (f *fake) arrive() error {
	if travel(); f.gate != nil {
		return f.gate()
	}
	return nil
}

func (f *fake) apply(r Record) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.revision++
	r.Revision = f.revision
	f.records[r.Owner] = append(f.records[r.Owner], r)
	return r.Revision
}

func (f *fake) snapshot(owner string) []Record {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sees != nil {
		return f.sees(f.records[owner])
	}
	return f.records[owner]
}

func (f *fake) Put(_ context.Context, r Record) (uint64, error) {
	if err := f.arrive(); err != nil {
		return 0, err
	}
	defer travel()
	if f.put != nil {
		return f.put(func() uint64 { return f.apply(r) })
	}
	return f.apply(r), nil
}

func (f *fake) Get(_ context.Context, n Name) (r Record, found bool, err error) {
	if err := f.arrive(); err != nil {
		return r, false, err
	}
	defer travel()
	all := f.snapshot(n.Owner)
	if i := slices.IndexFunc(all, func(r Record) bool { return r.Key == n.Key }); i >= 0 {
		if r, found = all[i], true; f.get != nil {
			r, found = f.get(r)
		}
	}
	return r, found, nil
}

func (f *fake) List(_ context.Context, owner string, _ []string, limit int, page []Record) ([]Record, error) {
	if err := f.arrive(); err != nil {
		return page, err
	}
	defer travel()
	all := f.snapshot(owner)
	page = append(page, all[max(0, len(all)-limit):]...)
	if slices.Reverse(page); f.page != nil {
		page = f.page(page)
	}
	return page, nil
}

func (f *fake) Load(_ context.Context, records []Record) (revisions []uint64, err error) {
	for _, r := range records {
		revisions = append(revisions, f.apply(r))
	}
	return revisions, nil
}

func (f *fake) Erase(_ context.Context, n Name) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.records[n.Owner] = slices.DeleteFunc(f.records[n.Owner], func(r Record) bool { return r.Key == n.Key && !f.keepErased })
	return nil
}

func (f *fake) CPUSeconds(context.Context) map[string]float64 {
	return map[string]float64{"server": float64(f.cpu.Add(1000))}
}

func standard() Config {
	return Config{
		Owners: 5, Records: 30, ValueBytes: 100, Namespace: []string{"bench"}, Skew: 0.99, Seed: 1,
		Lists: 6, Gets: 3, Puts: 1, ListLimit: 20, Concurrency: 32, Duration: 500 * time.Millisecond,
	}
}

func runFake(t *testing.T, cfg Config, flaws flaws) (report *Report) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		var err error
		if report, err = Run(t.Context(), &fake{flaws: flaws, records: map[string][]Record{}}, cfg, io.Discard); err != nil {
			t.Fatal(err)
		}
	})
	return report
}

var (
	errRefused = memory.Errorf(memory.Unavailable, "not now")
	errUnknown = memory.Errorf(memory.OutcomeUnknown, "perhaps")
)

func TestRightStorePasses(t *testing.T) {
	for title, change := range map[string]func(*Config){
		"standard":    func(*Config) {},
		"puts only":   func(c *Config) { c.Lists, c.Gets = 0, 0 },
		"reads only":  func(c *Config) { c.Puts = 0 },
		"short lists": func(c *Config) { c.Records, c.ListLimit = 1, 1000 },
		"one at most": func(c *Config) { c.ListLimit, c.Puts = 1, 10 },
		"warmed up":   func(c *Config) { c.Warmup, c.Records = c.Duration, 250 },
	} {
		cfg := standard()
		change(&cfg)
		r := runFake(t, cfg, flaws{})
		if r.Err() != nil || r.Answered != 1 || r.Turns < 100 || r.List.Calls != int64(r.Turns)*int64(cfg.Lists) || r.Put.Calls != int64(r.Turns)*int64(cfg.Puts) {
			t.Errorf("%s: %v: %+v", title, r.Err(), r)
		}
	}
}

func TestFailedPutsAreNotWrong(t *testing.T) {
	r := runFake(t, standard(), flaws{put: func(apply func() uint64) (uint64, error) {
		switch rand.N(4) {
		case 0:
			return 0, errRefused
		case 1:
			return 0, errors.New("lost on the way there")
		case 2:
			apply()
			return 0, errUnknown
		}
		return apply(), nil
	}})
	if r.Err() != nil || len(r.Failures) != 3 || r.Put.Answered == 0 || !slices.Contains(r.Unmet, "99.9% of calls answered") {
		t.Errorf("%v: %+v", r.Err(), r)
	}
}

func TestWrongStoreIsCaught(t *testing.T) {
	onPage := func(spoil func(page []Record)) flaws {
		return flaws{page: func(page []Record) []Record { spoil(page); return page }}
	}
	stale := flaws{sees: func(all []Record) []Record { return all[:max(30, len(all)-1)] }}
	const lists, gets = "lists", "gets"
	for title, c := range map[string]struct {
		flaws        flaws
		reads, cause string
	}{
		"stale lists":        {stale, lists, "a list misses"},
		"stale gets":         {stale, gets, "a get misses"},
		"erased, listed":     {flaws{keepErased: true}, lists, "is dead"},
		"erased, got":        {flaws{keepErased: true}, gets, "is dead"},
		"old records lost":   {flaws{sees: func(all []Record) []Record { return all[5:] }}, gets, "a get misses"},
		"empty lists":        {flaws{page: func([]Record) []Record { return nil }}, lists, "a list misses"},
		"short lists":        {flaws{page: func(p []Record) []Record { return p[:19] }}, lists, "a list misses"},
		"long lists":         {flaws{page: func(p []Record) []Record { return append(p, p[19]) }}, lists, "returned 21"},
		"a hole":             {flaws{sees: func(all []Record) []Record { return slices.Delete(slices.Clone(all), len(all)-9, len(all)-8) }}, lists, "a list misses"},
		"a repeat":           {onPage(func(p []Record) { p[19] = p[18] }), lists, "out of order"},
		"a swap":             {onPage(func(p []Record) { p[3], p[4] = p[4], p[3] }), lists, "a list"},
		"another's value":    {onPage(func(p []Record) { p[7].Value = p[8].Value }), lists, "the value shown"},
		"one changed byte":   {onPage(func(p []Record) { p[19].Value = slices.Replace(slices.Clone(p[19].Value), 90, 91, '!') }), lists, "the value shown"},
		"another owner":      {onPage(func(p []Record) { p[0].Owner += "0" }), lists, "the name"},
		"another namespace":  {onPage(func(p []Record) { p[0].Namespace = nil }), lists, "the name"},
		"a respelled key":    {onPage(func(p []Record) { p[0].Key = "+" + p[0].Key }), lists, "the name"},
		"a changed revision": {flaws{get: func(r Record) (Record, bool) { r.Revision += 1 << 40; return r, true }}, gets, "has revision"},
		"a put dropped":      {flaws{put: func(func() uint64) (uint64, error) { return uint64(time.Now().UnixNano()), nil }}, gets, "a get misses"},
		"a refusal applied":  {flaws{put: func(apply func() uint64) (uint64, error) { apply(); return 0, errRefused }}, lists, "is dead"},
		"revisions repeat":   {flaws{put: func(func() uint64) (uint64, error) { return 1, nil }}, "", "after another had"},
		"everything refused": {flaws{gate: func() error { return errRefused }}, lists, "no call was answered"},
	} {
		cfg := standard()
		cfg.Concurrency = 1 // so that the first wrong answer is always the same
		cfg.Duration = 10 * time.Second
		if c.reads != lists {
			cfg.Lists = 0
		}
		if c.reads != gets {
			cfg.Gets = 0
		}
		r := runFake(t, cfg, c.flaws)
		if err := r.Err(); err == nil || !strings.Contains(err.Error(), c.cause) || len(r.Unmet) < 2 {
			t.Errorf("%s: got %v, want %q", title, err, c.cause)
		}
	}
}

func TestOpenLoop(t *testing.T) {
	cfg := standard()
	cfg.Rate, cfg.Duration = 100, 2*time.Second
	r := runFake(t, cfg, flaws{})
	if len(r.Unmet) > 0 || r.Turns != 200 || r.Read.P50 < 2 || r.Read.Max > 4.1 || r.CPU.Servers["server"] != 1000 || r.TurnsPerCPUSecond != 200/(1000+r.CPU.Bench) {
		t.Errorf("a quiet store: %+v", r)
	}

	// A stall holds up only four calls in the store, but a tenth of them all are due during it.
	cfg.Concurrency = 4
	var began sync.Once
	var stall time.Time
	r = runFake(t, cfg, flaws{gate: func() error {
		began.Do(func() { stall = time.Now().Add(500 * time.Millisecond) })
		if time.Now().After(stall) {
			time.Sleep(time.Until(stall.Add(200 * time.Millisecond)))
		}
		return nil
	}})
	if r.Answered != 1 || r.Read.P99 < 150 || !slices.Equal(r.Unmet, []string{"read p99 within 10 ms"}) {
		t.Errorf("a stalled store: %+v", r)
	}

	cfg.Rate = 10_000
	if r = runFake(t, cfg, flaws{}); r.List.Calls != 120_000 || r.Get.Calls != 60_000 || r.Put.Calls != 20_000 || r.Answered > 0.1 {
		t.Errorf("an overloaded store: %+v", r)
	}
}

func TestServersThatCannotBeMetered(t *testing.T) {
	cpu := cpuBetween(map[string]float64{"up": 1, "died": 1, "restarted": 9}, map[string]float64{"up": 3, "died": math.NaN(), "restarted": 2}, 0.5)
	if cpu.Total != 2.5 || !slices.Equal(cpu.Unknown, []string{"died", "restarted"}) {
		t.Errorf("got %+v", cpu)
	}
}

func TestOwnersFollowZipf(t *testing.T) {
	const turns = 200_000
	for _, skew := range []float64{0, 0.99} {
		d := newData(&Config{Owners: 10, Skew: skew, Seed: 7})
		var drawn [10]float64
		var total float64
		for turn := range turns {
			drawn[d.ownerOf(turn)]++
		}
		for rank := range drawn {
			total += 1 / math.Pow(float64(rank+1), skew)
		}
		for rank, got := range drawn {
			if want := turns / math.Pow(float64(rank+1), skew) / total; math.Abs(got-want) > 0.05*want {
				t.Errorf("skew %g: owner %d was drawn %.0f times, want about %.0f", skew, rank, got, want)
			}
		}
	}
}
