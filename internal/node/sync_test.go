package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/node"
)

// Writes that no sync has covered do not change the count, and a restart makes them durable.
func TestCopyFromBeforeARestartIsNotCurrent(t *testing.T) {
	c := newCluster(t, 3)
	c.awaitLead()
	c.do(put("k", time.Hour))
	c.wait(time.Second)
	m := c.members[1]
	m.kill()
	image := m.disk.Copy()
	if m.start(); m.shard().Rejoining {
		t.Fatal("a node whose process alone died has to rejoin")
	}
	m.kill()
	m.disk = image
	if m.start(); !m.shard().Rejoining {
		t.Fatal("the witness vouches for a copy from before the last start")
	}
}

func TestASoleVoterThatIsBehindItsWitnessDoesNotOpen(t *testing.T) {
	c := newCluster(t, 1)
	c.awaitLead()
	m := c.members[0]
	old := m.disk.Copy()
	c.do(put("k", time.Hour))
	m.kill()
	latest := m.disk
	m.disk, m.mayStop = old, true
	if m.start(); !errors.Is(m.stopped, node.ErrBehindWitness) {
		t.Fatalf("on an old copy it got %v", m.stopped)
	}
	m.disk, m.mayStop = latest, false
	m.start()
	c.awaitLead()
	c.expect("k", 1)
}

func (m *member) voidWitness() {
	count := m.witness
	m.witness, m.configure = nil, func(cfg *node.Config) { cfg.VoidedCount = func() *uint64 { return count } }
}

func TestASoleVoterThatIsBehindAVoidedWitnessDoesNotOpen(t *testing.T) {
	c := newCluster(t, 1)
	c.awaitLead()
	m := c.members[0]
	old := m.disk.Copy()
	c.do(put("k", time.Hour))
	m.kill()
	latest := m.disk
	m.voidWitness()
	m.disk, m.mayStop = old, true
	if m.start(); !errors.Is(m.stopped, node.ErrBehindWitness) {
		t.Fatalf("on an old copy it got %v", m.stopped)
	}
	m.disk, m.mayStop = latest, false
	m.start()
	c.expect("k", 1)
}

func TestAVoidedWitnessVouchesForNothing(t *testing.T) {
	c := newCluster(t, 3)
	c.do(put("k", time.Hour))
	c.wait(time.Second)
	m := c.members[2]
	m.kill()
	m.voidWitness()
	if m.start(); !m.shard().Rejoining {
		t.Fatal("the node does not rejoin")
	}
}
