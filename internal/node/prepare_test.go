package node_test

import (
	"fmt"
	"iter"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// A watch is a member's Host, and counts what the loop reads of owners on its disk.
type watch struct {
	*member
	offLoop    bool
	loopReads  int
	largeReads int  // on the loop or off it
	behind     bool // its store of keys
	hung       bool // tasks off the loop do not end
	tasks      []func()
}

func (w *watch) Go(f func()) {
	task := func() {
		w.offLoop = true
		f()
		w.offLoop = false
	}
	if w.hung {
		w.tasks = append(w.tasks, task)
	} else {
		w.member.Go(task)
	}
}

func (w *watch) resume() {
	w.hung, w.queue, w.tasks = false, append(w.queue, w.tasks...), nil
}

func (w *watch) note(key []byte) {
	if _, owned := layout.PlaceOf(key); owned && key[0] != layout.RequestSpace && !w.offLoop {
		w.loopReads++
	}
}

type watchedDisk struct {
	kv.Store
	watch *watch
}

type watchedBatch struct {
	kv.Batch
	watch *watch
}

func (d watchedDisk) Behind() bool { return d.watch.behind }

func (d watchedDisk) Batch() kv.Batch { return watchedBatch{d.Store.Batch(), d.watch} }

func (b watchedBatch) Get(key []byte) []byte {
	b.watch.note(key)
	value := b.Batch.Get(key)
	if len(value) > 100<<10 {
		b.watch.largeReads++
	}
	return value
}

func (b watchedBatch) Scan(span kv.Span) iter.Seq2[[]byte, []byte] {
	b.watch.note(span.Start)
	return b.Batch.Scan(span)
}

// restartWatched empties the caches of a cluster's only node.
func restartWatched(c *cluster, cacheBytes int64) *watch {
	w := &watch{member: c.members[0]}
	w.kill()
	cfg := node.Config{ID: w.id, Founders: c.founders, Shards: 1, LeasePeriod: time.Second, StoreVersion: w.binary, CacheBytes: cacheBytes}
	n, err := node.Open(cfg, w, watchedDisk{w.disk, w}, w)
	w.node = n
	w.stop(err)
	c.until("the node leads", func() bool { return c.leader() != nil })
	c.wait(2 * time.Second) // for its first sweep
	return w
}

// begin sends a request, and counts its answer.
func (w *watch) begin(op wire.Op, answers *int) {
	w.node.Handle(w.request(op), func([]byte) { *answers++ })
}

func eraseKey(key string) wire.Op { return wire.Op{Kind: wire.EraseKey, Key: key} }

func largePut(key string, ttl time.Duration) wire.Op {
	op := put(key, ttl)
	op.Value = []byte(`"` + strings.Repeat("x", 100<<10) + `"`)
	return op
}

func TestNoEntryReadsAnOwnerFromDiskOnTheLoop(t *testing.T) {
	c := newCluster(t, 1)
	c.do(put("erased", time.Hour))
	c.do(largePut("touched", time.Hour))
	c.owner = "bob"
	c.do(largePut("swept", 20*time.Second))
	c.owner = "ada"

	w := restartWatched(c, 0)
	c.do(eraseKey("erased"))
	c.do(wire.Op{Kind: wire.Touch, Key: "touched", Lifetime: put("", time.Hour).Lifetime})
	c.wait(30 * time.Second)
	c.expect("erased", 0)
	c.expect("touched", 1)
	snapshot := w.disk.Snapshot()
	for key, value := range snapshot.Scan(layout.Owner(c.hasher.Owner("bob"))) {
		if len(value) > 100<<10 {
			t.Errorf("no sweep has deleted %x", key)
		}
	}
	if w.stop(snapshot.Close()); w.loopReads > 0 {
		t.Errorf("the loop read the disk %d times", w.loopReads)
	}
}

func TestColdWritesOfOneShardReadAtOnce(t *testing.T) {
	c := newCluster(t, 1)
	w := restartWatched(c, 0)
	answers := 0
	w.hung = true
	for i := range 8 {
		c.owner = fmt.Sprint("owner", i)
		w.begin(eraseKey("key"), &answers)
	}
	if c.wait(200 * time.Millisecond); len(w.tasks) < 8 || answers != 0 {
		t.Fatalf("%d reads have begun, and %d writes are answered", len(w.tasks), answers)
	}
	w.resume()
	c.until("the writes are answered", func() bool { return answers == 8 })
}

func TestTheLoopOvertakesAReadThatHangs(t *testing.T) {
	c := newCluster(t, 1)
	c.do(put("key", time.Hour))
	w := restartWatched(c, 0)
	w.hung = true
	answers := 0
	w.begin(eraseKey("key"), &answers)
	c.until("the erase is answered", func() bool { return answers == 1 })
	w.resume()
	if result := c.do(put("key", time.Hour)); result.Epoch != 1 {
		t.Errorf("after one erase the epoch is %d", result.Epoch)
	}
	c.expect("key", 1)
}

func TestWritesWaitOffTheLoopForWriteBack(t *testing.T) {
	c := newCluster(t, 1)
	w := restartWatched(c, 96<<10)
	c.do(put("first", time.Hour))
	c.do(put("second", time.Hour)) // which finds that the owner has nothing on disk
	w.hung = true
	answers := 0
	for i := range 100 {
		op := put(fmt.Sprint("key", i), time.Hour)
		op.Value = []byte(`"` + strings.Repeat("x", 900) + `"`)
		w.begin(op, &answers)
	}
	if c.wait(200 * time.Millisecond); answers == 0 || answers == 100 {
		t.Fatalf("%d writes are answered while write-back hangs", answers)
	}
	w.resume()
	c.until("the writes are answered", func() bool { return answers == 100 })
	c.expect("key99", 1)
}

func TestAnEraseOfACachedOwnerWithoutDerivedRowsStaysOnTheLoop(t *testing.T) {
	c := newCluster(t, 1)
	w := restartWatched(c, 0)
	c.do(put("first", time.Hour))
	c.do(put("second", time.Hour))
	w.hung = true
	answers := 0
	w.begin(eraseKey("first"), &answers)
	if c.wait(200 * time.Millisecond); answers != 1 || w.loopReads > 0 {
		t.Errorf("%d erases are answered, after %d reads of the disk", answers, w.loopReads)
	}
}

func TestWritesWaitWhileTheStoreOfKeysIsBehind(t *testing.T) {
	c := newCluster(t, 1)
	w := restartWatched(c, 0)
	answers := 0
	w.behind = true
	w.begin(put("key", time.Hour), &answers)
	if c.wait(200 * time.Millisecond); answers != 0 {
		t.Fatal("the write did not wait")
	}
	w.behind = false
	if c.wait(2 * node.TickEvery); answers != 1 {
		t.Error("the write still waits")
	}
}
