package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
