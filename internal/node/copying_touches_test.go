package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// newFloor4Cluster has this binary, but its touches still copy their values.
func newFloor4Cluster(t *testing.T, nodes int, configure func(*node.Config)) *cluster {
	c := newClusterWith(t, configure, slices.Repeat([]memory.Version{memory.MendedVersion}, nodes)...)
	for _, m := range c.members {
		m.restartOn(memory.StoreVersion)
	}
	c.wait(5 * time.Second)
	return c
}

func TestBatchesOfTouchesWaitBeforeTheLogAndOwnersTakeTurns(t *testing.T) {
	longtest.Mark(t)
	c := newFloor4Cluster(t, 3, nil)
	batch := c.touchesOf(putOfSize("", 600<<10))
	flooder := c.owner
	c.owner = "light"
	c.do(put("k", time.Hour))
	leader, light := c.awaitLead(), c.request(touch("k"))
	c.owner, c.syncTakes = flooder, 100*time.Millisecond
	var answers []*wire.Response
	for range 150 {
		answers = append(answers, leader.submit(c.request(batch...)))
	}
	c.wait(200 * time.Millisecond) // until the batches are weighed, and in line
	resp := leader.submit(light)
	if c.wait(time.Second); len(resp.Results) == 0 {
		t.Errorf("another owner's touch is not served within a second: %v", resp.Err)
	}
	c.until("all are answered", func() bool { return !slices.ContainsFunc(answers, func(r *wire.Response) bool { return !answered(r) }) })
	refused := slices.DeleteFunc(answers, func(resp *wire.Response) bool { return resp.Err == nil || resp.Err.Code != memory.Overloaded })
	if len(refused) < 50 || len(refused) == 150 {
		t.Errorf("%d of 150 were refused, though each copies 15 MiB, and a second has ten syncs", len(refused))
	}
}

// The leader does not know a value's size, and charges the log's gate 64 KiB.
func TestTheLogHoldsFewTouchesThatCopy(t *testing.T) {
	c := newFloor4Cluster(t, 3, nil)
	c.do(put("k", time.Hour))
	c.syncTakes = 100 * time.Millisecond
	var answers []*wire.Response
	for leader := c.awaitLead(); len(answers) < 2000; {
		answers = append(answers, leader.submit(c.request(touch("k"))))
	}
	c.wait(350 * time.Millisecond)
	if served := len(slices.DeleteFunc(answers, func(r *wire.Response) bool { return r.Results == nil })); served == 0 || served > 4*256 {
		t.Errorf("%d were copied within four syncs", served)
	}
}

// Each draft holds a copy of its values.
func TestTouchesAreNotReadAhead(t *testing.T) {
	c := newFloor4Cluster(t, 1, nil)
	for i := range 8 {
		c.do(largePut(fmt.Sprint(i), time.Hour))
	}
	w, answers := restartWatched(c, 0), 0
	for i := range 8 {
		w.begin(touch(fmt.Sprint(i)), &answers)
	}
	if c.until("the touches are answered", func() bool { return answers == 8 }); w.largeReads != 8 {
		t.Errorf("8 touches have read %d values", w.largeReads)
	}
}
