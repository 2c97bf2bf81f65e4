package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

func TestANodeWhoseDiskHangsGivesWayAndIsReplaced(t *testing.T) {
	c := newCluster(t, 3)
	hung := c.awaitLead()
	c.do(put("k", time.Hour))
	c.until("node 1 leads the control group", func() bool { return c.controlLeader() == hung })
	spare := c.joinAs(memory.StoreVersion)

	hung.stalls = always
	hung.submit(c.request(eraseKey("k")))
	c.wait(5 * time.Second)
	if _, served := c.members[1].try(put("later", time.Hour)); !served {
		if _, served = c.members[2].try(put("later", time.Hour)); !served {
			t.Fatal("5 s after the leader's disk hung, neither other node serves")
		}
	}
	c.expect("k", 0)
	if release := c.call(wire.Call{Verb: wire.GetStatus}).Status.Release; release.Signal != wire.Wait || !strings.Contains(fmt.Sprint(release), "disk of node 1") {
		t.Errorf("the status says %v", release)
	}

	for range 6 { // past the default of ReplaceAfter
		c.wait(55 * time.Second)
	}
	c.until("node 1 is replaced", func() bool {
		voters := spare.shard().Roster.Voters
		return slices.Contains(voters, spare.id) && !slices.Contains(voters, hung.id)
	})
}

func TestReadsGoOnWhileTwoOfThreeDisksHang(t *testing.T) {
	c := newCluster(t, 3)
	c.wait(5 * time.Second)
	leader := c.awaitLead()
	c.do(put("k", time.Hour))
	leader.stalls, c.members[leader.id%3].stalls = always, always
	leader.submit(c.request(put("other", time.Hour)))
	c.wait(10 * time.Second)
	if result, served := leader.try(get("k")); !served || result.Records.Len() != 1 {
		t.Errorf("the leader serves no read: %v", result)
	}
}
