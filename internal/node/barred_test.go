package node_test

import (
	"errors"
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
