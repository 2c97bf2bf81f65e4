package node_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/control/access"
	"github.com/lanternway/lethe/internal/wire"
)

func TestReadsLeaveTheirConnectionWhileTheDiskIsSlow(t *testing.T) {
	c := newCluster(t, 1)
	leader := c.awaitLead()
	c.do(put("kept", time.Hour))
	// Each reads an owner that is not cached, and reports whether it was answered at once.
	read := func(owners int) (atOnce bool) {
		for range owners {
			c.owner = fmt.Sprint("owner", c.requests)
			answered := false
			leader.node.Handle(leader.request(get("kept")), func([]byte) { answered = true })
			atOnce = answered
			c.until("the read is answered", func() bool { return answered })
		}
		return atOnce
	}
	if !read(20) {
		t.Error("a read of a quick disk took a lane")
	}
	if c.drag = 200 * time.Microsecond; read(20) {
		t.Error("a read of a slow disk held up its connection")
	}
	c.owner = "ada"
	c.expect("kept", 1)
	if c.drag = 0; !read(20) {
		t.Error("reads still take a lane after the disk has recovered")
	}
}

// A pausedExchange does other things while its read is about to go to the disk. That
// read next looks at the clock when it has its snapshot, and holds no lock.
type pausedExchange struct {
	wire.ReplyFunc
	cluster   *cluster
	meanwhile func()
}

func (e pausedExchange) StepAside() bool {
	e.cluster.pause = e.meanwhile
	return true
}

func TestAReadWaitsForItsOwnersLoadAndSeesLaterWrites(t *testing.T) {
	c := newCluster(t, 1)
	leader, owner := c.awaitLead(), c.owner
	c.do(put("early", time.Hour))
	var waiter *wire.Response
	meanwhile := func() {
		c.do(put("late", time.Hour))
		c.drag = 200 * time.Microsecond
		for i := range 20 { // which sends later misses to the lanes
			c.owner = fmt.Sprint("other", i)
			leader.try(get("any"))
		}
		c.owner = owner
		leader.node.Handle(leader.request(get("late")), func(reply []byte) {
			waiter = new(wire.Response)
			if err := codec.Decode(bytes.Clone(reply), waiter); err != nil {
				t.Error(err)
			}
		})
		if c.until("the lanes are idle", func() bool { return true }); waiter != nil {
			t.Error("a read went to the disk beside the load of its owner")
		}
	}
	leader.node.HandleAs(access.Plain, leader.request(get("early"), get("none")), pausedExchange{func([]byte) {}, c, meanwhile})
	c.until("the read that waited is answered", func() bool { return waiter != nil })
	if waiter.Err != nil || waiter.Results[0].Records.Len() != 1 {
		t.Fatalf("the read that waited got %+v", waiter)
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

func TestLargeRepliesStayOnTheirConnection(t *testing.T) {
	c := newCluster(t, 1)
	leader := c.awaitLead()
	large := put("large", time.Hour)
	large.Value = []byte(`"` + strings.Repeat("x", 1e6) + `"`)
	c.do(large)
	c.drag = 200 * time.Microsecond
	for i := range 40 {
		size := 0
		if leader.node.Handle(leader.request(get("large")), func(reply []byte) { size = len(reply) }); size < 1e6 {
			t.Fatalf("read %d had %d bytes when its handler returned", i, size)
		}
	}
}
