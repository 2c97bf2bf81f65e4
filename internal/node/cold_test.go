package node_test

import (
	"fmt"
	"testing"
	"time"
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
