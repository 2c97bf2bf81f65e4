package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/store/barrier"
	"github.com/lanternway/lethe/internal/store/shard/shardtest"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

func holding(value string, op wire.Op) wire.Op {
	op.Value = wire.JSON(value)
	return op
}

// restoredRecords returns each live row of a restore as key=value.
func (c *cluster) restoredRecords(target backup.Bucket, until memory.Time) (records []string) {
	c.Helper()
	plan, _, err := backup.NewPlanUntil(target, 0, until)
	if err != nil {
		c.Fatal(err)
	}
	plan.Time = max(plan.Time, c.present())
	names, _ := barrier.NewNames(plan.Renames)
	rules := &barrier.Rules{Range: wire.Everywhere, Hasher: plan.Places, Names: names, Strict: true}
	batch := shardtest.New(c.TB).Store.Batch()
	v := barrier.Edit(batch, rules, plan.Time)
	for loader, done := backup.NewLoader(plan, wire.Everywhere, backup.Checkpoint{}), false; !done; {
		load, err := loader.Step(target)
		if err = errors.Join(err, backup.Store(batch, v, load.Items)); err != nil {
			c.Fatal(err)
		}
		done = load.Next.Done
	}
	for row := range v.Owner(plan.Places.Owner(c.owner)).All(barrier.Newest) {
		if live, fate := v.Owner(plan.Places.Owner(c.owner)).Judge(row); fate == barrier.Alive {
			records = append(records, fmt.Sprintf("%s=%s", live.Name().Key, live.Value()))
		}
	}
	if err := batch.Commit(); err != nil {
		c.Fatal(err)
	}
	return records
}

// listedRecords is restoredRecords for the cluster itself.
func (c *cluster) listedRecords() (records []string) {
	listed := c.do(wire.Op{Kind: wire.List, Limit: 10})
	_ = listed.Records.Each(func(r memory.Record) { records = append(records, fmt.Sprintf("%s=%s", r.Key, r.Value)) })
	return records
}

// Each history begins with the records old, over and gone, and ends in what must be left a minute later, newest first.
var escortedHistories = map[string]struct {
	writes func(*cluster)
	want   string
}{
	"a move onto another record": {func(c *cluster) {
		c.doBatch(holding("moved", put("over", time.Hour)), eraseKey("old"), eraseKey("gone"))
	}, `[over="moved"]`},
	"two moves in a row": {func(c *cluster) {
		c.doBatch(holding("first", put("over", time.Hour)), eraseKey("gone"))
		c.doBatch(holding("moved", put("between", time.Hour)), eraseKey("old"))
		c.doBatch(holding("moved", put("over", time.Hour)), eraseKey("between"))
	}, `[over="moved"]`},
	"a later shortening": {func(c *cluster) {
		c.doBatch(holding("moved", put("new", time.Hour)), eraseKey("old"), eraseKey("gone"), eraseKey("over"))
		c.do(touchFor("new", 30*time.Second))
	}, `[]`},
	"an earlier shortening": {func(c *cluster) {
		c.do(touchFor("over", time.Second))
		c.wait(2 * time.Second)
		c.doBatch(holding("moved", put("over", time.Hour)), eraseKey("old"), eraseKey("gone"))
	}, `[over="moved"]`},
	"a later erase of its source": {func(c *cluster) {
		summary := put("summary", time.Hour)
		summary.Sources = []memory.Source{{Key: "over"}}
		c.doBatch(summary, eraseKey("old"), eraseKey("gone"))
		c.do(eraseKey("over"))
	}, `[]`},
	"an owner who begins anew": {func(c *cluster) {
		c.doBatch(put("new", time.Hour), eraseKey("old"))
		c.do(wire.Op{Kind: wire.EraseOwner})
		c.doBatch(holding("anew", put("over", time.Hour)), eraseKey("none"))
	}, `[over="anew"]`},
}

func TestARestoreWithoutIncrementsHasWhatGoesWithAnErase(t *testing.T) {
	for name, history := range escortedHistories {
		for _, lag := range []int64{2, wire.NoIncrements} {
			c := newCluster(t, 1)
			saving("old", "over", "gone")(c)
			target := &parcelTarget{failingTarget: c.setTarget(), refuses: true}
			c.bucket = target
			c.until("the first backup is complete", func() bool { return c.backups()[0].Complete })
			c.setLag(lag)
			history.writes(c)
			c.wait(time.Minute)
			if got := fmt.Sprint(c.restoredRecords(target.Bucket, 0)); got != history.want {
				t.Errorf("after %s, with a lag of %d, a restore has %s, want %s", name, lag, got, history.want)
			}
		}
	}
}

func TestARepairHasWhatGoesWithAnErase(t *testing.T) {
	for name, history := range escortedHistories {
		w := newWreck(t, saving("old", "over", "gone"))
		w.loseAfter(func() { history.writes(w.cluster) })
		w.repair()
		w.awaitThreeReplicas()
		w.wait(time.Minute)
		has := w.listedRecords()
		if restored := w.restoredRecords(w.objects, 0); fmt.Sprint(has) != history.want || fmt.Sprint(restored) != history.want {
			t.Errorf("after %s the shard has %s, and a restore %s; want %s", name, has, restored, history.want)
		}
	}
}

func TestARepairKeepsACompactionOfManyMegabytes(t *testing.T) {
	w := newWreck(t, func(c *cluster) {
		for i := range 1500 { // more than one batch
			c.do(in("notes", put(fmt.Sprint(i), time.Hour)))
		}
	})
	ops := []wire.Op{in("notes", wire.Op{Kind: wire.EraseNamespace})}
	w.loseAfter(func() {
		for i := range 2 {
			w.do(holding(strings.Repeat("x", 900<<10), put(fmt.Sprint("summary", i), time.Hour)))
		}
		w.doBatch(ops...)
		ops = []wire.Op{eraseKey("none")}
		for i := range 7 {
			ops = append(ops, holding(strings.Repeat("x", 900<<10), put(fmt.Sprint("part", i), time.Hour)))
		}
		w.doBatch(ops...)
	})
	w.repair()
	for _, key := range []string{"summary0", "summary1", "part0", "part6"} {
		w.expect(key, 1)
	}
}

func TestARestoreUntilATimeTakesNoLaterEscort(t *testing.T) {
	c, target := newClusterWithOldMemory(t)
	until := c.present()
	c.wait(time.Second)
	c.doBatch(put("new", time.Hour), eraseKey("none"))
	if got := c.restoredRecords(target.Bucket, until); len(got) != 1 {
		t.Errorf("it has %s", got)
	}
}

func TestAnEscortIsNoiseWithoutItsBackup(t *testing.T) {
	c, target := newClusterWithOldMemory(t)
	target.refuses = true
	c.doBatch(holding("green tea", put("new", time.Hour)), eraseKey("old"))
	for name, object := range target.Bucket {
		_, packed, _ := bytes.Cut(object, []byte("\n"))
		if !strings.Contains(name, "/notes/") {
			continue
		}
		if body, err := s2.Decode(nil, packed[32:]); err != nil || bytes.Contains(body, []byte(`"items"`)) || bytes.Contains(body, []byte("green tea")) {
			t.Errorf("%s has %s: %v", name, body, err)
		}
	}
	keyless := without(target.Bucket, func(name string) bool { return backup.HoldsRows(name) && strings.Contains(name, "/escort-key-") })
	if with, got := c.restoredRecords(target.Bucket, 0), c.restoredRecords(keyless, 0); len(with) != 1 || len(got) != 0 {
		t.Errorf("a restore has %s, and without the key %s", with, got)
	}
}

func TestATargetWithoutIncrementsKeepsRoomThatEscortsCannotFill(t *testing.T) {
	c := newCluster(t, 1)
	target := &parcelTarget{failingTarget: c.setTarget()}
	c.setLag(wire.NoIncrements)
	maps.DeleteFunc(target.Bucket, func(name string, _ []byte) bool { return strings.HasPrefix(name, "reserve/") })
	c.until("the target has a reserve", func() bool { return target.count("reserve/") > 4 })
}

// A keylessTarget cannot read one object, as with a bad sector.
type keylessTarget struct{ *parcelTarget }

func (k keylessTarget) Get(names ...string) ([][]byte, error) {
	if strings.Contains(fmt.Sprint(names), "/escort-key-") {
		return nil, errors.New("input/output error")
	}
	return k.parcelTarget.Get(names...)
}

func TestErasesGoOnThoughTheKeyOfEscortsCannotBeRead(t *testing.T) {
	c, target := newClusterWithOldMemory(t)
	c.bucket = keylessTarget{target}
	if c.doBatch(put("new", time.Hour), eraseKey("old")); c.tallyOf(target).Erased != 1 {
		t.Error("a restore lacks the erase")
	}
}

// At a contestedTarget other shards make the key too, and each one's swap breaks off those before it, as in a folder.
type contestedTarget struct {
	*parcelTarget
	rivals *int
}

func (c contestedTarget) Swap(name string, old, data []byte) error {
	if strings.Contains(name, "/escort-key-") && *c.rivals > 0 {
		*c.rivals--
		return backup.ErrChanged
	}
	return c.parcelTarget.Swap(name, old, data)
}

func TestNoEscortStaysBehindWhileShardsRaceToMakeTheKey(t *testing.T) {
	for _, rivals := range []int{2, 20} {
		c, target := newClusterWithOldMemory(t)
		target.refuses, c.bucket = true, contestedTarget{target, new(rivals)}
		c.doBatch(holding("moved", put("new", time.Hour)), eraseKey("old"))
		if got := fmt.Sprint(c.restoredRecords(target.Bucket, 0)); got != `[new="moved"]` {
			t.Errorf("beside %d rivals a restore has %s", rivals, got)
		}
	}
}

// moveBesideADamagedKey moves old to new without increments, and returns what a restore has once after has run.
func moveBesideADamagedKey(t *testing.T, after func(*cluster)) string {
	c, target := newClusterWithOldMemory(t)
	target.refuses = true
	c.doBatch(holding("moved", put("new", time.Hour)), eraseKey("old"))
	for name := range target.Bucket {
		if strings.Contains(name, "/escort-key-") {
			target.Bucket[name] = []byte("junk")
		}
	}
	after(c)
	return fmt.Sprint(c.restoredRecords(target.Bucket, 0))
}

func TestADamagedKeyOfEscortsIsReplaced(t *testing.T) {
	moveOn := func(c *cluster) { c.doBatch(holding("moved", put("newer", time.Hour)), eraseKey("new")) }
	if got := moveBesideADamagedKey(t, moveOn); got != `[newer="moved"]` {
		t.Errorf("a restore has %s", got)
	}
}

func TestARestoreHasAMoveThoughTheKeyOfItsEscortIsDamaged(t *testing.T) {
	if openbug.Reproduces(t, "a restore has []") {
		return
	}
	if got := moveBesideADamagedKey(t, func(*cluster) {}); got != `[new="moved"]` {
		t.Errorf("a restore has %s", got)
	}
}

func TestARestoreTakesNoEscortThatARepairHasLost(t *testing.T) {
	w := newWreck(t, saving("old"))
	w.setLag(wire.NoIncrements)
	key := map[string][]byte{}
	w.loseAfter(func() { w.doBatch(put("new", time.Hour), eraseKey("old")) })
	for name, object := range w.objects.Bucket {
		if strings.Contains(name, "/escort-key-") {
			key[name] = object
			delete(w.objects.Bucket, name)
		}
	}
	w.repair()
	w.do(holding("later", put("new", 10*time.Second))) // which replaces no row, and so leaves no note
	maps.Copy(w.objects.Bucket, key)
	w.wait(time.Minute)
	if got := w.restoredRecords(w.objects, 0); len(key) == 0 || len(got) != 0 {
		t.Errorf("a restore has %s", got)
	}
}

func inThread(op wire.Op, labels ...string) wire.Op {
	op.Namespace, op.ExpiresWith = memory.NewNamespace(labels...), new(memory.NewNamespace(labels[:min(2, len(labels))]...))
	return op
}

func savedStep(key string) wire.Op {
	return inThread(holding("step", put(key, time.Hour)), memory.Conversations, "trip", "values")
}

func TestNoEscortLeavesAHoleInAConversation(t *testing.T) {
	w := newWreck(t, func(c *cluster) { c.do(savedStep("1")) })
	w.setLag(wire.NoIncrements)
	w.loseAfter(func() {
		w.do(savedStep("2"))
		w.wait(30 * time.Second)
		w.do(savedStep("3"))
		w.doBatch(holding("moved", put("new", time.Hour)), eraseKey("old"))
	})
	atLoss := maps.Clone(w.objects.Bucket)
	w.repair()
	if has, restored, want := w.listedRecords(), w.restoredRecords(atLoss, 0), `[new="moved" 1="step"]`; fmt.Sprint(has) != want || fmt.Sprint(restored) != want {
		t.Errorf("the shard has %s, and a restore %s; want %s", has, restored, want)
	}
}

func TestARepairKeepsNoToolsOutputWithoutItsCall(t *testing.T) {
	if openbug.Reproduces(t, `the shard has [3="output" 1="question"]`) {
		return
	}
	said := func(key, what string) wire.Op {
		op := holding(what, put(key, time.Hour))
		op.Namespace = memory.NewNamespace("threads", "messages", "chat")
		op.ExpiresWith = new(op.Namespace)
		return op
	}
	w := newWreck(t, func(c *cluster) { c.do(said("1", "question")) })
	w.loseAfter(func() {
		w.do(said("2", "call"))
		w.wait(30 * time.Second)
		w.do(said("3", "output"))
		w.do(eraseKey("none"))
	})
	w.repair()
	if has := fmt.Sprint(w.listedRecords()); strings.Contains(has, "output") && !strings.Contains(has, "call") {
		t.Errorf("the shard has %s", has)
	}
}

func TestARepairsEscortExtendsNoRecordThatHasLeftItsThread(t *testing.T) {
	said := func(key string, ttl time.Duration) wire.Op { return inThread(holding("said", put(key, ttl)), "chat") }
	w := newWreck(t, func(c *cluster) { c.doBatch(said("leaves", time.Minute), said("stays", time.Minute)) })
	w.loseAfter(func() {
		w.doBatch(said("summary", time.Hour), eraseKey("none"))
		w.do(in("chat", put("leaves", 2*time.Minute)))
	})
	w.repair()
	for range 3 {
		w.wait(50 * time.Second)
	}
	if has := w.listedRecords(); fmt.Sprint(has) != `[summary="said" stays="said"]` {
		t.Errorf("the shard has %s", has)
	}
}

func TestAnEraseWaitsForTheIncrementsOfWhatNoEscortTakes(t *testing.T) {
	for name, write := range map[string]func(*cluster) wire.Op{
		"a conversation": func(*cluster) wire.Op { return savedStep("new") },
		"an imported line": func(c *cluster) wire.Op {
			line, written := put("new", time.Hour), c.present().Add(-10*time.Second)
			line.Line = &wire.Line{Record: memory.Hash{1}, File: memory.Hash{1}, Revision: 1, CreatedAt: written, UpdatedAt: written, ExportedAt: written}
			return line
		},
	} {
		c, target := newClusterWithOldMemory(t)
		c.do(write(c))
		if c.do(eraseKey("old")); c.tallyOf(target).Restored != 1 {
			t.Errorf("a restore has lost a move to %s", name)
		}
	}
}
