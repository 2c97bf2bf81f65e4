package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// lineOf is a copy of "k" from a file of store version 3.
func (c *cluster) lineOf(file byte) wire.Op {
	op, source := put("k", time.Hour), memory.Hash{7}
	op.Line = &wire.Line{
		Record: wire.RecordID(source.String(), memory.Name{Owner: c.owner, Key: "k"}), Revision: 1, Trail: memory.Trail{Clusters: []memory.Hash{source}},
		CreatedAt: dawn.Add(-time.Minute), UpdatedAt: dawn.Add(-time.Minute), ExportedAt: dawn,
	}
	if file != 0 {
		op.Line.File = memory.Hash{file}
	}
	return op
}

// turnToParent has requests go to an owner whom split has left in the first shard.
func (c *cluster) turnToParent() {
	at := c.hasher.Owner(c.owner).Point()
	for i := 0; c.hasher.Owner(c.owner).Point() >= at; i++ {
		c.owner, c.target = fmt.Sprint("renamed", i), 1
	}
}

func TestACopyThatWasErasedInOneShardStaysOutOfAnother(t *testing.T) {
	c := newCluster(t, 3)
	c.split()
	c.do(c.lineOf(1))
	c.do(wire.Op{Kind: wire.EraseOwner})
	c.turnToParent()
	if got := c.codeOf(c.owner, c.lineOf(2)); got != memory.Conflict {
		t.Errorf("under its owner's new name the line got %q", got)
	}
	c.do(c.lineOf(1)) // another owner of the first file
}

func TestNoLineIsTakenUntilEveryShardHasItsMark(t *testing.T) {
	c := newCluster(t, 3)
	c.split()
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool { return letter.Group == 1 }
	for range 5 {
		if got := c.codeOf(c.owner, c.lineOf(1)); got != "try again" {
			t.Fatalf("while another shard logs nothing, the line got %q", got)
		}
		c.wait(time.Second)
	}
	c.expect("k", 0)
	c.loses = nil
	c.do(c.lineOf(1))
	c.expect("k", 1)
}

func TestNoLineIsTakenUntilTheTargetHasItsMark(t *testing.T) {
	c, target := newClusterWithTarget(t)
	c.until("there is a backup", func() bool { return len(c.backups()) > 0 && c.backups()[0].Complete })
	target.down = true
	for range 5 {
		if got := c.codeOf(c.owner, c.lineOf(1)); got != "try again" {
			t.Fatalf("while the target is down, the line got %q", got)
		}
		c.wait(time.Second)
	}
	target.down = false
	c.do(c.lineOf(1))
	if plan := c.restorePlan(); !plan.Marked || len(plan.Marks) != 1 || plan.Marks[0].Series != c.lineOf(1).Line.Series() {
		t.Errorf("a restore would have the marks %+v", plan.Marks)
	}
}
