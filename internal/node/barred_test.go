package node_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/node"
)

// Its peers follow no news of a lost node, so their mail still begins as its last process left it.
func TestALostNodeOnAnEmptyDiskIsTurnedAway(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.wait(5 * time.Second)
	lost := c.members[2]
	lost.kill()
	c.wait(5 * time.Second)
	if err := c.declare(lost.id, everyNode); err != nil {
		t.Fatal(err)
	}
	c.wait(5 * time.Second)
	lost.disk, lost.mayStop = memkv.New(), true
	lost.start()
	c.until("it is turned away", func() bool { return errors.Is(lost.stopped, node.ErrDeclaredLost) })
}

func TestTheStatusBlamesNoNetworkForAnUnfinishedDeclaration(t *testing.T) {
	for subject := range 3 {
		for _, step := range []int{1, 2} {
			c := newCluster(t, 3)
			m := c.members[subject]
			m.kill()
			c.wait(5 * time.Second)
			if err := c.members[(subject+step)%3].forceLoss(m.id); err != nil {
				t.Fatal(err)
			}
			m.start()
			c.wait(15 * time.Second)
			if said := fmt.Sprint(c.status().Release); strings.Contains(said, "network") || !strings.Contains(said, fmt.Sprintf("`declare-lost` of node %d", m.id)) {
				t.Errorf("one node has barred node %d, and the status says %s", m.id, said)
			}
		}
	}
}
