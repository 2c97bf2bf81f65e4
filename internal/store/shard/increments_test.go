package shard_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// A continuous is a kept shard that has a backup, and gathers an increment for each entry since.
type continuous struct {
	*kept
	unsent []backup.Increment
}

func (k *kept) continuously() *continuous {
	c := &continuous{kept: k}
	k.orderBackup(func(o *wire.BackupOrder) { o.Increments = 1 })
	k.store.applied = func(r *replica) {
		changes, since := r.state.Changes()
		c.unsent = append(c.unsent, backup.Increment{Span: backup.Span{Range: r.state.Range(), From: since, To: r.state.Time()}, Changes: [][]byte{changes}})
	}
	at := k.backUp()
	k.orderBackup(func(o *wire.BackupOrder) { o.Increments = at })
	return c
}

func (c *continuous) tray() backup.Tray {
	return backup.Tray{Stream: c.orders.Backup.Stream.ID, Backup: c.orders.Backup.Increments, Node: 1}
}

func (c *continuous) sendParcel() {
	c.ship()
	must(0, c.tray().Send(c.target, c.unsent, c.tick(), 1))
	c.unsent = c.unsent[len(c.unsent)/2:] // as a new leader sends some again
}

func (c *continuous) bundle() { must(c.tray().Bundle(c.target, c.tick(), 1)) }

func (c *continuous) restoreUntil(until memory.Time) (*kept, error) {
	plan, _, err := backup.NewPlanUntil(c.target, 0, until)
	if err != nil {
		return nil, err
	}
	return c.load(plan, wire.Everywhere, math.MaxInt)
}

// exported returns all that an export shows of ana's records at a time, by revision.
func (b *bench) exported(at memory.Time) map[uint64]string {
	all, shown := list("", wire.MaxLimit), map[uint64]string{}
	all.WithEmbeddings, b.now = true, at
	for _, r := range records(b.ok("ana", all)) {
		r.ForExport.ReadAt, r.First = 0, 0
		shown[r.Revision] = fmt.Sprintf("%s {%d %x}", r.Name, r.ExpiresAt, codec.Append(nil, &r))
	}
	return shown
}

// act makes a random change. Many are refused.
func (c *continuous) act(r *rand.Rand, phases *[]wire.Phase) {
	path := func() string {
		return []string{"notes/", "episodic/v2/note:", "t/1/", "t/1/capped/", "t/2/"}[r.IntN(5)] + fmt.Sprint(r.IntN(3))
	}
	lifetime := func() memory.Lifetime {
		return []memory.Lifetime{forever, forever, ttl(20 * time.Second), ttl(2 * time.Minute), ttl(time.Hour)}[r.IntN(5)]
	}
	write := func() wire.Op {
		op := put(path(), fmt.Sprintf(`{"n":"%d%s"}`, r.Uint32(), strings.Repeat("x", 9000*(r.IntN(8)/7))), lifetime())
		switch source := on(wire.Get, path()); r.IntN(10) {
		case 0, 1, 2, 3:
			return say(path(), lifetime())
		case 4:
			op.Kind, op.Value = wire.Touch, nil
		case 5:
			op.Sources = []memory.Source{{Namespace: source.Namespace, Key: source.Key}}
		case 6:
			op.Embedding = memory.VectorOf([]float32{r.Float32(), 1})
		}
		return op
	}
	switch n := r.IntN(40); {
	case n < 16:
		c.send(c.request("ana", write()))
	case n < 20:
		c.send(c.request("ana", write(), write(), write()))
	case n < 22:
		c.send(c.request("ana", c.foreign(path(), r.Uint64N(1000)+1)))
	case n < 24:
		c.send(c.request("ana", []wire.Op{on(wire.EraseKey, path()), on(wire.EraseKey, path()), eraseNamespace("t/1/capped")}[r.IntN(3)]))
	case n < 28:
		c.renewing(list("", 1+r.IntN(8)))
	case n < 33:
		c.wait(time.Duration(r.IntN(30)) * time.Second)
	case n < 35:
		c.setPolicies([]wire.Policy{{Namespace: ns("t/1/capped"), MaxTTLSeconds: 15}}[:r.IntN(2)]...)
	case n < 36:
		c.sweep()
	case n < 37 && len(*phases) > 0:
		c.run(notesToEpisodic, (*phases)[0])
		if *phases = (*phases)[1:]; c.state.Report().Migration.Collisions > 0 {
			*phases = nil
		}
	case n < 38:
		c.bundle()
	default:
		c.sendParcel()
	}
}

func TestARestoreIsTheShardAsItWasLessWhatHasGoneSince(t *testing.T) {
	compared := 0
	for seed := range uint64(*seeds) {
		r, c := rand.New(rand.NewPCG(seed, 0)), newImporter(t).withTarget().continuously()
		c.version = notesToEpisodic.Version
		c.putAll("notes/0", "notes/kept")
		c.run(notesToEpisodic, wire.Check)
		phases := [][]wire.Phase{{wire.Move, wire.Commit}, {wire.Move, wire.Audit, wire.Restore}}[seed%2]
		for range 80 {
			c.act(r, &phases)
		}
		then := c.exported(c.now)
		until := c.tick()
		for range 20 {
			c.act(r, &phases)
		}
		c.sendParcel()

		latest, earlier := must(c.restoreUntil(0)), must(c.restoreUntil(until))
		now := c.wait(time.Second)
		want := c.exported(now)
		if got := latest.exported(now); !maps.Equal(got, want) {
			for revision := range maps.Clone(got) {
				if got[revision] == want[revision] {
					delete(got, revision)
					delete(want, revision)
				}
			}
			t.Fatalf("seed %d: the restore has %.300q, and the shard %.300q", seed, slices.Sorted(maps.Values(got)), slices.Sorted(maps.Values(want)))
		}
		got := earlier.exported(now)
		for revision, record := range got {
			name, _, _ := strings.Cut(record, " {")
			if then[revision] == "" || !slices.ContainsFunc(slices.Collect(maps.Values(want)), func(live string) bool { return strings.HasPrefix(live, name+" {") }) {
				t.Fatalf("seed %d: the earlier restore has revision %d of %s", seed, revision, name)
			}
		}
		for revision, record := range then {
			if want[revision] == record {
				if compared++; got[revision] != record {
					t.Fatalf("seed %d: the earlier restore has %q in place of %s", seed, got[revision], record)
				}
			}
		}
	}
	if compared < *seeds {
		t.Errorf("only %d records were left to compare", compared)
	}
}

func TestARestoreUntilATimeUndoesWritesAndNoErase(t *testing.T) {
	c := newKept(t).continuously()
	c.putAll("a/spoilt", "a/erased", "a/shortened")
	until := c.tick()
	c.ok("ana", put("a/spoilt", "0", forever), put("a/erased", "0", forever), put("a/shortened", "0", forever), put("a/new", "0", forever))
	c.ok("ana", on(wire.EraseKey, "a/erased"))
	c.ok("ana", put("a/shortened", "0", ttl(time.Hour)))
	c.sendParcel()
	n := must(c.restoreUntil(until))
	n.holds("ana", "a/shortened", "a/spoilt")
	if got := records(n.ok("ana", on(wire.Get, "a/spoilt")))[0].Value; string(got) != `{"text":1}` {
		t.Errorf("the overwritten record is %s", got)
	}
	n.wait(time.Hour)
	n.holds("ana", "a/spoilt")
	if _, err := c.restoreUntil(dawn); err == nil || !strings.Contains(err.Error(), "the earliest time") {
		t.Errorf("until a time before the backup: %v", err)
	}
}

func TestALaterPutRenewsNoRestoredRowThatAnEndedPolicyHid(t *testing.T) {
	c := newKept(t).continuously()
	c.setPolicies(wire.Policy{Namespace: ns("t/1/capped"), MaxTTLSeconds: 60})
	c.ok("ana", say("t/1/capped/a", forever), say("t/1/b", forever))
	c.wait(time.Minute)
	c.setPolicies()
	c.sweep()
	c.ok("ana", say("t/1/capped/c", forever))
	c.sendParcel()
	must(c.restoreUntil(0)).holds("ana", "t/1/capped/c", "t/1/b")
}

func TestNoRestoreGoesFurtherThanOneBeforeIt(t *testing.T) {
	c := newKept(t).continuously()
	c.putAll("a/1")
	earlier := c.tick()
	c.putAll("a/2", "a/3")
	until := c.tick()
	c.putAll("a/undone")
	c.sendParcel()

	plan := c.task(wire.Task{Kind: wire.PlanTask, Stream: 3, Until: until}).Plan
	n := must(c.load(plan, wire.Everywhere, math.MaxInt))
	n.task(wire.Task{Kind: wire.OwnTask, Stream: 3, After: 1, Base: plan.Backup})
	n.orderBackup(func(o *wire.BackupOrder) { o.Stream.ID = 3 })
	n.ok("ana", put("a/undone", "2", ttl(time.Second)), on(wire.EraseKey, "a/3"))
	n.ship()
	c.wait(time.Minute)

	must(c.restoreUntil(0)).holds("ana", "a/2", "a/1")
	must(c.restoreUntil(until)).holds("ana", "a/2", "a/1")
	must(c.restoreUntil(earlier)).holds("ana", "a/1")
	if _, err := c.restoreUntil(c.now); err == nil || !strings.Contains(err.Error(), "restored without the writes from after "+until.String()) {
		t.Errorf("until a later time: %v", err)
	}
}

func TestARestoreStopsAtALostParcelAndSaysSo(t *testing.T) {
	c := newKept(t).continuously()
	var times []memory.Time
	for _, path := range []string{"a/1", "a/2", "a/3"} {
		c.putAll(path)
		times = append(times, c.state.Time())
		c.sendParcel()
		c.unsent = nil
	}
	parcels := slices.DeleteFunc(slices.Sorted(maps.Keys(c.target)), func(name string) bool { return !strings.Contains(name, "/node-1/") })
	c.target[parcels[1]] = c.target[parcels[0]]
	if _, err := c.restoreUntil(0); err == nil || !strings.Contains(err.Error(), parcels[1]+" is damaged") {
		t.Errorf("with a damaged parcel: %v", err)
	}
	must(c.restoreUntil(times[0])).holds("ana", "a/1")

	delete(c.target, parcels[1])
	c.bundle()
	if _, err := c.restoreUntil(times[2]); err == nil || !strings.Contains(err.Error(), "lacks writes from after "+times[0].String()) {
		t.Errorf("until a time after the gap: %v", err)
	}
	must(c.restoreUntil(0)).holds("ana", "a/1")
	if plan, _, _ := backup.NewPlan(c.target, 0); plan.GapFrom != times[0] {
		t.Errorf("the plan shows a gap from %s, want %s", plan.GapFrom, times[0])
	}
}

func TestARestoredImportHasItsEvidence(t *testing.T) {
	c := newImporter(t).withTarget().continuously()
	before, after := c.foreign("a/before", 1), c.foreign("a/after", 2)
	c.ok("ana", before, after)
	c.ok("ana", put("a/before", "0", ttl(time.Second)))
	c.sendParcel()
	n := must(c.restoreUntil(0))
	n.ok("ana", put("a/after", "0", ttl(time.Second)))
	n.wait(time.Minute)
	for _, line := range []wire.Op{before, after} {
		n.send(n.request("ana", line))
	}
	n.imports(n.foreign("a/new", 3), wire.LineSaved)
	n.holds("ana", "a/new")
}

func TestARestoreOfIncrementsResumesAndCountsEachRecordOnce(t *testing.T) {
	k := newKept(t)
	const owners, each = 12, 400
	for i := range owners {
		k.fill(fmt.Sprint("owner", i), "a", each, forever)
	}
	c := k.continuously()
	for i := range 2 * owners {
		k.fill(fmt.Sprint("owner", i), "a", 5, forever)
		k.fill(fmt.Sprint("owner", i), "b", 5, forever)
	}
	k.ok("owner20", wire.Op{Kind: wire.EraseOwner})
	c.sendParcel()
	left, right, _ := wire.Everywhere.Cut(1 << 31)
	var total wire.Tally
	for _, places := range []wire.Range{left, right} {
		total.Add(must(k.restore(0, places, 2)).state.Report().Backup.Tally)
	}
	if want := (wire.Tally{Restored: owners*(each+5) + (owners-1)*10, Erased: 10}); total != want {
		t.Errorf("counted %+v, want %+v", total, want)
	}
}
