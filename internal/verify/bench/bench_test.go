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

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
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
	get        func(*Record)
	put        func(apply func() uint64) (uint64, error)
	keepErased bool
	lateBy     time.Duration // of expiry
	gate       func() error  // every measured call passes it first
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

func (f *fake) Read(_ context.Context, r *Read) error {
	if err := f.arrive(); err != nil {
		return err
	}
	defer travel()
	all := slices.DeleteFunc(slices.Clone(f.snapshot(r.Owner)), func(stored Record) bool {
		return stored.Namespace[0] != r.Namespace[0] || time.Now().After(stored.ExpiresAt.UTC().Add(f.lateBy))
	})
	if r.Limit > 0 {
		r.Found = append(r.Found, all[max(0, len(all)-r.Limit):]...)
		if slices.Reverse(r.Found); f.page != nil {
			r.Found = f.page(r.Found)
		}
	} else if i := slices.IndexFunc(all, func(stored Record) bool { return stored.Key == r.Key }); i >= 0 {
		if r.Found = append(r.Found, all[i]); f.get != nil {
			f.get(&r.Found[0])
		}
	}
	return nil
}

func (f *fake) ReadAll(ctx context.Context, reads []*Read) (err error) {
	for _, r := range reads {
		err = errors.Join(err, f.Read(ctx, r))
	}
	return err
}

func (f *fake) Load(_ context.Context, records []Record) (revisions []uint64, err error) {
	for _, r := range records {
		revisions = append(revisions, f.apply(r))
	}
	return revisions, nil
}

func (f *fake) Erase(_ context.Context, n Name) error {
	travel()
	defer travel()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.records[n.Owner] = slices.DeleteFunc(f.records[n.Owner], func(r Record) bool { return r.Key == n.Key && r.Namespace[0] == n.Namespace[0] && !f.keepErased })
	return nil
}

func (f *fake) CPUSeconds(context.Context) map[string]float64 {
	return map[string]float64{"server": float64(f.cpu.Add(1000))}
}

func standard() Config {
	return Config{
		Data: Data{Owners: 5, Records: 30, ValueBytes: 100, Namespace: []string{"bench"}, Skew: 0.99, Seed: 1},
		Load: Load{Lists: 6, Gets: 3, Puts: 1, ListLimit: 20, Reads: InSequence, Concurrency: 32, Duration: 500 * time.Millisecond},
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
	longtest.Mark(t)
	for title, change := range map[string]func(*Config){
		"standard":    func(*Config) {},
		"puts only":   func(c *Config) { c.Lists, c.Gets = 0, 0 },
		"reads only":  func(c *Config) { c.Puts = 0 },
		"short lists": func(c *Config) { c.Records, c.ListLimit = 1, 1000 },
		"one at most": func(c *Config) { c.ListLimit, c.Puts = 1, 10 },
		"at once":     func(c *Config) { c.Reads = AtOnce },
		"in a batch":  func(c *Config) { c.Reads = InBatch },
		"uneven":      func(c *Config) { c.Sigma, c.Lasting, c.Uniform = 1.5, []string{"facts", "prefs"}, 0.5 },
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
	longtest.Mark(t)
	onPage := func(spoil func(page []Record)) flaws {
		return flaws{page: func(page []Record) []Record { spoil(page); return page }}
	}
	stale := flaws{sees: func(all []Record) []Record { return all[:max(30, len(all)-1)] }}
	const lists, gets = "lists", "gets"
	for title, c := range map[string]struct {
		flaws        flaws
		reads, cause string
	}{
		"stale lists":        {stale, lists, "a read lacks"},
		"stale gets":         {stale, gets, "a read lacks"},
		"erased, listed":     {flaws{keepErased: true}, lists, "after its erase"},
		"erased, got":        {flaws{keepErased: true}, gets, "after its erase"},
		"old records lost":   {flaws{sees: func(all []Record) []Record { return all[5:] }}, gets, "a read lacks"},
		"empty lists":        {flaws{page: func([]Record) []Record { return nil }}, lists, "a read lacks"},
		"short lists":        {flaws{page: func(p []Record) []Record { return p[:19] }}, lists, "a read lacks"},
		"long lists":         {flaws{page: func(p []Record) []Record { return append(p, p[19]) }}, lists, "nobody wrote"},
		"a hole":             {flaws{sees: func(all []Record) []Record { return slices.Delete(slices.Clone(all), len(all)-9, len(all)-8) }}, lists, "a read lacks"},
		"a repeat":           {onPage(func(p []Record) { p[19] = p[18] }), lists, "out of order"},
		"a swap":             {onPage(func(p []Record) { p[3], p[4] = p[4], p[3] }), lists, "out of order"},
		"another's value":    {onPage(func(p []Record) { p[7].Value = p[8].Value }), lists, "nobody wrote"},
		"one changed byte":   {onPage(func(p []Record) { p[19].Value = slices.Replace(slices.Clone(p[19].Value), 90, 91, '!') }), lists, "nobody wrote"},
		"another owner":      {onPage(func(p []Record) { p[0].Owner += "0" }), lists, "nobody wrote"},
		"another namespace":  {onPage(func(p []Record) { p[0].Namespace = nil }), lists, "nobody wrote"},
		"a respelled key":    {onPage(func(p []Record) { p[0].Key = "+" + p[0].Key }), lists, "nobody wrote"},
		"a changed revision": {flaws{get: func(r *Record) { r.Revision += 1 << 40 }}, gets, "has revisions"},
		"no revision":        {onPage(func(p []Record) { p[19].Revision = 0 }), lists, "nobody wrote"},
		"a put dropped":      {flaws{put: func(func() uint64) (uint64, error) { return uint64(time.Now().UnixNano()), nil }}, gets, "a read lacks"},
		"a refusal applied":  {flaws{put: func(apply func() uint64) (uint64, error) { apply(); return 0, errRefused }}, lists, "was refused"},
		"revisions repeat":   {flaws{put: func(func() uint64) (uint64, error) { return 1 << 40, nil }}, "", "share revision"},
		"revisions fall":     {flaws{put: func(func() uint64) (uint64, error) { return uint64(math.MaxInt64 - time.Now().UnixNano()), nil }}, "", "after another had"},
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
	longtest.Mark(t)
	cfg := standard()
	cfg.Rate, cfg.Reads, cfg.Duration = 100, AtOnce, 2*time.Second
	r := runFake(t, cfg, flaws{})
	if len(r.Unmet) > 0 || math.Abs(r.Turns-200) > 40 || r.Read.P50 < 2 || r.Read.Max > 4.1 || r.Turn.P50 < 4 || r.Turn.Max > 8.1 || r.CPU.Servers["server"] != 1000 || r.TurnsPerCPUSecond != r.Turns/(1000+r.CPU.Bench) {
		t.Errorf("a quiet store: %+v", r)
	}

	// A stall holds up only one turn in the store, too few for p99, but a tenth of them all are due during it.
	cfg.Concurrency = 1
	quiet := r.Turns
	var began sync.Once
	var stall time.Time
	r = runFake(t, cfg, flaws{gate: func() error {
		began.Do(func() { stall = time.Now().Add(500 * time.Millisecond) })
		if time.Now().After(stall) {
			time.Sleep(time.Until(stall.Add(200 * time.Millisecond)))
		}
		return nil
	}})
	if r.Answered != 1 || r.Turns != quiet || r.Read.P99 < 150 || !slices.Equal(r.Unmet, []string{"read p99 within 10 ms"}) {
		t.Errorf("a stalled store: %+v", r)
	}

	cfg.Rate = 10_000
	var due int64 // the same seed has as many turns due at a store that takes no time
	synctest.Test(t, func(t *testing.T) {
		r, err := Run(t.Context(), Null(cfg.Data), cfg, io.Discard)
		if err != nil || r.Answered != 1 || math.Abs(float64(r.Turn.Calls)-20_000) > 500 {
			t.Fatalf("a null store: %v: %+v", err, r)
		}
		due = r.Turn.Calls
	})
	if r = runFake(t, cfg, flaws{}); r.Put.Calls != due || r.List.Calls != 6*due || r.Get.Calls != 3*due || r.Answered > 0.1 {
		t.Errorf("an overloaded store: %+v", r)
	}
}

func TestSlicesCountNothingThatHappensBetweenThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &fake{records: map[string][]Record{}}
		b, err := New(t.Context(), store, standard(), io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		b.Slice, b.OnStart = b.Duration/4, func() {
			time.Sleep(time.Minute)
			store.cpu.Add(1e6)
		}
		r, err := b.Measure(t.Context())
		if err != nil || r.Err() != nil || r.CPU.Servers["server"] != 4*1000 || r.Seconds < 0.5 || r.Seconds > 0.66 { // each slice waits some 30 ms for its last turns
			t.Errorf("%v: %+v", err, r)
		}
	})
}

func TestServersThatCannotBeMetered(t *testing.T) {
	cpu := CPU{Servers: map[string]float64{}}
	cpu.add(map[string]float64{"up": 1, "died": 1, "restarted": 9}, map[string]float64{"up": 3, "died": math.NaN(), "restarted": 2}, 0.5)
	if cpu.Total != 2.5 || !slices.Equal(cpu.Unknown, []string{"died", "restarted"}) {
		t.Errorf("got %+v", cpu)
	}
}

func TestOwnersFollowZipf(t *testing.T) {
	const turns = 200_000
	for _, skew := range []float64{0, 0.99} {
		d, random := newData(Data{Owners: 10, ValueBytes: 100, Skew: skew}, time.Now()), rand.New(rand.NewPCG(7, 0))
		var drawn [10]float64
		var total float64
		for range turns {
			drawn[d.drawOwner(random)]++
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
