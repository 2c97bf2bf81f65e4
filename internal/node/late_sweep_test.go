package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/verify/longtest"
	"github.com/lanternway/lethe/internal/wire"
)

// A writer of short-lived rows has a few batches under way at all times. To refuse some is right.
func TestOneWriterHoldsUpNoPurge(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const within = 15 * time.Second
	c := newCurrentCluster(t, 1, func(cfg *node.Config) { cfg.PurgeWithin, cfg.DigestEvery = within, time.Hour })
	c.do(put("k", time.Hour))
	c.syncTakes = 200 * time.Millisecond
	rows, embedding := 0, memory.VectorOf([]float32{1, 2, 3, 4})
	write := func(d time.Duration) {
		defer func(owner string) { c.owner = owner }(c.owner)
		c.owner = "writer"
		for end := c.now + d; c.now < end; c.wait(100 * time.Millisecond) {
			batch := make([]wire.Op, 1000)
			for i := range batch {
				rows++
				batch[i] = put(fmt.Sprint(rows), time.Second)
				batch[i].Embedding = embedding
			}
			c.members[0].submit(c.request(batch...))
		}
	}
	write(3 * time.Second)
	receipt := c.eraseOwner()
	write(within)
	if receipt().At == 0 {
		t.Errorf("another owner's erase is not purged after %v", within)
	}
}

// Rows that were taken long ago come due together, so no refusal could help.
func TestAMassExpiryHoldsUpNoPurge(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	const within = 15 * time.Second
	c := newCurrentCluster(t, 1, func(cfg *node.Config) { cfg.PurgeWithin, cfg.DigestEvery = within, time.Hour })
	c.do(put("k", time.Hour))
	c.putIndexed(100_000, 10*time.Second)
	c.wait(9 * time.Second)
	c.syncTakes = 200 * time.Millisecond
	c.until("the sweeper is behind", func() bool { return c.members[0].vitals().SweepLag > time.Second })
	receipt := c.eraseOwner()
	if c.wait(within); receipt().At == 0 {
		t.Errorf("another owner's erase is not purged after %v", within)
	}
}

// putIndexed has another owner save rows that a sweep must delete.
func (c *cluster) putIndexed(rows int, lifetime time.Duration) {
	defer func(owner string) { c.owner = owner }(c.owner)
	c.owner = "writer"
	for first := 0; first < rows; first += 1000 {
		batch := make([]wire.Op, 1000)
		for i := range batch {
			batch[i] = put(fmt.Sprint(first+i), lifetime)
			batch[i].Embedding = memory.VectorOf([]float32{1, 2, 3, 4})
		}
		if err := c.members[0].refusalOf(c.request(batch...)); err != nil {
			c.Fatal(err)
		}
	}
}

func (m *member) refusalOf(frame []byte) *memory.Error {
	m.Helper()
	var resp wire.Response
	if err := codec.Decode(m.exchange(frame), &resp); err != nil {
		m.Fatal(err)
	}
	return resp.Err
}

// expectOnlyNewPutsRefused is for a leader without room. The earlier request has put "k".
func (m *member) expectOnlyNewPutsRefused(earlier []byte, cause string) {
	m.Helper()
	if err := m.refusalOf(m.request(put("new", time.Hour))); err == nil || err.Code != memory.Overloaded && err.Code != wire.RateLimited || !strings.Contains(err.Message, cause) {
		m.Fatalf("a put gets %v, want it refused for %q", err, cause)
	}
	for what, frame := range map[string][]byte{"a repeat": earlier, "a touch": m.request(wire.Op{Kind: wire.Touch, Key: "k", Lifetime: memory.Lifetime{TTL: time.Hour}})} {
		m.submit(frame)
		if err := m.refusalOf(frame); err != nil {
			m.Errorf("%s gets %v", what, err)
		}
	}
}

func TestALateSweepRefusesNoPutAndEnds(t *testing.T) {
	longtest.Mark(t)
	t.Parallel()
	c := newCurrentCluster(t, 1, func(cfg *node.Config) { cfg.PurgeWithin, cfg.DigestEvery = 2*time.Second, time.Hour })
	m := c.members[0]
	c.do(put("k", time.Hour))
	c.putIndexed(300_000, 10*time.Second)
	c.wait(9 * time.Second)
	c.syncTakes = 2500 * time.Millisecond
	var answers []*wire.Response
	var worst time.Duration
	for end := c.now + 160*time.Second; c.now < end; c.wait(4 * node.TickEvery) {
		answers, worst = append(answers, m.submit(c.request(put("k", time.Hour)))), max(worst, m.vitals().SweepLag)
	}
	if lag := m.vitals().SweepLag; worst < 20*time.Second || lag > 11*time.Second {
		t.Errorf("the sweep was %v behind at worst, and is now %v behind", worst, lag)
	}
	c.wait(10 * time.Second)
	for _, resp := range answers {
		if resp.Results == nil {
			t.Fatalf("a put gets %v", resp.Err)
		}
	}
}

func (m *member) vitals() (v *node.Vitals) {
	m.node.Vitals(func(got *node.Vitals) { v = got })
	m.until("the node has told its vitals", func() bool { return v != nil })
	return v
}
