package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/verify/openbug"
	"github.com/lanternway/lethe/internal/wire"
)

func (c *cluster) waitMinutes(minutes int) {
	for range 2 * minutes {
		c.wait(30 * time.Second)
	}
}

// stopInOrder returns a copy of the disk as the stop has left it.
func (m *member) stopInOrder() *memkv.Store {
	m.Helper()
	m.until("the node has handed over", m.node.HandOver)
	m.crash()
	return m.disk.Copy()
}

func (m *member) rebootOn(disk *memkv.Store) {
	m.node, m.disk, m.witness = nil, disk.Copy(), nil
	m.start()
}

// newSponsoredStop has stopped the second node in order, while the first is down.
func newSponsoredStop(t *testing.T) (c *cluster, silent, stopped, sponsor *member, left *memkv.Store) {
	t.Parallel()
	c = newCurrentCluster(t, 3, nil)
	silent, stopped, sponsor = c.members[0], c.members[1], c.members[2]
	c.do(put("kept", time.Hour))
	c.wait(time.Second)
	silent.kill()
	c.wait(3 * time.Second)
	return c, silent, stopped, sponsor, stopped.stopInOrder()
}

func (c *cluster) isolate(m *member) {
	c.severed = func(from, to wire.NodeID) bool { return from == m.id || to == m.id }
}

func TestTwoOfThreeNodesServeAfterEachHasRebootedInOrder(t *testing.T) {
	c, _, stopped, sponsor, left := newSponsoredStop(t)
	c.waitMinutes(5)
	stopped.rebootOn(left)
	for _, m := range []*member{sponsor, stopped, stopped} {
		c.do(put("kept", time.Hour))
		m.rebootOn(m.stopInOrder())
	}
	c.do(put("later", time.Hour))
	c.expect("kept", 1)
}

func TestASponsoredNodeWithItsWitnessServesThoughTheSponsorHasRestarted(t *testing.T) {
	c, _, stopped, sponsor, _ := newSponsoredStop(t)
	sponsor.stopInOrder()
	stopped.start()
	c.wait(5 * time.Second)
	sponsor.start()
	c.expect("kept", 1)
}

func TestASecondStartMakesNoStoreCurrent(t *testing.T) {
	c, _, stopped, sponsor, left := newSponsoredStop(t)
	sponsor.kill()
	stopped.rebootOn(left)
	c.wait(time.Second)
	stopped.kill()
	stopped.start()
	sponsor.start()
	c.expectNoService()
}

// Each story has the store go on without the sponsor, if it can. Then its copy from the stop comes back.
func TestNoSponsorVouchesForAStoreThatHasGoneOn(t *testing.T) {
	for name, goOn := range map[string]func(c *cluster, silent, stopped, sponsor *member){
		"after a verdict": func(c *cluster, _, stopped, _ *member) {
			stopped.reboot()
			c.expect("kept", 1)
		},
		"by its witness":    func(_ *cluster, _, stopped, _ *member) { stopped.start() },
		"without a verdict": func(c *cluster, _, stopped, sponsor *member) { c.isolate(sponsor); stopped.start() },
		"once the sponsor is declared lost": func(c *cluster, silent, stopped, sponsor *member) {
			c.isolate(sponsor)
			silent.start()
			stopped.start()
			c.wait(5 * time.Second)
			if err := c.declare(sponsor.id, func(m *member, _ wire.NodeCall) bool { return m != sponsor }); err != nil {
				c.Fatal(err)
			}
			for !c.servesAtAll(get("kept")) && c.now < 11*time.Minute {
				c.wait(time.Second)
			}
			c.expect("kept", 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, silent, stopped, sponsor, left := newSponsoredStop(t)
			goOn(c, silent, stopped, sponsor)
			c.wait(2 * time.Second)
			if c.isolate(sponsor); silent.node == nil {
				silent.start()
			}
			c.wait(10 * time.Second)
			erased := c.servesAtAll(eraseKey("kept"))
			if erased == (name == "without a verdict") {
				t.Errorf("the erase is confirmed: %t", erased)
			}
			c.isolate(silent)
			if stopped.rebootOn(left); erased {
				c.expectNoService()
			}
		})
	}
}

func TestAStoresFormerMachineWaitsOnceItsCopyHasBeenVouchedFor(t *testing.T) {
	c, silent, stopped, sponsor, left := newSponsoredStop(t)
	comeBack := stopped.leaveDirectory()
	stopped.rebootOn(left)
	c.do(eraseKey("kept"))
	sponsor.kill()
	comeBack()
	stopped.start()
	silent.start()
	c.waitMinutes(11)
	c.expectNoService()
	sponsor.start()
	c.expect("kept", 0)
}

// The others can replace a sponsor, and a later rejoin then does not ask it.
func TestASponsorThatHasHeardAnotherNodeVouchesNoMore(t *testing.T) {
	c, silent, stopped, _, left := newSponsoredStop(t)
	silent.start()
	c.do(put("later", time.Hour))
	silent.kill()
	c.wait(3 * time.Second)
	stopped.rebootOn(left)
	c.expectNoService()
}

// Version 7 would take the store for current by its witness, and tell no sponsor.
func TestNoStopIsSponsoredBelowTheFloor(t *testing.T) {
	c := newClusterAt(t, slices.Repeat([]memory.Version{memory.CertainVersion}, 3)...)
	for _, m := range c.members {
		m.restartOn(memory.StoreVersion)
		c.do(put("kept", time.Hour))
	}
	c.members[0].kill()
	c.wait(3 * time.Second)
	c.members[1].rebootOn(c.members[1].stopInOrder())
	c.expectNoService()
}

func TestASponsorVouchesOnlyToTheFirstProcess(t *testing.T) {
	c, _, stopped, _, left := newSponsoredStop(t)
	stopped.rebootOn(left)
	c.do(put("later", time.Hour))
	stopped.kill()
	c.wait(3 * time.Second)
	stopped.rebootOn(left)
	c.expectNoService()
}

// A peer that doubts the new address has the store begin a generation, which must not end its wait.
func TestAStoreOnANewAddressStillWaitsForItsLostSponsor(t *testing.T) {
	c, silent, stopped, sponsor, left := newSponsoredStop(t)
	c.isolate(sponsor)
	c.configure, stopped.movedTo = c.tellsOnlyItself, "elsewhere"
	silent.start()
	stopped.rebootOn(left)
	c.wait(5 * time.Second)
	if err := c.declare(sponsor.id, func(m *member, _ wire.NodeCall) bool { return m != sponsor }); err != nil {
		t.Fatal(err)
	}
	c.expectNoService()
	c.waitMinutes(10)
	c.expect("kept", 1)
}

func TestASponsorVouchesForAStoreOnANewAddress(t *testing.T) {
	c, _, stopped, _, left := newSponsoredStop(t)
	c.configure, stopped.movedTo = c.tellsOnlyItself, "elsewhere"
	stopped.rebootOn(left)
	c.do(put("later", time.Hour))
	c.expect("kept", 1)
}

// The new generation may outrank a copy that has gone on since the sponsor spoke.
func TestAVerdictCountsOnlyForTheGenerationThatAsked(t *testing.T) {
	c, _, stopped, sponsor, left := newSponsoredStop(t)
	sponsor.mailDelay = time.Second
	asked := false
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		late := asked && letter.Topic == wire.VerdictTopic
		asked = asked || letter.Topic == wire.VerdictTopic
		return late
	}
	stopped.rebootOn(left)
	c.until("a verdict is on its way", func() bool { return asked })
	stopped.Post(stopped.node.BeginGeneration)
	sponsor.mailDelay = 0
	c.expectNoService()
	c.loses = nil
	c.expect("kept", 1)
}

// The stopping node has missed the drain, after which a rejoin does not ask that peer.
func TestADrainedNodeSponsorsNobody(t *testing.T) {
	t.Parallel()
	c := newCurrentCluster(t, 3, nil)
	silent, stopped, drained := c.members[0], c.members[1], c.members[2]
	c.do(put("kept", time.Hour))
	c.wait(time.Second)
	stopped.kill()
	newcomer := c.joinAs(memory.StoreVersion)
	drained.drain()
	silent.kill()
	newcomer.kill()
	c.wait(3 * time.Second)
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool { // any other would tell of the drain
		return to == stopped.id && !slices.Contains([]wire.Topic{wire.GenerationTopic, wire.BeatBackTopic, wire.TokenTopic}, letter.Topic)
	}
	stopped.start()
	c.wait(time.Second)
	left := stopped.stopInOrder()

	c.loses = nil
	c.isolate(drained)
	silent.start()
	newcomer.start()
	stopped.rebootOn(memkv.New())
	c.wait(20 * time.Second)
	silent.kill()
	c.do(eraseKey("kept"))

	newcomer.kill()
	c.severed = nil
	stopped.rebootOn(left)
	c.wait(3 * time.Second)
	silent.start()
	c.expectNoService()
}

// With its witness, the second would have served at once if it had been killed.
func TestTheFirstTwoOfThreeNodesThatStoppedInTurnServe(t *testing.T) {
	if openbug.Reproduces(t, "waited in vain") {
		return
	}
	c, silent, stopped, sponsor, _ := newSponsoredStop(t)
	sponsor.stopInOrder()
	silent.start()
	stopped.start()
	c.expect("kept", 1)
}

func TestANodeThatWaitsForItsLostSponsorSaysSo(t *testing.T) {
	c, silent, stopped, sponsor, _ := newSponsoredStop(t)
	sponsor.kill()
	silent.start()
	stopped.start()
	c.wait(5 * time.Second)
	if err := c.declare(sponsor.id, everyNode); err != nil {
		t.Fatal(err)
	}
	if said := stopped.vitals().Obstacle; !strings.Contains(said, "its sponsor, node 3") || stopped.state().Sponsor != sponsor.id {
		t.Errorf("it says %q", said)
	}
}
