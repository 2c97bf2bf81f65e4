package node_test

import (
	"strings"
	"testing"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

// A markingTarget calls marked after it has taken the mark of a shipment.
type markingTarget struct {
	backup.Bucket
	marked func()
}

func (m markingTarget) Put(name string, data []byte) error {
	if strings.Contains(name, "/end/") {
		defer m.marked()
	}
	return m.Bucket.Put(name, data)
}

func TestTheNextLeaderShowsTheEpochOfAConfirmedErase(t *testing.T) {
	c, target := newClusterWithIncrements(t, 3)
	c.erasesInAHandover(target)
}

func TestTheNextLeaderShowsTheEpochOfAConfirmedEraseThoughMailIsLost(t *testing.T) {
	if openbug.Reproduces(t, "a get shows epoch 0") {
		return
	}
	c, target := newClusterWithIncrements(t, 3)
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool { return letter.Topic == wire.ShippedTopic }
	c.erasesInAHandover(target)
}

// erasesInAHandover has the target go away just after it has taken the evidence.
func (c *cluster) erasesInAHandover(target *parcelTarget) {
	saving("kept")(c)
	former := c.leader()
	c.bucket = markingTarget{target, func() {
		target.down = true
		former.Post(func() { former.node.HandOver() })
	}}
	c.mustPass(former.begin(c.request(eraseKey("old")))())
	if epoch := c.shownEpoch(get("kept")); epoch != 1 {
		c.Errorf("a get shows epoch %d", epoch)
	}
}
