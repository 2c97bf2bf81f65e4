package node_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/backup/membucket"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// A filmedTarget keeps a copy of itself after each write, as a loss of the cluster at that moment would leave it.
type filmedTarget struct {
	*parcelTarget
	frames []membucket.Bucket
}

func (f *filmedTarget) film() { f.frames = append(f.frames, maps.Clone(f.Bucket)) }

func (f *filmedTarget) Put(name string, data []byte) error {
	defer f.film()
	return f.parcelTarget.Put(name, data)
}

func (f *filmedTarget) Swap(name string, old, data []byte) error {
	defer f.film()
	return f.parcelTarget.Swap(name, old, data)
}

// newClusterWithOldMemory has one memory at the target, and sends no other for a minute.
func newClusterWithOldMemory(t *testing.T) (*cluster, *parcelTarget) {
	return withOldMemory(newClusterWithIncrements(t, 1))
}

// atEachFloor also runs a test where erases have no escorts, and so send their notes ahead of increments.
func atEachFloor(t *testing.T, name string, test func(*testing.T, *cluster, *parcelTarget)) {
	for _, floor := range []memory.Version{memory.EscortedErases - 1, memory.EscortedErases} {
		t.Run(fmt.Sprint(name, " at floor ", floor), func(t *testing.T) {
			c, target := withOldMemory(withIncrements(newClusterAt(t, floor, floor, floor)))
			test(t, c, target)
		})
	}
}

func withOldMemory(c *cluster, target *parcelTarget) (*cluster, *parcelTarget) {
	c.setLag(60)
	c.do(put("old", time.Hour))
	c.wait(3 * time.Second)
	c.restores(target, 1)
	return c, target
}

func (c *cluster) doBatch(ops ...wire.Op) {
	c.Helper()
	var resp wire.Response
	if err := codec.Decode(c.leader().exchange(c.request(ops...)), &resp); err != nil || resp.Err != nil {
		c.Fatal(err, resp.Err)
	}
}

func (c *cluster) tallyOf(target *parcelTarget) wire.Tally {
	c.Helper()
	plan, _, err := backup.NewPlan(target.Bucket, 0)
	if err != nil {
		c.Fatal(err)
	}
	tally, err := backup.Verify(target.Bucket, plan, c.present(), func(wire.Tally) {})
	if err != nil {
		c.Fatal(err)
	}
	return tally
}

func TestARestoreHasAMovedMemoryWheneverTheClusterIsLost(t *testing.T) {
	moves := map[string]func(*cluster){
		"put, erase":   func(c *cluster) { c.doBatch(put("new", time.Hour), eraseKey("old")) },
		"erase, put":   func(c *cluster) { c.doBatch(eraseKey("old"), put("new", time.Hour)) },
		"in two calls": func(c *cluster) { c.do(put("new", time.Hour)); c.do(eraseKey("old")) },
		"logged slowly, past a watermark": func(c *cluster) {
			for _, m := range c.members {
				m.syncDelay = 5 * time.Second
			}
			c.leader().exchange(c.request(put("new", time.Hour), eraseKey("old"))) // its answer may come too late
			c.wait(time.Second)
		},
	}
	for name, move := range moves {
		atEachFloor(t, name, func(t *testing.T, c *cluster, target *parcelTarget) {
			filmed := &filmedTarget{parcelTarget: target}
			c.bucket = filmed
			move(c)
			for i, frame := range filmed.frames {
				if has, _ := c.restoreOf(frame); has == 0 {
					t.Errorf("after write %d of %d, a restore has no memory", i+1, len(filmed.frames))
				}
			}
			if tally := c.tallyOf(target); tally.Restored != 1 || tally.Erased != 1 {
				t.Errorf("once the erase is confirmed, a restore has %+v", tally)
			}
		})
	}
}

func TestARestoreKeepsAConfirmedEraseWhoseMarkIsLost(t *testing.T) {
	move := []wire.Op{put("new", time.Hour), eraseKey("old")}
	for name, erase := range map[string]func(*cluster, *parcelTarget){
		"alone":              func(c *cluster, _ *parcelTarget) { c.do(eraseKey("old")) },
		"in a move":          func(c *cluster, _ *parcelTarget) { c.doBatch(move...) },
		"while parcels fail": func(c *cluster, target *parcelTarget) { target.refuses = true; c.doBatch(move...) },
	} {
		atEachFloor(t, name, func(t *testing.T, c *cluster, target *parcelTarget) {
			before := maps.Clone(target.Bucket)
			erase(c, target)
			isMark := func(name string, _ []byte) bool { return strings.Contains(name, "/end/") }
			maps.DeleteFunc(target.Bucket, isMark)
			for name, object := range before {
				if isMark(name, object) {
					target.Bucket[name] = object
				}
			}
			if tally := c.tallyOf(target); tally.Erased != 1 {
				t.Errorf("a restore has %+v", tally)
			}
		})
	}
}

// An early run is what 623c70bf writes for every shipment.
func TestARestoreKeepsAnEraseOfAnOlderLeaderWhoseMarkIsLost(t *testing.T) {
	if openbug.Reproduces(t, "a restore has") {
		return
	}
	c, target := withOldMemory(withIncrements(newClusterAt(t, memory.EscortedErases-1)))
	before := maps.Clone(target.Bucket)
	target.refuses = true
	c.doBatch(put("new", time.Hour), eraseKey("old"))
	for name, object := range target.Bucket {
		if strings.HasSuffix(name, "-early") {
			before[name] = object
		}
	}
	if target.Bucket = before; c.tallyOf(target).Erased != 1 {
		t.Error("a restore has the erased memory")
	}
}

func TestOnlyAnEraseThatSparesUnsentWritesCostsAParcel(t *testing.T) {
	c, target := newClusterWithOldMemory(t)
	writes, owner := target.writes, c.owner
	c.owner = "another"
	c.do(put("unsent", time.Hour))
	c.do(wire.Op{Kind: wire.EraseOwner})
	c.owner = owner
	c.do(eraseKey("old"))
	if target.writes != writes {
		t.Errorf("the erases took %d writes of increments", target.writes-writes)
	}
}

func TestErasesGoOnWhileIncrementsFail(t *testing.T) {
	c, target := newClusterWithOldMemory(t)
	target.refuses = true
	began := c.now
	for range 3 {
		c.doBatch(put("new", time.Hour), eraseKey("old"))
	}
	if tally := c.tallyOf(target); c.now-began > time.Second || tally.Erased != 1 {
		t.Errorf("after %v a restore has %+v", c.now-began, tally)
	}
	target.refuses = false
	c.wait(2 * time.Second)
	c.restores(target, 1)
}

func TestNoEraseWaitsForParcelsThatAreKnownToBeSlow(t *testing.T) {
	c, target := newClusterWithOldMemory(t)
	c.setLag(1)
	target.beforeGet = func(name string) {
		if strings.HasSuffix(name, "/deleted") {
			c.now += 1200 * time.Millisecond
		}
	}
	c.do(put("slow", time.Hour))
	c.wait(3 * time.Second)
	c.setLag(60)
	writes := target.writes
	if c.doBatch(put("new", time.Hour), eraseKey("old")); target.writes != writes {
		t.Error("the erase has waited for a parcel")
	}
}

func TestAnEraseWhoseMarkWasLostHoldsOnceAWatermarkHasPassedIt(t *testing.T) {
	c, target := newClusterWithOldMemory(t)
	before := maps.Clone(target.Bucket)
	c.do(eraseKey("old"))
	c.wait(5 * time.Second)
	isMark := func(name string) bool { return strings.Contains(name, "/end/") }
	damaged := without(target.Bucket, isMark)
	maps.Copy(damaged, without(before, func(name string) bool { return !isMark(name) }))
	if has, _ := c.restoreOf(damaged); has != 0 {
		t.Errorf("a restore has %d memories", has)
	}
}

func TestARestoreHasAMovedMemoryThoughIncrementsFail(t *testing.T) {
	c, target := newClusterWithOldMemory(t)
	target.refuses = true
	c.leader().exchange(c.request(put("new", time.Hour), eraseKey("old"))) // it may pass or be refused
	if c.tallyOf(target).Restored == 0 {
		t.Error("a restore has no memory")
	}
}

func TestARepairKeepsAMovedMemory(t *testing.T) {
	w := newWreck(t, saving("old"))
	w.loseAfter(func() { w.do(put("new", time.Hour)); w.do(eraseKey("old")) })
	w.repair()
	w.expect("old", 0)
	w.expect("new", 1)
}

// A nearlyFullTarget has room only for small objects.
type nearlyFullTarget struct{ *parcelTarget }

func (f nearlyFullTarget) Put(name string, data []byte) error {
	if len(data) > 16<<10 {
		return errors.New("the target is full")
	}
	return f.parcelTarget.Put(name, data)
}

func (c *cluster) moveLargeMemoryToFullTarget(target *parcelTarget) {
	var text strings.Builder
	for range 2000 {
		text.WriteString(rand.Text())
	}
	target.refuses, c.bucket = true, nearlyFullTarget{target}
	c.doBatch(holding(text.String(), put("new", time.Hour)), eraseKey("old"))
}

func TestErasesGoOnThoughTheirEscortsDoNotFit(t *testing.T) {
	c, target := newClusterWithOldMemory(t)
	if c.moveLargeMemoryToFullTarget(target); c.tallyOf(target).Erased != 1 {
		t.Error("a restore lacks the erase")
	}
}

func TestARestoreHasALargeMovedMemoryThoughTheTargetIsFull(t *testing.T) {
	if openbug.Reproduces(t, "a restore has no memory") {
		return
	}
	c, target := newClusterWithOldMemory(t)
	if c.moveLargeMemoryToFullTarget(target); c.tallyOf(target).Restored == 0 {
		t.Error("a restore has no memory")
	}
}

func TestARepairKeepsAMoveThatTookAMinute(t *testing.T) {
	if openbug.Reproduces(t, `a get of "new" finds 0 records`) {
		return
	}
	w := newWreck(t, saving("old"))
	w.loseAfter(func() { w.do(put("new", time.Hour)); w.wait(time.Minute); w.do(eraseKey("old")) })
	w.repair()
	w.expect("new", 1)
}
