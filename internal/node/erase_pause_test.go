package node_test

import (
	"testing"
	"time"
)

func TestReadsThatDoNotLapseDelayNoErase(t *testing.T) {
	erasesBeside := func(reader func(*cluster)) int {
		c, target := newClusterWithTarget(t)
		saving("kept")(c)
		c.bucket = lateTarget{target, c.members[0], 500 * time.Millisecond}
		stop := c.members[0].eraseOnAndOn()
		for end := c.now + 10*time.Second; c.now < end; c.wait(50 * time.Millisecond) {
			reader(c)
		}
		return stop()
	}
	alone := erasesBeside(func(*cluster) {})
	if beside := erasesBeside(func(c *cluster) { c.shownEpoch(get("kept")) }); beside < alone {
		t.Errorf("%d erases are confirmed beside a reader, and %d without", beside, alone)
	}
}
