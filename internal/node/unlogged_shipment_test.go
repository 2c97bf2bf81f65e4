package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/backup"
	"github.com/lanternway/lethe/internal/base/memory"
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
	c.mustPass(c.erasesInAHandover(target, c.request(eraseKey("old"))))
	c.showsEpoch(1)
}

func TestTheNextLeaderShowsTheEpochOfAConfirmedEraseThoughMailIsLost(t *testing.T) {
	c, target := newClusterWithIncrements(t, 3)
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool { return letter.Topic == wire.ShippedTopic }
	erase := c.request(eraseKey("old"))
	if code := c.erasesInAHandover(target, erase); code != "" {
		if code != memory.OutcomeUnknown {
			t.Fatalf("the erase gets %s, which no session repeats", code)
		}
		c.bucket, target.down = target, false
		c.wait(2 * time.Second)
		if resp := c.responseTo(erase); resp.Err != nil {
			t.Fatalf("its repeat gets %v", resp.Err)
		}
		target.down = true
	}
	c.showsEpoch(1)
}

// erasesInAHandover has the target go away just after it has taken the evidence.
func (c *cluster) erasesInAHandover(target *parcelTarget, erase []byte) memory.Code {
	saving("kept")(c)
	former := c.leader()
	c.bucket = markingTarget{target, func() {
		target.down = true
		former.Post(func() { former.node.HandOver() })
	}}
	return former.begin(erase)()
}

func (c *cluster) showsEpoch(want uint64) {
	c.Helper()
	if epoch := c.shownEpoch(get("kept")); epoch != want {
		c.Errorf("a get shows epoch %d", epoch)
	}
}
