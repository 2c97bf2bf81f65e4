package node_test

import (
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/clock"
	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// eraseAge returns how long ago a read says that the owner was erased.
func (c *cluster) eraseAge() time.Duration {
	c.Helper()
	c.expect("k", 0)
	var resp wire.Response
	if err := codec.Decode(c.leader().exchange(c.request(get("k"))), &resp); err != nil || resp.Err != nil || resp.OwnerErasedAt == 0 {
		c.Fatalf("a get tells of no erase: %v, %v", resp.Err, err)
	}
	return resp.Now.Sub(resp.OwnerErasedAt)
}

// If the age were too high, a run that began before the erase would save. If too low, a later one would be refused.
func TestNoClockOrLeaderMovesAnOwnersErase(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	for name, story := range map[string]struct {
		then  func(*cluster)
		doubt time.Duration
	}{
		"nothing":      {then: func(*cluster) {}},
		"a new leader": {then: func(c *cluster) { c.leader().kill() }},
		"a split":      {then: (*cluster).split},
		"many deletes": {then: func(c *cluster) {
			for range 100 {
				c.do(wire.Op{Kind: wire.EraseKey, Key: "k"})
			}
		}},
		"a restart of all": {(*cluster).upgrade, 2 * clock.MaxSpread},
	} {
		for _, step := range []time.Duration{0, 2 * clock.MaxError, -2 * clock.MaxError} {
			t.Run(name+"/"+step.String(), func(t *testing.T) {
				c := newCluster(t, 3)
				c.setClocks(-step / 2)
				c.wait(5 * time.Second)
				sent := c.now
				c.do(wire.Op{Kind: wire.EraseOwner})
				answered := c.now
				c.setClocks(step / 2)
				story.then(c)
				c.wait(3 * time.Second)
				if age := c.eraseAge(); age > c.now-sent || age < c.now-answered-story.doubt-50*time.Millisecond {
					t.Errorf("a read says %v, but the erase was %v to %v ago", age, c.now-answered, c.now-sent)
				}
			})
		}
	}
}

func TestRestoredErasesLieBeforeWorkThatBeginsAfterTheRestore(t *testing.T) {
	for _, erase := range []wire.Op{eraseKey("k"), {Kind: wire.EraseOwner}} {
		lost := newCluster(t, 1)
		lost.do(put("k", time.Hour))
		target := lost.backUpToDirectory()
		lost.wait(10 * time.Second)
		lost.do(erase)

		c := newCluster(t, 1)
		c.wait(lost.now - c.now)
		began := c.now
		c.restoreFrom(target, 0, dawn.Add(lost.now))
		ended := c.now
		c.setClocks(-2 * clock.MaxError)
		c.wait(100 * time.Millisecond)
		if age := c.eraseAge(); age < c.now-ended || age > c.now-began {
			t.Errorf("a read says %v, but the restore was %v to %v ago", age, c.now-ended, c.now-began)
		}
		sent := c.now
		c.do(wire.Op{Kind: wire.EraseOwner})
		if age := c.eraseAge(); age > c.now-sent {
			t.Errorf("a read says %v, but the later erase was at most %v ago", age, c.now-sent)
		}
	}
}
