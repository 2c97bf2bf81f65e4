package packed

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// learnFloor is what a node does some time after each start. Its shards change leaders too.
func (t *trial) learnFloor() {
	t.store.UseNewForms()
	t.store.SetLed([]wire.Range{{First: skewed(t.random, places).Point(), Last: skewed(t.random, places).Point()}})
}

// writeWorkingMemories puts a few rows that lapse, with write-back keeping up.
func (t *trial) writeWorkingMemories() {
	place := skewed(t.random, places)
	for range 1 + t.random.IntN(5) {
		b, next := t.store.Batch(), t.model.editing(place)
		o := next.owners[place]
		for range 1 + t.random.IntN(4)/3 {
			t.markers++
			t.revision++
			row := rowOf(t.revision, t.model.now+1+memory.Time(t.random.IntN(120)), drawName(t.random), t.markers, 0)
			b.SetRow(place, row)
			o.rows[row.Revision], o.state = row, []byte("working")
		}
		next.owners[place] = o
		if t.random.IntN(3) == 0 {
			t.changeNewest(b, next, place)
		}
		b.Set(layout.EraseState(place), o.state)
		b.Rewritten(place, true) // which hurries it
		t.commit(b, next)
		for range 3 {
			t.stepJob()
		}
	}
}

// changeNewest deletes or renews a row that may well lie in a link, or adds one that lasts.
func (t *trial) changeNewest(b Batch, m model, place memory.Hash) {
	t.markers++
	rows := m.rows(m.all(place))
	row := rows[t.random.IntN(min(len(rows), 8))]
	switch t.random.IntN(4) {
	case 0:
		b.DeleteRow(place, row.Revision)
		delete(m.owners[place].rows, row.Revision)
		return
	case 1:
		row.Lapses = m.now + 150
	case 2:
		t.revision++
		row.Revision = t.revision
		fallthrough
	default:
		row.Lapses = memory.UntilErased
	}
	row = rowOf(row.Revision, row.Lapses, nameOf(row), t.markers, 0)
	b.SetRow(place, row)
	m.owners[place].rows[row.Revision] = row
}

// turns gives each of some owners a working memory, and writes them back. It returns the bytes that this has appended.
func (y *yard) turns(owners int, revision uint64, lifetime memory.Time) (appended int) {
	y.now++
	b := y.Batch()
	for owner := range owners {
		y.put(b, owner, revision, y.now+lifetime, 0)
	}
	must(0, b.Commit())
	return y.tidy()
}

func (y *yard) tidy() (appended int) {
	for y.Tidy(); y.HasJob() || y.HasLitter(); {
		if must(0, y.RemoveLitter()); !y.HasJob() {
			continue
		}
		job := y.NextJob(func(memory.Hash) memory.Time { return y.now })
		must(0, job.Commit())
		appended += job.bytes
	}
	return appended
}

func (y *yard) rootOf(owner int) (r root) {
	keys := y.disk.Snapshot()
	defer keys.Close()
	must(0, codec.Decode(keys.Get(layout.Root(ownerNumber(owner))), &r))
	return r
}

func TestAFollowerWritesAWorkingMemoryOnce(t *testing.T) {
	const owners, lifetime = 50, 8
	y := newYard()
	y.UseNewForms()
	y.sizes.segment, y.appender.limit = 1, 1 // so that each round has its own
	first := y.turns(owners, 1, lifetime)
	for revision := uint64(2); revision < 10; revision++ {
		if appended := y.turns(owners, revision, lifetime); appended != first {
			t.Fatalf("round %d has appended %d bytes, and the first %d", revision, appended, first)
		}
	}
	y.now += lifetime - 1
	if moved := y.tidy(); moved > 0 || y.size() > int64(first+first/livePerGarbage) {
		t.Errorf("once all rounds but the last have lapsed, %d bytes were moved and %d are left", moved, y.size())
	}
}

func TestALeaderKeepsFewLinks(t *testing.T) {
	y := newYard()
	y.UseNewForms()
	for revision := uint64(1); revision < 20; revision++ {
		if revision == 7 {
			y.SetLed([]wire.Range{wire.Everywhere})
		}
		y.turns(1, revision, 100)
		count := 0
		for range y.rootOf(0).links.all() {
			count++
		}
		if revision >= 7 && count > maxLinksWhereLed || revision < 7 && count != int(revision) {
			t.Fatalf("after %d write-backs there are %d links", revision, count)
		}
	}
}

// expiring has owners of about 150 KB, who put working memories at random moments, and a tenth as many rows that last.
type expiring struct {
	*yard
	working  []float64 // how many each owner has, on average
	revision uint64
}

const expiringLifetime = 480

func newExpiring(working []float64, led bool) *expiring {
	disk := memkv.New()
	e := &expiring{yard: &yard{Store: must(Open(disk, Options{})), disk: disk, random: rand.New(rand.NewPCG(1, 1)), now: 1}, working: working}
	e.sizes.segment = len(working) * 150_000 / 128
	if e.UseNewForms(); led {
		e.SetLed([]wire.Range{wire.Everywhere})
	}
	b := e.Batch()
	for owner := range working {
		for range 220 {
			e.put(b, owner, memory.UntilErased)
		}
	}
	must(0, b.Commit())
	e.days(1)
	return e
}

func (e *expiring) put(b Batch, owner int, lapses memory.Time) {
	e.revision++
	name := memory.Name{Owner: "o", Namespace: memory.NewNamespace("working"), Key: fmt.Sprint(e.revision)}
	if lapses == memory.UntilErased {
		name.Namespace = memory.NewNamespace(fmt.Sprint(e.random.IntN(5)))
	}
	b.SetRow(ownerNumber(owner), rowOf(e.revision, lapses, name, 0, 450))
}

// live returns the bytes that write-back has appended meanwhile.
func (e *expiring) live(moments int) (appended, puts int) {
	for range moments {
		e.now++
		b := e.Batch()
		for owner, working := range e.working {
			for due := working/expiringLifetime - e.random.Float64(); due > 0; due-- {
				if e.put(b, owner, e.now+expiringLifetime); e.random.IntN(10) == 0 {
					e.put(b, owner, memory.UntilErased)
				}
				puts++
			}
		}
		if must(0, b.Commit()); e.now%8 == 0 {
			appended += e.tidy()
		}
	}
	return appended, puts
}

// days has three purges in each lifetime. It returns the mean share of the store that one has appended,
// and what write-back has appended for a put between them.
func (e *expiring) days(days int) (share, forPut float64) {
	for range 3 * days {
		appended, puts := e.live(expiringLifetime / 3)
		forPut += float64(appended) / float64(puts) / float64(3*days)
		share += float64(e.scrub()) / float64(e.size()) / float64(3*days)
	}
	return share, forPut
}

func TestAPurgeBesideSteadyExpiryWritesLittle(t *testing.T) {
	for led, most := range map[bool]float64{true: 0.2, false: 0.1} {
		if share, _ := newExpiring(slices.Repeat([]float64{65}, 32), led).days(1); share > most {
			t.Errorf("it writes %.2f of the store where that leads (%t)", share, led)
		}
	}
}

// The customer's owners have 65 working memories on average.
func BenchmarkPurgeBesideExpiry(b *testing.B) {
	const owners = 1000
	uneven, random := make([]float64, owners), rand.New(rand.NewPCG(1, 2))
	for i := range uneven {
		uneven[i] = 32 * math.Exp(1.2*random.NormFloat64())
	}
	even := func(working float64) []float64 { return slices.Repeat([]float64{working}, owners) }
	for _, shape := range []struct {
		name    string
		working []float64
	}{{"24", even(24)}, {"65", even(65)}, {"uneven", uneven}, {"130", even(130)}} {
		for _, led := range []bool{true, false} {
			b.Run(fmt.Sprint(shape.name, "/led=", led), func(b *testing.B) {
				e := newExpiring(shape.working, led)
				for b.Loop() {
					share, forPut := e.days(2)
					b.ReportMetric(100*share, "%/purge")
					b.ReportMetric(forPut, "B/put")
				}
			})
		}
	}
}

func TestRootsKeepTheirFormUntilTheStoreIsTold(t *testing.T) {
	y := newYard()
	for revision := uint64(1); revision < 20; revision++ {
		if y.turns(1, revision, 100); y.rootOf(0).last != 0 {
			t.Fatalf("store version 6 cannot read the root %+v", y.rootOf(0))
		}
	}
}

func TestAScrubTakesALapsedRowOutOfALinkThatLives(t *testing.T) {
	tr := newTrial(t, 3, map[string]int{})
	tr.store.UseNewForms()
	b, next := tr.store.Batch(), tr.model.editing(places[0])
	for _, row := range []Row{rowOf(1, 5, drawName(tr.random), 1, 0), rowOf(2, 500, drawName(tr.random), 2, 0)} {
		b.SetRow(places[0], row)
		next.owners[places[0]].rows[row.Revision] = row
	}
	tr.commit(b, next)
	tr.store.Tidy()
	tr.drain()
	if links, _ := NewTiers(tr.disk.Snapshot().Get(layout.Root(places[0]))); !links {
		t.Fatal("the rows are in no link")
	}
	tr.model.now = 5
	tr.scrub()
	tr.drain()
	if found := tr.markersOnDisk(); len(found) != 1 || !found["<row 2>"] {
		t.Errorf("the disk has %v", found)
	}
}

// checkLinked sees that a link has the revisions that the root says, and that no tier below has any of them.
func (t *trial) checkLinked(o *owner, l link) {
	rows, recent := o.linked(l), o.recent()
	if rows[0].Revision != l.lowest || rows[len(rows)-1].Revision != l.highest {
		t.Fatalf("the link %+v has other revisions", l)
	}
	for _, e := range rows {
		if recent.has(e.Revision) || o.head.rows.has(e.Revision) {
			t.Fatalf("revision %d lies in a link and elsewhere", e.Revision)
		}
	}
	t.count(metLinkAmongRows, l.lowest < max(recent.top(), o.root.top))
}
