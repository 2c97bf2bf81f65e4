package node_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/node/peers"
	"github.com/lanternway/lethe/internal/wire"
)

// newClusterOfFive has a record, and two nodes that joined and vote in the control group.
func newClusterOfFive(t *testing.T) *cluster {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("k", time.Hour))
	c.joinAs(memory.StoreVersion)
	c.joinAs(memory.StoreVersion)
	c.until("the control group has five voters", func() bool { return len(c.controlState().Roster.Voters) == 5 })
	c.wait(5 * time.Second)
	return c
}

func (c *cluster) knownMap() *wire.Map {
	return ask[wire.NodeReply](c.leader(), wire.NodeFrame, wire.NodeCall{Map: true}).Map
}

// awaitAddresses waits until the cluster serves, and its map has every node where it is.
func (c *cluster) awaitAddresses() {
	c.Helper()
	c.until("the control group has a leader again", func() bool { return c.controlState().Serving })
	c.expect("k", 1)
	c.until("the map has the new addresses", func() bool {
		return c.leader() != nil && !slices.ContainsFunc(c.knownMap().Members, func(m wire.Member) bool { return m.Address != c.members[m.ID-1].address() })
	})
}

// tellsOnlyItself gives a founder that has moved its own address, and leaves the others' lists as they were.
func (c *cluster) tellsOnlyItself(cfg *node.Config) {
	if cfg.Founders = slices.Clone(cfg.Founders); cfg.Founders != nil {
		cfg.Founders[cfg.ID-1].Address = c.members[cfg.ID-1].address()
	}
}

func TestNodesOnNewAddressesFindEachOther(t *testing.T) {
	for name, meanwhile := range map[string]func(c *cluster){
		"two that joined": func(c *cluster) { c.members[3].movedTo, c.members[4].movedTo = "new4", "new5" },
		"two that swap":   func(c *cluster) { c.members[3].movedTo, c.members[4].movedTo = "node5", "node4" },
		"a founder":       func(c *cluster) { c.members[0].movedTo, c.configure = "new1", c.tellsOnlyItself },
		"all, with one seed": func(c *cluster) {
			former := slices.Clone(c.founders)
			for _, m := range c.members {
				if m.movedTo = fmt.Sprint("new", m.id); m.id <= 3 {
					c.founders[m.id-1].Address = m.movedTo
				}
			}
			c.configure = func(cfg *node.Config) {
				if cfg.ID > 3 {
					cfg.Contacts, cfg.Seeds = former, []string{"new2"}
				}
			}
		},
		"one with an empty store and a clock that is behind": func(c *cluster) {
			m := c.members[4]
			m.movedTo, m.disk, m.skew = "new5", memkv.New(), -time.Hour
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOfFive(t)
			id := c.knownMap().ID()
			c.configure = func(cfg *node.Config) { cfg.ClusterID = id }
			c.cutPower(func() { meanwhile(c) })
			c.awaitAddresses()
		})
	}
}

// Nobody shares a group with it, and it owes no purge.
func TestANodeThatHoldsNothingIsFound(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	away := c.joinAs(memory.StoreVersion)
	away.drain()
	c.wait(time.Second)
	away.kill()
	for _, founder := range c.members[:3] {
		c.joinAs(memory.StoreVersion)
		founder.remove()
	}
	away.start()
	c.until("it knows the new members", func() bool {
		return len(ask[wire.NodeReply](away, wire.NodeFrame, wire.NodeCall{Map: true}).Map.Members) == 7
	})
}

// twin starts a second process with a node's id, at another address.
func (m *member) twin(disk *memkv.Store, witness *uint64) *member {
	twin := &member{cluster: m.cluster, id: m.id, binary: m.binary, disk: disk, witness: witness, movedTo: "elsewhere"}
	m.members = append(m.members, twin)
	twin.start()
	return twin
}

func TestAFormerDirectoryElsewhereDisplacesNoNodeThatRuns(t *testing.T) {
	c := newClusterOfFive(t)
	m := c.members[4]
	m.kill()
	former, witness := m.disk, m.witness
	m.disk, m.witness = memkv.New(), nil
	m.start()
	rejoins := func() bool {
		return len(m.groups()) == 0 || slices.ContainsFunc(m.groups(), func(g wire.GroupState) bool { return g.Rejoining })
	}
	c.until("the node has rejoined", func() bool { return !rejoins() })

	twin := m.twin(former, witness)
	for range 100 {
		if c.wait(100 * time.Millisecond); rejoins() || slices.ContainsFunc(twin.groups(), func(g wire.GroupState) bool { return g.Leader != 0 }) {
			t.Fatalf("the node has %+v, and its former directory %+v", m.groups(), twin.groups())
		}
	}
	c.awaitAddresses()
}

// The others' lists still have the former machine, so their mail goes there too.
func TestAFormerMachineAtTheListedAddressDisplacesNoFounderThatRuns(t *testing.T) {
	for _, rebooted := range []bool{true, false} {
		c := newCurrentCluster(t, 3, nil)
		m := c.members[2]
		m.kill()
		former := &member{cluster: c, id: m.id, binary: m.binary, disk: m.disk.Copy(), witness: m.witness}
		m.movedTo, m.witness, c.configure = "elsewhere", nil, c.tellsOnlyItself
		m.start()
		m.awaitRejoin()
		c.wait(time.Second)
		c.members[1].kill()
		c.do(put("k", time.Hour))

		if rebooted {
			former.witness = nil
		}
		c.members, c.configure = append(c.members, former), nil
		former.start()
		for i := range 100 {
			if i == 50 { // its own next process need not wait to be believed
				m.kill()
				c.configure = c.tellsOnlyItself
				m.start()
			}
			if c.wait(100 * time.Millisecond); m.shard().Rejoining || c.leader() == nil {
				t.Fatalf("after %d steps the node has %+v, and its former machine %+v", i, m.shard(), former.shard())
			}
		}
	}
}

// Its rejoin could not end without node 2, but would void the store that serves.
func TestAFormerMachineDisplacesNoFounderWhileAPeerIsDown(t *testing.T) {
	for name, fault := range map[string]func(m *member){
		"a pause": func(m *member) {
			resume := m.pause()
			m.wait(3 * time.Second)
			resume()
		},
		"a restart": func(m *member) {
			m.kill()
			m.wait(3 * time.Second)
			m.start()
		},
		"a peer's restart": func(m *member) {
			resume := m.pause()
			m.members[0].kill()
			m.members[0].start()
			m.wait(3 * time.Second)
			resume()
		},
	} {
		for _, rebooted := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", rebooted: ", rebooted), func(t *testing.T) {
				c := newCurrentCluster(t, 3, nil)
				m := c.members[2]
				m.kill()
				former := &member{cluster: c, id: m.id, binary: m.binary, disk: m.disk.Copy(), witness: m.witness}
				m.movedTo, m.witness, c.configure = "elsewhere", nil, c.tellsOnlyItself
				m.start()
				m.awaitRejoin()
				c.wait(time.Second)
				c.members[1].kill()
				c.do(put("k", time.Hour))
				if rebooted {
					former.witness = nil
				}
				c.members, c.configure = append(c.members, former), nil
				former.start()
				c.wait(3 * time.Second)

				c.configure = c.tellsOnlyItself
				fault(m)
				c.wait(3 * time.Second)
				c.expect("k", 1)

				// Once the rejoin can end, the former machine may take over.
				m.kill()
				c.members[1].start()
				c.wait(5 * time.Second)
				former.awaitRejoin()
				c.members[0].kill()
				c.expect("k", 1)
			})
		}
	}
}

func TestAFormerMachineDisplacesNoFounderThatPausesLong(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	m := c.members[2]
	m.kill()
	former := &member{cluster: c, id: m.id, binary: m.binary, disk: m.disk.Copy(), witness: m.witness}
	m.movedTo, m.witness, c.configure = "elsewhere", nil, c.tellsOnlyItself
	m.start()
	m.awaitRejoin()
	c.wait(time.Second)
	c.members[1].kill()
	c.members, c.configure = append(c.members, former), nil
	former.start()
	resume := m.pause()
	c.wait(15 * time.Second)
	former.kill()
	resume()
	if c.wait(5 * time.Second); m.shard().Rejoining {
		t.Fatal("the former machine has voided the store that served")
	}
}

func TestAFormerMachineDisplacesNoFounderAtAPeerThatHasRestarted(t *testing.T) {
	for _, restarts := range []int{1, 2} {
		c := newCurrentCluster(t, 3, nil)
		m := c.members[2]
		m.kill()
		former := &member{cluster: c, id: m.id, binary: m.binary, disk: m.disk.Copy(), witness: m.witness}
		m.movedTo, m.witness, c.configure = "elsewhere", nil, c.tellsOnlyItself
		m.start()
		m.awaitRejoin()
		for range restarts {
			c.do(put("k", time.Hour))
			c.members[0].kill()
			c.members[0].start()
			c.wait(6 * time.Second)
		}
		c.members[1].kill()
		c.members, c.configure = append(c.members, former), nil
		former.start()
		c.wait(3 * time.Second)
		resume := m.pause()
		c.wait(3 * time.Second)
		former.kill()
		resume()
		if c.wait(5 * time.Second); m.shard().Rejoining {
			t.Errorf("after %d restarts, the former machine has voided the store that served", restarts)
		}
	}
}

func TestAFounderBackAtItsListedAddressServesOnceAMissingPeerIsDeclaredLost(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	m := c.members[2]
	m.kill()
	m.movedTo, c.configure = "elsewhere", c.tellsOnlyItself
	m.start()
	c.wait(5 * time.Second)
	c.do(put("k", time.Hour)) // its sync covers the detour
	c.members[1].kill()
	c.cutPower(func() { m.movedTo = "" })
	c.wait(15 * time.Second)
	if err := c.declare(2, everyNode); err != nil {
		t.Fatal(err)
	}
	c.expect("k", 1)
}

func TestAFounderBackAtItsListedAddressServesWhileAPeerIsDown(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	m := c.members[2]
	m.kill()
	m.movedTo, c.configure = "elsewhere", c.tellsOnlyItself
	m.start()
	c.wait(5 * time.Second)
	c.do(put("k", time.Hour))
	c.members[1].kill()
	m.kill()
	m.movedTo = ""
	m.start()
	c.wait(15 * time.Second)
	c.expect("k", 1)
}

func TestFoundersGoBackToTheirListedAddressesTogether(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("k", time.Hour))
	c.configure = c.tellsOnlyItself
	for _, prefix := range []string{"new", "node"} {
		c.cutPower(func() { c.members[1].movedTo, c.members[2].movedTo = prefix+"2", prefix+"3" })
		c.awaitAddresses()
		c.wait(5 * time.Second)
	}
}

// The third has no detour to pass on, since its list is right.
func TestFoundersWithStaleListsFindEachOtherByTheMap(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("k", time.Hour))
	c.configure = c.tellsOnlyItself
	c.cutPower(func() { c.members[1].movedTo, c.members[2].movedTo = "new2", "new3" })
	c.awaitAddresses()
	c.wait(5 * time.Second)
	c.configure = func(cfg *node.Config) {
		if c.tellsOnlyItself(cfg); cfg.ID == 1 {
			cfg.Founders[1].Address, cfg.Founders[2].Address = "new2", "new3"
		}
	}
	c.cutPower(func() {})
	c.awaitAddresses()
}

func TestAFormerDirectoryOnANewAddressLosesNoWrite(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	informed, behind, m := c.awaitLead(), c.members[1], c.members[2]
	comeBack := m.leaveDirectory()
	m.start()
	m.awaitRejoin()
	behind.crash()
	c.do(put("k", time.Hour))
	informed.kill()
	comeBack()
	m.movedTo, c.configure = "elsewhere", c.tellsOnlyItself
	m.start()
	behind.start()
	if c.wait(10 * time.Second); c.leader() != nil {
		t.Fatal("the two replicas that lack the write have elected one of them")
	}
	informed.start()
	c.awaitAddresses()
}

// Neither disk has a generation, so only the address shows that the node has left.
func TestAFormerMachineFromBeforeGenerationsIsNotBelieved(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	informed, behind, m := c.awaitLead(), c.members[1], c.members[2]
	c.wait(time.Second)
	comeBack := m.leaveDirectory()
	m.movedTo, c.founders[2].Address = "elsewhere", "elsewhere"
	c.cutPower(m.start)
	m.awaitRejoin()
	behind.kill()
	c.do(put("k", time.Hour))
	informed.kill()
	comeBack()
	m.movedTo, c.founders, c.configure = "", slices.Clone(c.founders), c.tellsOnlyItself
	for _, upgraded := range []*member{m, behind} {
		upgraded.forgetGenerations()
		upgraded.start()
	}
	if c.wait(10 * time.Second); c.leader() != nil {
		t.Fatal("the two replicas that lack the write have elected one of them")
	}
	informed.start()
	c.expect("k", 1)
}

// The former store has a rank, and the peer knows of none that supersedes it.
func TestAFormerMachineIsNotBelievedByAPeerThatMissedItsSuccessor(t *testing.T) {
	for name, upgradedBefore := range map[string]bool{"before its upgrade": false, "during a rollback": true} {
		t.Run(name, func(t *testing.T) {
			c := newCurrentCluster(t, 3, nil)
			informed, behind, m := c.awaitLead(), c.members[1], c.members[2]
			c.wait(time.Second)
			known := behind.disk.Copy()
			comeBack := m.leaveDirectory()
			m.movedTo, c.founders[2].Address = "elsewhere", "elsewhere"
			for _, each := range c.members {
				each.kill()
				each.start()
			}
			m.awaitRejoin()
			behind.kill()
			c.do(put("k", time.Hour))
			informed.kill()
			comeBack()
			b := behind.disk.Batch()
			if key := layout.Generation(m.id); upgradedBefore {
				b.Set(key, known.Batch().Get(key))
			} else {
				b.Delete(key)
			}
			if err := b.Commit(); err != nil {
				t.Fatal(err)
			}
			behind.forgetMeetings()
			m.movedTo, c.configure = "", c.tellsOnlyItself
			m.start()
			behind.start()
			if c.wait(10 * time.Second); c.leader() != nil {
				t.Fatal("the two replicas that lack the write have elected one of them")
			}
			informed.start()
			c.expect("k", 1)
		})
	}
}

func TestAFormerMachineFromBeforeGenerationsTakesOverWithARejoin(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	m := c.members[2]
	c.wait(time.Second)
	comeBack := m.leaveDirectory()
	m.movedTo, c.founders[2].Address = "elsewhere", "elsewhere"
	c.cutPower(m.start)
	m.awaitRejoin()
	c.do(put("k", time.Hour))
	comeBack()
	m.movedTo, c.configure = "", c.tellsOnlyItself
	for _, upgraded := range c.members {
		upgraded.kill()
		upgraded.forgetGenerations()
	}
	for _, upgraded := range c.members {
		upgraded.start()
	}
	c.wait(10 * time.Second)
	m.awaitRejoin()
	c.members[0].kill()
	c.expect("k", 1)
}

// Otherwise declare-lost, which listens for as long, would find that it hears nobody.
func TestARebootedNodeOnANewAddressIsFoundAtOnce(t *testing.T) {
	c := newClusterOfFive(t)
	m := c.members[4]
	c.cutPower(func() { m.movedTo = "elsewhere" })
	heard := false
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		heard = heard || from == m.id && letter.Topic == wire.BeatBackTopic
		return false
	}
	if c.wait(peers.Lately / 2); !heard {
		t.Fatal("it has answered no heartbeat")
	}
}

func TestANodeThatWasMetMovesWithoutARejoin(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("k", time.Hour))
	c.wait(time.Second)
	for _, m := range c.members {
		m.kill()
	}
	c.members[2].movedTo, c.configure = "elsewhere", c.tellsOnlyItself
	c.members[1].start()
	c.members[2].start()
	c.expect("k", 1)
}

func TestAStoreFromBeforeGenerationsIsFoundOnANewAddress(t *testing.T) {
	for _, movesAtUpgrade := range []bool{true, false} {
		c := newCurrentCluster(t, 3, nil)
		c.do(put("k", time.Hour))
		c.wait(time.Second)
		for _, m := range c.members {
			m.kill()
			m.forgetGenerations()
		}
		c.members[0].start()
		c.members[1].start()
		m := c.members[2]
		if !movesAtUpgrade {
			m.start()
			c.wait(time.Second)
			m.kill()
		}
		m.movedTo, c.configure = "elsewhere", c.tellsOnlyItself
		m.start()
		c.awaitAddresses()
		m.awaitRejoin()
		c.members[0].kill()
		c.expect("k", 1)
	}
}

func TestARemovedNodeOnANewAddressIsOnlyToldSo(t *testing.T) {
	c := newClusterOfFive(t)
	m := c.members[4]
	m.kill()
	m.remove()
	c.wait(time.Second)
	c.loses = func(_, to wire.NodeID, letter wire.Letter) bool {
		if to == m.id && !slices.Contains([]wire.Topic{wire.BarredTopic, wire.GenerationTopic, wire.AddressTopic}, letter.Topic) {
			t.Fatalf("the removed node is sent a letter of topic %d", letter.Topic)
		}
		return false
	}
	m.movedTo = "elsewhere"
	m.start()
	c.until("it stops", func() bool { return m.node == nil })
}

func TestNoAddressIsTakenFromAnotherCluster(t *testing.T) {
	for _, id := range []string{"", "another"} {
		c := newClusterOfFive(t)
		m := c.members[4]
		m.kill()
		m.movedTo, m.disk, m.witness = "elsewhere", memkv.New(), nil
		c.configure = func(cfg *node.Config) { cfg.ClusterID, cfg.Seeds = id, []string{"node1"} }
		m.start()
		if c.wait(10 * time.Second); len(m.groups()) > 0 {
			t.Fatalf("a node of cluster %q has been given %+v", id, m.groups())
		}
	}
}

// Its peers reach it by another way than the one that it knows itself by.
func TestAFounderIsStillReachedWhereTheOperatorSays(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	c.do(put("k", time.Hour))
	c.configure = func(cfg *node.Config) {
		cfg.Founders = slices.Clone(cfg.Founders)
		cfg.Founders[cfg.ID-1].Address = "behind a proxy"
	}
	c.cutPower(func() {})
	c.expect("k", 1)
}

func TestAFounderOnAnEmptyDiskWhosePeersAreGoneSaysWhatToDo(t *testing.T) {
	c := newClusterOfFive(t)
	c.members[1].remove()
	c.members[2].remove()
	var log strings.Builder
	c.configure = func(cfg *node.Config) { cfg.Logger = slog.New(slog.NewTextHandler(&log, nil)) }
	c.members[0].leaveDirectory()
	c.members[0].start()
	if c.wait(20 * time.Second); strings.Count(log.String(), `--join" join=node`) != 1 {
		t.Fatalf("it has logged: %s", &log)
	}
}

func TestAFounderOnAnEmptyDiskAndANewAddressSaysWhatToDo(t *testing.T) {
	c := newCurrentCluster(t, 3, nil)
	var log strings.Builder
	c.configure = func(cfg *node.Config) {
		c.tellsOnlyItself(cfg)
		cfg.Logger = slog.New(slog.NewTextHandler(&log, nil))
	}
	m := c.members[2]
	m.leaveDirectory()
	m.movedTo = "elsewhere"
	m.start()
	if c.wait(20 * time.Second); strings.Count(log.String(), "--id, --listen and --join") != 1 {
		t.Errorf("it has logged: %s", &log)
	}
	if fault := ask[wire.NodeReply](m, wire.NodeFrame, wire.NodeCall{}).ClockFault; !strings.Contains(fault, "hears none of its peers") {
		t.Errorf("its status says %q", fault)
	}
}

func TestANodeWithoutAReplicaReturnsOnAFormerStoreAtANewAddress(t *testing.T) {
	c := newCluster(t, 3)
	id := c.knownMap().ID()
	c.configure = func(cfg *node.Config) { cfg.ClusterID = id }
	c.do(put("k", time.Hour))
	m := c.joinAs(memory.StoreVersion)
	c.wait(time.Second)
	m.kill()
	former, witness := m.disk, m.witness
	m.disk, m.witness = memkv.New(), nil
	m.start()
	c.wait(time.Second)
	if len(m.groups()) > 0 {
		t.Fatalf("the node has %+v", m.groups())
	}
	m.kill()
	m.disk, m.witness, m.movedTo = former, witness, "elsewhere"
	m.start()
	c.awaitAddresses()
}
