package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/wire"
)

// partsAt counts the snapshots of shards that take room at a target.
func partsAt(target directory) (parts int) {
	for name := range target.Bucket {
		if strings.HasSuffix(name, "/index") {
			parts++
		}
	}
	return parts
}

func TestNodesThatStayAtACloneCostAtMostTwoBackups(t *testing.T) {
	for nodes, minorities := range map[int][][]wire.NodeID{
		3: {{1}, {2}},
		5: {{1, 2}, {1, 4}, {2, 3}, {2, 4}, {3, 5}},
	} {
		for _, misled := range minorities {
			t.Run(fmt.Sprint(nodes, misled), func(t *testing.T) {
				c, target, mounts := newClusterWithMounts(t, nodes)
				clone := target.cloned()
				for _, id := range misled {
					mounts[id] = clone
				}
				c.putEachSecond("note", 90)
				c.wait(5 * time.Second)
				if slices.Contains(misled, c.leader().id) {
					t.Errorf("node %d still leads at the clone", c.leader().id)
				}
				if taken := partsAt(target) - 1; taken > 2 {
					t.Errorf("the target has %d more backups after 95 s", taken)
				}
				clear(mounts)
				c.putEachSecond("back", 5)
				c.mendsItself(target, 96)
			})
		}
	}
}

func TestABackupThatWentInPartToACloneFreesItsRoomForTheNext(t *testing.T) {
	c, target, _ := newClusterWithMounts(t, 3)
	c.split()
	c.wait(5 * time.Second)
	before := partsAt(target)
	c.bucket = losesChildsParts{target}
	c.call(wire.Call{Verb: wire.TakeBackup})
	c.putEachSecond("note", 50)
	if begun, parts := len(c.backups())-1, partsAt(target)-before; begun < 3 || parts > 1 {
		t.Errorf("%d backups have failed, and the target keeps %d of their parts", begun, parts)
	}
	c.bucket = target
	c.mendsItself(target, 51)
}

// losesChildsParts is a target as it looks while one shard writes its parts to a clone.
type losesChildsParts struct{ directory }

func (l losesChildsParts) Swap(name string, old, data []byte) error {
	if strings.HasSuffix(name, "/index") && strings.Contains(name, fmt.Sprintf("/%d-", child)) {
		return nil
	}
	return l.directory.Swap(name, old, data)
}

// The pulses of the one would otherwise clear the other, and they would take turns.
func TestTwoNodesAtACloneDoNotHandEachOtherTheLead(t *testing.T) {
	c, target, mounts := newClusterWithMounts(t, 5)
	misled, clone := []wire.NodeID{1, 2}, target.cloned()
	mounts[2] = clone
	c.putEachSecond("alone", 8)
	mounts[1] = clone
	var leaders []wire.NodeID
	for i := range 60 {
		c.putEachSecond(fmt.Sprint(i, "-"), 1)
		if leader := c.controlLeader(); leader != nil {
			leaders = slices.Compact(append(leaders, leader.id))
		}
	}
	if len(leaders) != 2 || slices.Contains(misled, leaders[1]) {
		t.Errorf("nodes %v see the clone, and nodes %v have led the control group", misled, leaders)
	}
}
