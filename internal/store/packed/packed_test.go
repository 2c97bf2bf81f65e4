package packed

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/legible"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

var seeds = flag.Uint64("seeds", 16, "how many runs TestStoreMatchesModel makes")

// The cases that the runs must meet between them.
const (
	metTail      = "a tail beside rows on disk"
	metPages     = "a head with pages"
	metParts     = "an index in parts, with changes waiting in the head"
	metRationed  = "a fold that left changes over"
	metBacklog   = "a backlog of such changes"
	metVoided    = "a drop beside a Job"
	metOverlap   = "a batch between a Job's Run and its Commit"
	metFull      = "a Store that was full"
	metTrimmed   = "a start from a trimmed log"
	metLostJob   = "a power loss that undid a Job"
	metScrub     = "a Scrub that had bytes to remove"
	metCachedHit = "a read of memory alone that found paged rows"
	metMoved     = "values moved to free a segment, outside a Scrub"
	metPinned    = "a snapshot that kept a retired segment"
	metRounds    = "a Scrub that had room for only some of its victims"
	metTwoSeries = "a move beside a Scrub's"
	metOldView   = "a snapshot that outlived a Job"
)

// TestStoreMatchesModel interleaves batches, the two halves of Jobs, snapshots, drops and power
// losses. After every commit it also opens what a power loss would leave at that point.
func TestStoreMatchesModel(t *testing.T) {
	longtest.Mark(t)
	met := map[string]int{}
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newTrial(t, seed, met).run() })
	}
	t.Log(met)
	for _, c := range []string{
		metTail, metPages, metParts, metRationed, metBacklog, metVoided, metOverlap, metFull, metTrimmed, metLostJob,
		metScrub, metCachedHit, metOldView, metMoved, metPinned, metRounds, metTwoSeries, metFiltered, metAbandoned, metReloaded,
	} {
		if met[c] == 0 && !t.Failed() {
			t.Errorf("no run met %s", c)
		}
	}
}

type trial struct {
	*testing.T
	random *rand.Rand
	met    map[string]int
	opts   Options
	disk   *memkv.Store
	store  *Store

	model    model
	history  []commit // the last that was synced, and those after it
	revision uint64
	markers  int

	job    *Job
	jobRan bool
	jobs   int
	views  []view
	dead   map[string]bool // the markers that the Scrub under way must remove
}

type commit struct {
	model model
	ofJob bool
}

// A view is an open snapshot, and what it must show.
type view struct {
	Snapshot
	model  model
	places []memory.Hash
	jobs   int
}

func newTrial(t *testing.T, seed uint64, met map[string]int) *trial {
	tr := &trial{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), met: met, disk: memkv.New(), model: model{now: 1},
		opts: Options{PageBytes: 48 << (seed % 4), MemoryBytes: 12 << 10 << (seed / 4 % 4 * 2)},
	}
	tr.store, tr.history = must(Open(tr.disk, tr.opts)), []commit{{model: tr.model}}
	return tr
}

func (t *trial) check(err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (t *trial) count(c string, met bool) {
	if met {
		t.met[c]++
	}
}

type step struct {
	weight int
	do     func()
}

func (t *trial) run(more ...step) {
	steps := []step{
		{60, t.write}, {8, t.writeMany}, {90, t.stepJob}, {30, t.read}, {10, t.openView}, {10, t.closeView}, {10, t.passTime},
		{4, t.scrub}, {2, func() { t.store.Reclaim() }}, {1, t.drop}, {3, t.losePower}, {8, t.sync}, {1, t.copyLogically},
		{10, t.removeLitter}, {3, t.travel}, {12, t.rewrite}, {6, t.tally},
	}
	var drawn []func()
	for _, step := range append(steps, more...) {
		drawn = append(drawn, slices.Repeat([]func(){step.do}, step.weight)...)
	}
	for range 500 {
		drawn[t.random.IntN(len(drawn))]()
	}
	for len(t.views) > 0 {
		t.closeView()
	}
	t.scrub()
	t.drain()
	t.emptyOut()
}

// committed follows every commit.
func (t *trial) committed(ofJob bool) {
	for len(t.history) <= t.disk.Unsynced() {
		t.history = append(t.history, commit{t.model, ofJob})
	}
	left := must(Open(t.disk.PowerLoss(t.disk.Unsynced()), t.opts))
	t.count(metTrimmed, left.log.first > 1)
	t.checkAll(left)
	t.checkStored()
	if _, cached := t.store.Memory(); cached > t.opts.MemoryBytes {
		t.Fatalf("the caches have %d bytes of %d", cached, t.opts.MemoryBytes)
	}
}

func (t *trial) checkAll(s *Store) {
	t.Helper()
	snapshot := s.Snapshot()
	for _, place := range everyPlace {
		t.check(t.model.differs(snapshot, t.model.all(place)))
	}
	t.check(snapshot.Close())
}

func (t *trial) checkSome(r Reader, m model, place memory.Hash) error {
	if state := r.Get(layout.EraseState(place)); !bytes.Equal(state, m.owners[place].state) {
		return fmt.Errorf("the erase state of %s is %q, not %q", place, state, m.owners[place].state)
	}
	for range 4 {
		if err := m.differs(r, m.drawQuery(t.random, place)); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) write() { t.batch(1+t.random.IntN(4), t.random.IntN(100)) }

// writeMany mostly adds rows, or mostly changes old ones all over an owner's pages.
func (t *trial) writeMany() { t.batch(60+t.random.IntN(200), []int{100, 90, 5}[t.random.IntN(3)]) }

func (t *trial) batch(changes, percentNew int) {
	owners := []memory.Hash{skewed(t.random, places), skewed(t.random, places)}
	b, next := t.store.Batch(), t.model.editing(owners...)
	for i := range changes {
		place := owners[min(t.random.IntN(8)/7, i)]
		t.change(b, next, place, percentNew)
		if t.random.IntN(changes) == 0 {
			t.check(t.checkSome(b, next, place))
		}
		if t.random.IntN(30*changes) == 0 {
			b.Reset()
			next = t.model.editing(owners...)
		}
	}
	t.commit(b, next)
}

func (t *trial) commit(b Batch, next model) {
	t.check(b.Commit())
	t.count(metOverlap, t.jobRan)
	t.model = next
	t.committed(false)
	t.awaitRoom()
}

func (t *trial) change(b Batch, m model, place memory.Hash, percentNew int) {
	t.markers++
	o := m.owners[place]
	o.state = fmt.Append(nil, t.markers)
	m.owners[place] = o
	b.Set(layout.EraseState(place), o.state)

	lapses := []memory.Time{memory.UntilErased, memory.UntilErased, m.now + 5000, m.now + 1 + memory.Time(t.random.IntN(100))}[t.random.IntN(4)]
	row := rowOf(t.revision+1, lapses, drawName(t.random), t.markers, t.random.IntN(20)*t.random.IntN(20)/10)
	if t.random.IntN(100) < percentNew || len(o.rows) == 0 {
		t.revision += 1 + uint64(t.random.IntN(8)/7) // the gaps are for rows that a conversion brings late
	} else if t.random.IntN(10) == 0 {
		row.Revision = 1 + t.random.Uint64N(t.revision)
	} else if row.Revision = slices.Sorted(maps.Keys(o.rows))[t.random.IntN(len(o.rows))]; t.random.IntN(2) == 0 {
		b.DeleteRow(place, row.Revision)
		delete(o.rows, row.Revision)
		return
	}
	b.SetRow(place, row)
	o.rows[row.Revision] = row
}

// rewrite gives a stretch of an owner's rows other names, as a re-key does, with a few other changes among them.
func (t *trial) rewrite() {
	place := skewed(t.random, places)
	b, next := t.store.Batch(), t.model.editing(place)
	rows := next.rows(next.all(place))
	rows = rows[t.random.IntN(len(rows)+1)/2:]
	for _, row := range rows[:min(len(rows), 1+t.random.IntN(120))] {
		if t.random.IntN(20) == 0 {
			t.change(b, next, place, 50)
		}
		if was, stored := next.owners[place].rows[row.Revision]; stored {
			row = renamed(was, drawName(t.random))
			b.RewriteRow(place, was, row.Bytes)
			next.owners[place].rows[row.Revision] = row
		}
	}
	if t.check(t.checkSome(b, next, place)); t.random.IntN(5) > 0 {
		b.Rewritten(place, t.random.IntN(2) == 0)
	}
	t.commit(b, next)
}

// awaitRoom does as a node does, after which the tails and their log must be within bounds.
func (t *trial) awaitRoom() {
	t.count(metFull, t.store.Full())
	for steps := 0; t.store.Full() || steps > 0 && t.job != nil; steps++ {
		if t.stepJob(); steps > 5000 {
			t.Fatal("write-back makes no room")
		}
	}
	logged := int64(0)
	t.check(t.disk.ReadEntries(layout.TailLog, 0, 1<<62, func(entry []byte) error {
		logged += int64(len(entry))
		return nil
	}))
	if tails, _ := t.store.Memory(); tails > t.opts.MemoryBytes || t.job == nil && logged > 2*t.opts.MemoryBytes {
		t.Fatalf("of %d bytes, the tails have %d and their log %d", t.opts.MemoryBytes, tails, logged)
	}
}

// stepJob chooses, runs or commits one.
func (t *trial) stepJob() {
	switch now := t.model.now; {
	case t.job == nil && t.store.HasJob():
		t.job = t.store.NextJob(func(memory.Hash) memory.Time { return now })
	case t.job == nil:
	case !t.jobRan:
		t.job.Run()
		t.jobRan = true
	default:
		t.count(metMoved, t.job.cursor.kind == moving && !t.job.cursor.thorough && len(t.job.results) > 0)
		t.count(metRounds, t.job.cursor.thorough && t.job.cursor.more)
		t.count(metTwoSeries, t.job.cursor.kind == moving && t.job.cursor.thorough && t.store.passes.collecting != nil && t.store.passes.collecting.kind == moving)
		t.count(metRationed, len(t.job.unfinished) > 0)
		t.check(t.job.err)
		t.checkBalance()
		t.check(t.job.Commit())
		t.job, t.jobRan, t.jobs = nil, false, t.jobs+1
		t.committed(true)
		t.checkScrubbed()
	}
}

// checkBalance sees that the Job lists every value that it drops, since snapshots keep segments by that list.
func (t *trial) checkBalance() {
	if t.job.drops != t.store.writeBack.drops {
		return
	}
	keys := t.disk.Snapshot()
	defer keys.Close()
	for _, r := range t.job.results {
		balance := map[uint32]int64{}
		add := func(sign int64, stored []byte, values []extent) {
			var decoded root
			if stored != nil {
				t.check(codec.Decode(stored, &decoded))
			}
			decoded.eachShare(func(segment uint32, bytes int64) { balance[segment] += sign * bytes })
			for _, at := range values {
				balance[at.segment] += sign * int64(at.size)
			}
		}
		add(1, keys.Get(layout.Root(r.place)), r.added)
		add(-1, r.root, r.dropped)
		for segment, bytes := range balance {
			if bytes != 0 {
				t.Fatalf("place %s leaves %d bytes of segment %d unlisted", r.place, bytes, segment)
			}
		}
	}
}

// removeLitter sees that no power loss can then lead into what has gone.
func (t *trial) removeLitter() {
	t.count(metPinned, !t.store.HasLitter() && len(t.store.retired.segments) > 0)
	t.count(metHeldWipe, !t.store.HasLitter() && t.store.retired.wiping())
	if !t.store.HasLitter() {
		return
	}
	t.check(t.store.RemoveLitter())
	t.count(metWiped, len(t.store.retired.wiped) > 0)
	t.history = append(t.history, commit{model: t.model}, commit{model: t.model}) // for those of its own
	t.history = t.history[len(t.history)-1-t.disk.Unsynced():]
	snapshot := must(Open(t.disk.PowerLoss(0), t.opts)).Snapshot()
	for _, place := range everyPlace {
		t.check(t.history[0].model.differs(snapshot, t.history[0].model.all(place)))
	}
	t.check(snapshot.Close())
	t.checkScrubbed()
}

func (t *trial) drain() {
	for steps := 0; t.job != nil || t.store.HasJob() || t.store.HasLitter(); steps++ {
		if t.stepJob(); steps > 5000 {
			t.Fatal("write-back never ends")
		}
		if t.job == nil && !t.store.HasJob() {
			t.removeLitter()
		}
	}
}

func (t *trial) read() {
	place := skewed(t.random, places)
	snapshot := t.store.SnapshotOf(place)
	if t.random.IntN(2) == 0 { // or the cache has only what write-back has left there
		t.check(t.model.differs(snapshot, t.model.all(place)))
		t.check(t.checkSome(snapshot, t.model, place))
	}
	t.check(snapshot.Close())

	var cached Cached
	cached.Open(t.store, place, nil)
	if err := t.checkSome(&cached, t.model, place); !cached.Missed() {
		t.check(err)
		t.count(metCachedHit, len(cached.owner.walks) > 0)
	}
}

func (t *trial) openView() {
	if place := skewed(t.random, places); t.random.IntN(3) > 0 {
		t.views = append(t.views, view{t.store.SnapshotOf(place), t.model, []memory.Hash{place}, t.jobs})
	} else {
		from := wire.Range{First: place.Point(), Last: wire.Everywhere.Last}
		within := slices.DeleteFunc(slices.Clone(places), func(place memory.Hash) bool { return !from.Contains(place) })
		t.views = append(t.views, view{t.store.SnapshotOfRange(from), t.model, within, t.jobs})
	}
}

// closeView reads an old snapshot only now, and then sees that this has left nothing stale in the caches.
func (t *trial) closeView() {
	if len(t.views) == 0 {
		return
	}
	v := t.views[0]
	t.views = t.views[1:]
	t.count(metOldView, t.jobs > v.jobs)
	for _, place := range v.places {
		t.check(t.checkSome(v, v.model, place))
		t.check(v.model.differs(v, v.model.all(place)))
	}
	t.check(v.Close())
	fresh := t.store.SnapshotOf(v.places[0])
	t.check(t.checkSome(fresh, t.model, v.places[0]))
	t.check(fresh.Close())
}

// passTime commits, since a node's logged time is as durable as its rows.
func (t *trial) passTime() {
	t.model.now += 1 + memory.Time(t.random.IntN(30))
	t.write()
}

func (t *trial) drop() {
	first := places[t.random.IntN(len(places))].Point()
	dropped := wire.Range{First: first, Last: max(first, places[t.random.IntN(len(places))].Point())}
	place := places[slices.IndexFunc(places, dropped.Contains)]
	t.views = slices.Insert(t.views, 0, view{t.store.SnapshotOf(place), t.model, []memory.Hash{place}, t.jobs})
	defer t.closeView()
	b := t.store.Batch()
	b.DeleteSpan(layout.Owners(dropped))
	b.DropRows(dropped)
	t.check(b.Commit())
	t.count(metVoided, t.jobRan)
	t.model = t.model.without(dropped)
	t.committed(false)
}

func (t *trial) sync() {
	t.check(t.disk.Sync())
	t.history = []commit{{model: t.model}}
}

func (t *trial) losePower() {
	kept := t.random.IntN(len(t.history))
	t.count(metLostJob, slices.ContainsFunc(t.history[kept+1:], func(c commit) bool { return c.ofJob }))
	t.disk, t.model = t.disk.PowerLoss(kept), t.history[kept].model
	t.store, t.job, t.jobRan, t.views, t.dead = must(Open(t.disk, t.opts)), nil, false, nil, nil
	t.sync()
	t.checkAll(t.store)
}

// copyLogically goes on with a Store that was filled as from a snapshot, in chunks of a few pairs.
func (t *trial) copyLogically() {
	disk := memkv.New()
	store, from := must(Open(disk, t.opts)), Logical(t.store.Snapshot(), t.model.now)
	for _, span := range []kv.Span{layout.Owners(wire.Everywhere), layout.PackedRows(wire.Everywhere)} {
		for more := true; more; {
			b, room := store.Batch(), 1+t.random.IntN(100)
			more = false
			for key, value := range from.Scan(span) {
				if room--; room < 0 {
					span.Start, more = bytes.Clone(key), true
					break
				}
				SetLogical(b, key, value)
			}
			for t.check(b.Commit()); store.Full(); {
				t.check(store.NextJob(func(memory.Hash) memory.Time { return 0 }).Commit())
			}
		}
	}
	t.check(from.Close())
	t.disk, t.store, t.job, t.jobRan, t.views, t.dead = disk, store, nil, false, nil, nil
	t.sync()
	t.checkAll(t.store)
}

var marker = regexp.MustCompile(`<row \d+>`)

// markersOnDisk searches all keys and logs.
func (t *trial) markersOnDisk() map[string]bool {
	found, snapshot := map[string]bool{}, t.disk.Snapshot()
	for _, value := range legible.Pairs(snapshot) {
		for _, m := range marker.FindAll(value, -1) {
			found[string(m)] = true
		}
	}
	t.check(snapshot.Close())
	return found
}

func (t *trial) scrub() {
	t.dead = t.markersOnDisk()
	for _, place := range everyPlace {
		for _, row := range t.model.rows(t.model.all(place)) {
			if !t.dead[markerIn(row)] {
				t.Fatalf("%s lives, and the search cannot find it", markerIn(row))
			}
			delete(t.dead, markerIn(row))
		}
	}
	t.count(metScrub, len(t.dead) > 0)
	t.disk.SetFree(uint64(t.jobs%2) << 30) // with no room, a move takes one segment
	if t.store.Scrub(); t.random.IntN(2) == 0 {
		t.drain()
	}
}

func (t *trial) checkScrubbed() {
	if t.dead == nil || t.store.Passing() {
		return
	}
	for m := range t.markersOnDisk() {
		if t.dead[m] {
			t.Fatalf("%s is still on disk after a Scrub", m)
		}
	}
	t.dead = nil
}

// emptyOut lets half of the rows lapse and deletes the others. Nothing may be left of them.
func (t *trial) emptyOut() {
	b, next := t.store.Batch(), t.model.editing(everyPlace...)
	for _, place := range everyPlace {
		for _, row := range t.model.rows(t.model.all(place)) {
			if row.Lapses == memory.UntilErased {
				b.DeleteRow(place, row.Revision)
				delete(next.owners[place].rows, row.Revision)
			}
		}
	}
	t.check(b.Commit())
	t.model = next
	t.committed(false)
	t.scrub()
	t.drain()

	t.model.now += 10_000
	t.store.Reclaim()
	t.drain()
	snapshot := t.disk.Snapshot()
	for _, span := range []kv.Span{layout.Roots(wire.Everywhere), layout.SegmentParts(), kv.Under(kv.In(layout.DeadSpace)), layout.Entries(layout.TailLog, 0, 1<<62)} {
		for key := range snapshot.Scan(span) {
			t.Fatalf("all rows are gone, but not the key %x", key)
		}
	}
	t.check(snapshot.Close())
	if tails, _ := t.store.Memory(); tails != 0 {
		t.Fatalf("all rows are gone, but the tails have %d bytes", tails)
	}
}
