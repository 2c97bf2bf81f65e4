package shard_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/store/index"
	"github.com/lanternway/lethe/internal/store/packed"
	"github.com/lanternway/lethe/internal/store/rekey"
	"github.com/lanternway/lethe/internal/store/search"
	"github.com/lanternway/lethe/internal/store/shard"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A library has an index of all that it is asked about, each within the same room.
type library struct {
	all         map[shard.Subject]*index.Index
	room, loans int
}

func newLibrary() *library { return &library{all: map[shard.Subject]*index.Index{}, room: 1 << 30} }

func (l *library) lend(of shard.Subject, use func(*index.Index, index.Room)) {
	if l.loans++; of.Filter != "" && l.loans%3 == 0 {
		return // as if the filter were new
	}
	if l.all[of] == nil {
		l.all[of] = new(index.Index)
	}
	use(l.all[of], func(bytes int) bool { return bytes <= l.room })
}

// A standpoint is a shard's state and its rows.
type standpoint struct {
	*shard.State
	packed.Reader
}

func (at standpoint) admit(req *wire.Request) (shard.Admission, *wire.Response) {
	anyone, _ := new(access.Keyring).Identify(access.Plain, nil)
	permit, _ := anyone.Permit(req, 0)
	return at.Admit(req, permit)
}

// build takes a step on the index of a search, as a node does between reads.
func (at standpoint) build(req *wire.Request, indexes shard.Indexes, pace search.Pace) (more bool) {
	admission, refusal := at.admit(req)
	if refusal != nil {
		return false
	}
	found := admission.WithIndexes(indexes).WithPace(pace).Building().Read(wire.MaxRecordsBytes, at.Reader, 0, nil)
	return found.Response != nil && found.Response.LackedIndex != nil
}

func (at standpoint) read(req *wire.Request, present memory.Time, indexes shard.Indexes, pace search.Pace) shard.Found {
	admission, refusal := at.admit(req)
	if refusal != nil {
		return shard.Found{Response: refusal}
	}
	return admission.WithIndexes(indexes).WithPace(pace).Read(wire.MaxRecordsBytes, at.Reader, present, nil)
}

// check holds a read through the indexes against a scan, and returns how many records they found.
func (l *library) check(t testing.TB, at standpoint, req *wire.Request, present memory.Time) int {
	t.Helper()
	got, want := at.read(req, present, l.lend, nil), at.read(req, present, nil, nil)
	if got.Corrupt != nil || got.NeedsTime && !want.NeedsTime {
		t.Fatalf("%+v gets %+v", req.Ops, got)
	} else if got.NeedsTime {
		return 0
	}
	if want.NeedsTime { // for a row that is not selected, or the index has missed a deadline
		if want = (standpoint{at.At(present), at.Reader}).read(req, 0, nil, nil); want.Response.Err != nil {
			return 0
		}
	}
	if got, want := answerOf(got.Response), answerOf(want.Response); !reflect.DeepEqual(got, want) {
		t.Fatalf("%.3000s", fmt.Sprintf("%+v\nthe index gives %v\n a scan gives %v", req.Ops, got, want))
	}
	if got.Response.Err != nil {
		return 0
	}
	if runs := got.Response.Results[0].Report; req.Ops[0].Kind == wire.ListRevisions && !slices.Equal(runs, want.Response.Results[0].Report) {
		t.Fatalf("%+v gets other revisions from the index than from a scan", req.Ops)
	}
	return got.Response.Results[0].Records.Len()
}

// A cutReader ends its scans as a node's does when a read's time is up.
type cutReader struct {
	packed.Reader
	steps int
}

func (r *cutReader) allows(int) bool { r.steps--; return r.steps >= 0 }

func (r *cutReader) Rows(q packed.Query, yield func(packed.Row) bool) {
	r.Reader.Rows(q, func(row packed.Row) bool { return r.allows(0) && yield(row) })
}

// A sceptic checks reads on a replica's latest state and on earlier ones, after others that were cut short or had little room.
type sceptic struct {
	*library
	dice
	earlier map[*replica][]standpoint
	found   int
}

func newSceptic(seed uint64) *sceptic {
	return &sceptic{library: newLibrary(), dice: dice{rand.New(rand.NewPCG(seed, 7))}, earlier: map[*replica][]standpoint{}}
}

func (s *sceptic) ask(r *replica, req *wire.Request) {
	r.Helper()
	now, earlier := standpoint{r.state, r.store.Snapshot()}, s.earlier[r]
	if earlier = append(earlier, now); len(earlier) > 12 {
		must(0, earlier[0].Reader.(packed.Snapshot).Close())
		earlier = earlier[1:]
	}
	if s.earlier[r] = earlier; s.oneIn(100) {
		s.room = pick(s.dice, []int{1 << 30, 1 << 30, s.IntN(60 << 10)})
	}
	if cut := (&cutReader{now.Reader, s.IntN(1 << s.IntN(10))}); s.oneIn(5) {
		standpoint{now.State, cut}.read(req, 0, s.lend, cut.allows)
	}
	if cut := (&cutReader{now.Reader, 1 << s.IntN(16)}); s.oneIn(4) {
		standpoint{now.State, cut}.build(req, s.lend, cut.allows)
	}
	s.found += s.check(r, now, req, now.Time().Add(pick(s.dice, []time.Duration{0, 0, time.Second})))
	if s.oneIn(4) {
		s.check(r, pick(s.dice, earlier), req, 0)
	}
}

// askRanked asks some searches again, by age, in one field or within some times.
func (s *sceptic) askRanked(b *bench, owner string, op wire.Op) {
	if op.Kind != wire.Search || s.oneIn(2) {
		return
	}
	op.Ranking = &wire.Ranking{HalfLife: pick(s.dice, []time.Duration{0, time.Second, time.Minute})}
	if op.Query != "" && !s.oneIn(3) {
		op.Ranking.Fields, op.Query = []string{pick(s.dice, fields)}, op.Query+" "+marker
	}
	if s.oneIn(3) {
		bound := b.now.Add(-time.Millisecond << s.IntN(14))
		op.Filter = fmt.Appendf(nil, `{%q:{%q:"%s"}}`, pick(s.dice, []string{"$created_at", "$updated_at"}), pick(s.dice, []string{"$gte", "$lt"}), bound)
	}
	s.ask(b.replica, b.request(owner, op))
}

func TestIndexesMatchScansThroughReleases(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	phases := map[wire.Phase]bool{}
	for seed := range uint64(max(*seeds/5, 4)) {
		b, s := newBenchAt(t, memory.StoreVersion-memory.Version(seed%4/3)), newSceptic(seed)
		for range 8 {
			s.live(b, 60)
			m := s.migration()
			run := func(phase wire.Phase, batches int) {
				phases[phase] = b.begin(m, phase) || phases[phase]
				for s.live(b, 2); batches != 0 && b.state.NextMigrate(4) != nil; batches-- {
					b.apply(b.tick(), b.state.NextMigrate(4))
					s.live(b, 1)
				}
			}
			s.makeWay(b, m)
			switch run(wire.Check, -1); {
			case b.state.Report().Migration.Collisions > 0:
				run(wire.Abandon, -1)
			case s.oneIn(2):
				run(wire.Move, -1)
				run(wire.Commit, -1)
			default:
				run(wire.Move, s.IntN(20))
				run(wire.Audit, -1)
				run(wire.Restore, -1)
			}
		}
		if t.Log("seed", seed, "has passed"); s.found < 500 {
			t.Errorf("the reads found only %d records", s.found)
		}
	}
	if !phases[wire.Commit] || !phases[wire.Restore] {
		t.Errorf("the histories had only the phases %v", phases)
	}
}

// makeWay erases what lies under a migration's new names, or has its new field.
func (s *sceptic) makeWay(b *bench, m wire.Migration) {
	mapping, _ := rekey.Compile(m)
	for i := range 2 * len(ownerForms) {
		owner := strings.Replace(ownerForms[i/2], "{n}", fmt.Sprint(i%2), 1)
		for _, result := range b.send(b.request(owner, list("", 1000))).Results {
			for _, r := range records(result) {
				if mapping.Side(r.Name) == rekey.New || m.Fields != nil && strings.Contains(string(r.Value), fields[1]) {
					b.send(b.request(owner, wire.Op{Kind: wire.EraseKey, Namespace: r.Namespace, Key: r.Key}))
				}
			}
		}
	}
}

// live lets some things happen under any names, and checks some reads after each.
func (s *sceptic) live(b *bench, events int) {
	draw := func(kinds ...wire.OpKind) (name memory.Name, op wire.Op) {
		for name, b.version = s.name(), memory.Version(1+s.IntN(2)); !slices.Contains(kinds, op.Kind); {
			op = s.op(name, b.now)
		}
		return name, op
	}
	for range events {
		switch name, op := draw(wire.Put, wire.Touch, wire.EraseKey); s.IntN(50) {
		case 0:
			b.send(b.request(name.Owner, pick(s.dice, []wire.Op{{Kind: wire.EraseOwner}, {Kind: wire.EraseNamespace, Namespace: s.scope(name)}})))
		case 1:
			b.setPolicies(s.policies()...)
		case 2:
			b.sweep()
		case 3, 4:
			b.apply(b.wait(3*time.Second), &wire.Entry{Kind: wire.TimeEntry})
		default:
			if op.Kind == wire.Put && s.oneIn(3) {
				op.Ancestors = []memory.Source{s.name().Source()}
			}
			b.send(b.request(name.Owner, op))
		}
		for range 8 {
			name, op := draw(wire.Search, wire.ListNamespaces)
			s.ask(b.replica, b.request(name.Owner, op))
			s.askRanked(b, name.Owner, op)
		}
	}
}

func (d dice) prose(words int) string {
	var text []string
	for range 1 + d.IntN(words) {
		text = append(text, pick(d, []string{fmt.Sprint("w", d.IntN(1+d.IntN(60))), fmt.Sprint(d.IntN(500)), pick(d, []string{"Painted", "paints", "北京人", "차는", "البيت"})}))
	}
	return strings.Join(text, " ")
}

// direction draws one of some that lie closer together the smaller the spread is.
func (d dice) direction(dimensions int, spread float64) memory.Vector {
	floats := make([]float32, dimensions)
	for i := range floats {
		floats[i] = float32(spread*d.NormFloat64() + 1/float64(1+i*i))
	}
	return memory.VectorOf(floats)
}

func TestIndexesMatchScansThroughWrites(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for seed := range uint64(max(*seeds/3, 1)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			b, s, spread := newBench(t), newSceptic(seed), []float64{1, 0.01, 1e-7}[seed%3]
			for range 1200 {
				s.write(b, spread)
				for s.oneIn(2) {
					op := wire.Op{Kind: wire.Search, Namespace: ns(pick(s.dice, []string{"", "", "t/1"})), Limit: 1 + s.IntN(1<<s.IntN(9)), Offset: s.IntN(2)}
					switch s.IntN(7) {
					case 0:
						op.Kind, op.Namespace = wire.ListNamespaces, ns("")
					case 1, 2:
						op.Query = s.prose(4)
					case 3, 4:
						op.Query = s.prose(4)
						fallthrough
					default:
						op.Embedding = s.direction(40, spread)
					}
					if s.oneIn(4) {
						op.Filter = []byte(`{"n":1}`)
					}
					s.ask(b.replica, b.request("ana", op))
					s.askRanked(b, "ana", op)
				}
			}
			if s.found < 5000 {
				t.Errorf("the reads found only %d records", s.found)
			}
		})
	}
}

func TestAnIndexLosesTheCopyThatAnExpiredLineEnds(t *testing.T) {
	b, indexes := newImporter(t), newLibrary()
	finds := func(want int) {
		t.Helper()
		snapshot := b.store.Snapshot()
		defer snapshot.Close()
		at := standpoint{b.state, snapshot}
		if got := indexes.check(t, at, b.request("ana", wire.Op{Kind: wire.Search, Query: "tea", Limit: 2}), 0); got != want {
			t.Errorf("the search finds %d records, want %d", got, want)
		}
		indexes.check(t, at, b.request("ana", wire.Op{Kind: wire.ListNamespaces, Limit: 9}), 0)
	}
	paths := []string{"a/1", "b/1", "c/1"}
	for i, path := range paths {
		line := b.foreign(path, uint64(1+i))
		line.Value = []byte(`"tea"`)
		b.imports(line, wire.LineSaved)
	}
	finds(2)
	for left, path := range slices.Backward(paths) {
		line := b.foreign(path, uint64(9-left))
		line.Lifetime = memory.Lifetime{Deadline: b.now.Add(-time.Second)}
		b.imports(line, wire.LineExpired)
		finds(left)
	}
}

// write makes some writes under one name, lets time pass, or sweeps.
func (s *sceptic) write(b *bench, spread float64) {
	path := fmt.Sprint("t/", s.IntN(1+s.IntN(8)), "/", s.IntN(1+s.IntN(100)))
	for more := true; more; more = s.oneIn(2) {
		lifetime := pick(s.dice, []memory.Lifetime{ttl(time.Hour), ttl(time.Hour), ttl(time.Hour), ttl(time.Duration(1+s.IntN(1<<s.IntN(16))) * time.Millisecond)})
		op := put(path, "", lifetime)
		switch n := s.IntN(400); {
		case n == 0:
			op = eraseNamespace(path[:3])
		case n < 6:
			op = on(wire.EraseKey, path)
		case n < 30:
			op = touchFor(path, lifetime)
		case n < 50:
			b.renewing(list(path[:3], 20))
			continue
		case n < 80:
			if b.wait(time.Duration(s.IntN(500)) * time.Millisecond); s.oneIn(2) {
				b.sweep()
			}
			continue
		default:
			if strings.HasPrefix(path, "t/2") {
				op = say(path, lifetime)
			}
			op.Value, op.Unindexed = fmt.Appendf(nil, `{"n":%d,"text":%q}`, s.IntN(2), s.prose(20)), s.oneIn(10)
			switch {
			case n < 84 && lifetime.TTL < time.Second:
				op.Embedding = s.direction(81, spread)
			case n < 120:
				op.Embedding = memory.VectorsOf(s.direction(40, spread).AppendTo(nil), [][]float32{s.direction(40, spread).AppendTo(nil)})
			case n < 320:
				op.Embedding = s.direction(40, spread)
			}
		}
		b.send(b.request("ana", op))
	}
}

func (b *bench) fillForSearch(d dice, rows, dimensions int) {
	for ops := range slices.Chunk(make([]wire.Op, rows), wire.MaxOps) {
		for i := range ops {
			rows--
			ops[i] = put(fmt.Sprint("n/", rows%5, "/", rows), fmt.Sprintf("%q", d.prose(6)), ttl(time.Hour))
			ops[i].Embedding = d.direction(dimensions, 1)
		}
		b.ok("ana", ops...)
	}
}

func TestWritesBetweenSearchesCostNoScan(t *testing.T) {
	b, l, d := newBench(t), newLibrary(), dice{rand.New(rand.NewPCG(1, 1))}
	b.fillForSearch(d, 2000, 64)
	req := b.request("ana", wire.Op{Kind: wire.Search, Query: "w1 w2", Embedding: d.direction(64, 1), Limit: 3}, wire.Op{Kind: wire.ListNamespaces, Limit: 9})
	cost := func(indexes shard.Indexes) (bytes int) {
		b.view(func(r packed.Reader) {
			standpoint{b.state, countingReader{r, func(read int) { bytes += read }}}.read(req, 0, indexes, nil)
			if found := l.check(t, standpoint{b.state, r}, req, 0); found != 3 {
				t.Fatalf("found %d", found)
			}
		})
		return bytes
	}
	scan := cost(nil)
	b.view(func(r packed.Reader) {
		for more := true; more; {
			more = (standpoint{b.state, r}).build(req, l.lend, nil)
		}
	})
	for name, ops := range map[string][]wire.Op{
		"a new record":   {put("n/new", `"w1"`, forever)},
		"an overwrite":   {put("n/0/5", `"w1"`, ttl(time.Hour))},
		"three of those": slices.Repeat([]wire.Op{put("n/1/6", `"w1"`, ttl(time.Hour))}, 3),
		"a touch":        {touchFor("n/2/7", forever)},
		"an expiry":      {put("n/brief", `"w1"`, ttl(time.Second))},
	} {
		for _, op := range ops {
			b.ok("ana", op)
		}
		bytes := cost(l.lend)
		b.apply(b.wait(2*time.Second), &wire.Entry{Kind: wire.TimeEntry})
		if bytes += cost(l.lend); bytes > scan/20 {
			t.Errorf("after %s, two searches read %d bytes, and a scan %d", name, bytes, scan)
		}
	}
}

func TestAFusedScanOfMoreThanItHoldsIsExact(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	store := storeOn(memkv.New(), packed.Options{MemoryBytes: 256 << 20})
	store.random = nil
	b, d := newBenchOn(t, store), dice{rand.New(rand.NewPCG(1, 1))}
	b.fillForSearch(d, 140_000, 4)
	b.view(func(r packed.Reader) {
		req := b.request("ana", wire.Op{Kind: wire.Search, Query: "w1 7", Embedding: d.direction(4, 1), Limit: 500})
		if found := newLibrary().check(t, standpoint{b.state, r}, req, 0); found != 500 {
			t.Errorf("found %d", found)
		}
	})
}
