package node_test

import (
	"bytes"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/kv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/wire"
)

// restartOn returns the lone node once it leads again.
func (c *cluster) restartOn(meanwhile *func(), cacheBytes int64) *member {
	m := c.members[0]
	m.kill()
	cfg := node.Config{ID: m.id, Founders: c.founders, Shards: 1, LeasePeriod: time.Second, StoreVersion: m.binary, CacheBytes: cacheBytes}
	n, err := node.Open(cfg, m, stallingDisk{m.disk, meanwhile}, m)
	m.node = n
	m.stop(err)
	return c.awaitLead()
}

func TestReadsLeaveTheirConnectionWhileTheDiskIsSlow(t *testing.T) {
	c := newCluster(t, 1)
	c.awaitLead()
	var atDisk func()
	var diskTakes time.Duration
	leader := c.restartOn(&atDisk, 0)
	c.do(put("kept", time.Hour))
	// Each reads an owner that is not cached, and reports whether it was answered at once.
	read := func(owners int) (atOnce bool) {
		for range owners {
			c.owner = fmt.Sprint("owner", c.requests)
			answered := false
			atDisk = func() { c.now += diskTakes }
			leader.node.Handle(leader.request(get("kept")), func([]byte) { answered = true })
			atOnce = answered
			c.until("the read is answered", func() bool { return answered })
		}
		return atOnce
	}
	if !read(20) {
		t.Error("a read of a quick disk took a lane")
	}
	if diskTakes = time.Millisecond; !read(2) {
		t.Error("the first waits took a lane")
	}
	if read(8) {
		t.Error("a read of a slow disk held up its connection")
	}
	c.owner = "ada"
	c.expect("kept", 1)
	c.wait(50 * time.Millisecond)
	if diskTakes = 0; !read(20) {
		t.Error("reads still take a lane after the disk has recovered")
	}
}

// A crowded exchange is one whose goroutine must not wait.
type crowded struct{ wire.ReplyFunc }

func (crowded) StepAside() bool { return false }

func TestAReadThatMayNotWaitForTheDiskTakesALane(t *testing.T) {
	c := newCluster(t, 1)
	leader := c.awaitLead()
	c.do(put("kept", time.Hour))
	c.owner = "not cached"
	answered := false
	if leader.node.HandleAs(access.Plain, leader.request(get("kept")), crowded{func([]byte) { answered = true }}); answered {
		t.Error("the store was read on a goroutine that others need")
	}
	c.until("the read is answered", func() bool { return answered })
}

func TestTheReadsOfAColdOwnerShareALane(t *testing.T) {
	c := newCluster(t, 1)
	leader := c.awaitLead()
	c.do(put("kept", time.Hour))
	c.owner = "not cached"
	answered, before := 0, len(c.queue)
	for range 9 {
		leader.node.HandleAs(access.Plain, leader.request(get("kept")), crowded{func([]byte) { answered++ }})
	}
	if started := len(c.queue) - before; started != 1 {
		t.Errorf("nine reads started %d goroutines", started)
	}
	c.until("the reads are answered", func() bool { return answered == 9 })
}

// A stallingDisk does other things, once, between a read's snapshot and its first key or, if it needs none, its end.
type stallingDisk struct {
	kv.Store
	meanwhile *func()
}

type stallingSnapshot struct {
	kv.Snapshot
	meanwhile *func()
}

func (d stallingDisk) SnapshotOf(place kv.Place) kv.Snapshot {
	return stallingSnapshot{d.Store.SnapshotOf(place), d.meanwhile}
}

func (s stallingSnapshot) stall() {
	if f := *s.meanwhile; f != nil {
		*s.meanwhile = nil
		f()
	}
}

func (s stallingSnapshot) Get(key []byte) []byte {
	s.stall()
	return s.Snapshot.Get(key)
}

func (s stallingSnapshot) Close() error {
	s.stall()
	return s.Snapshot.Close()
}

func TestAReadThatWaitsForAnotherSeesLaterWrites(t *testing.T) {
	for _, version := range []memory.Version{memory.DerivedVersion, memory.StoreVersion} {
		t.Run(fmt.Sprint("store version ", version), func(t *testing.T) {
			c := newClusterAt(t, version)
			c.do(put("early", time.Hour))
			c.do(put("erased", time.Hour))
			var meanwhile func()
			m := c.restartOn(&meanwhile, 1) // with caches so small that every read misses

			found := map[string]int{}
			read := func(key string) {
				m.node.HandleAs(access.Plain, m.request(get(key)), crowded{func(reply []byte) {
					var resp wire.Response
					if err := codec.Decode(bytes.Clone(reply), &resp); err != nil || resp.Err != nil {
						t.Fatalf("the get of %q failed: %v, %v", key, err, resp.Err)
					}
					found[key] = resp.Results[0].Records.Len()
				}})
			}
			read("early")
			meanwhile = func() {
				c.do(put("late", time.Hour))
				c.do(eraseKey("erased"))
				read("late")
				read("erased")
				if c.until("the lanes are idle", func() bool { return true }); len(found) > 0 {
					t.Errorf("reads did not wait for the first one: %v", found)
				}
			}
			c.until("all are answered", func() bool { return len(found) == 3 })
			if want := map[string]int{"early": 1, "late": 1, "erased": 0}; !maps.Equal(found, want) {
				t.Errorf("the reads found %v, want %v", found, want)
			}
		})
	}
}

func TestLargeRepliesStayOnTheirConnection(t *testing.T) {
	c := newCluster(t, 1)
	c.awaitLead()
	var atDisk func()
	leader := c.restartOn(&atDisk, 0)
	large := put("large", time.Hour)
	large.Value = []byte(`"` + strings.Repeat("x", 1e6) + `"`)
	c.do(large)
	for i := range 40 {
		size := 0
		atDisk = func() { c.now += time.Millisecond }
		if leader.node.Handle(leader.request(get("large")), func(reply []byte) { size = len(reply) }); size < 1e6 {
			t.Fatalf("read %d had %d bytes when its handler returned", i, size)
		}
		if atDisk != nil {
			t.Fatalf("read %d was not slow", i)
		}
	}
}
