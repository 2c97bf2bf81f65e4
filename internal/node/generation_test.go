package node_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/lanternway/lethe/internal/base/kv/layout"
	"github.com/lanternway/lethe/internal/base/kv/memkv"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// leaveDirectory stops the node, and gives it an empty disk. It returns what puts the
// former one back, with its witness.
func (m *member) leaveDirectory() (comeBack func()) {
	m.kill()
	disk, witness := m.disk, m.witness
	m.disk, m.witness = memkv.New(), nil
	return func() {
		m.kill()
		m.disk, m.witness = disk, witness
	}
}

func (m *member) awaitRejoin() {
	m.Helper()
	m.until("the node has rejoined", func() bool { return m.shard().Applied > 0 && !m.shard().Rejoining })
}

// forgetGenerations leaves a stopped node's store as a binary without generations would have.
func (m *member) forgetGenerations() {
	b := m.disk.Batch()
	b.DeleteSpan(layout.Generations())
	if err := b.Commit(); err != nil {
		m.Fatal(err)
	}
	m.forgetMeetings()
}

// forgetMeetings does to a stopped node's identity what the start of such a binary does.
func (m *member) forgetMeetings() {
	var identity map[string]json.RawMessage
	b := m.disk.Batch()
	err := json.Unmarshal(b.Get(layout.NodeIdentity.Key()), &identity)
	delete(identity, "met")
	b.Set(layout.NodeIdentity.Key(), wire.JSON(identity))
	if err := errors.Join(err, b.Commit()); err != nil {
		m.Fatal(err)
	}
}

func TestFormerDirectoryLosesNoWrite(t *testing.T) {
	for name, meanwhile := range map[string]func(m *member){
		"as it was":                      func(*member) {},
		"with a clock that was set back": func(m *member) { m.skew = -time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			informed, behind, m := c.awaitLead(), c.members[1], c.members[2]
			c.do(put("erased", time.Hour))
			c.wait(time.Second)
			m.kill()
			meanwhile(m)
			comeBack := m.leaveDirectory()
			m.start()
			m.skew = 0
			m.awaitRejoin()

			behind.crash()
			c.do(put("saved", time.Hour))
			c.do(wire.Op{Kind: wire.EraseKey, Key: "erased"})
			informed.kill()
			comeBack()
			m.start()
			behind.start()
			if c.wait(5 * time.Second); c.leader() != nil {
				t.Fatal("the two replicas that lack the writes have elected one of them")
			}

			// It is not barred: once it has caught up, the shard can do without another node.
			informed.start()
			m.awaitRejoin()
			informed.kill()
			c.expect("saved", 1)
			c.expect("erased", 0)
		})
	}
}

// leftBeforeGenerations stops a cluster of version 3, in which only node 1 has the last writes. One node
// has missed them, and the other has returned to a directory that it had left.
func leftBeforeGenerations(t *testing.T) (c *cluster, behind, returned *member) {
	c = newClusterAt(t, 3, 3, 3)
	informed, behind, returned := c.awaitLead(), c.members[1], c.members[2]
	c.do(put("erased", time.Hour))
	c.wait(time.Second)
	comeBack := returned.leaveDirectory()
	returned.start()
	returned.awaitRejoin()
	behind.kill()
	c.do(put("saved", time.Hour))
	c.do(eraseKey("erased"))
	informed.kill()
	comeBack()
	for _, m := range c.members {
		m.forgetGenerations()
	}
	return c, behind, returned
}

func (c *cluster) expectWritesAfterUpgrade() {
	c.Helper()
	if c.wait(5 * time.Second); c.leader() != nil {
		c.Fatal("the two replicas that lack the writes have elected one of them")
	}
	c.upgrade()
	c.expect("saved", 1)
	c.expect("erased", 0)
}

// No disk that is up then shows that the id has run elsewhere.
func TestDirectoryThatWasLeftBeforeGenerationsLosesNoWrite(t *testing.T) {
	c, behind, returned := leftBeforeGenerations(t)
	behind.restartOn(memory.StoreVersion)
	returned.restartOn(memory.StoreVersion)
	c.expectWritesAfterUpgrade()
}

func TestAFormerMachineOnAnOlderBinaryLosesNoWrite(t *testing.T) {
	c, behind, returned := leftBeforeGenerations(t)
	behind.mayStop = true
	behind.restartOn(memory.StoreVersion)
	returned.start()
	c.expectWritesAfterUpgrade()
}

// A newcomer needs only a majority's answers, so it and some member may never have met.
func TestFormerDirectoryLosesNoWriteBesideAStranger(t *testing.T) {
	for name, story := range map[string]func(c *cluster) (m, stranger *member, comeBack func()){
		"that joined the group later": func(c *cluster) (m, stranger *member, comeBack func()) {
			m, stranger = c.members[2], c.joinAs(memory.StoreVersion)
			c.wait(time.Second)
			stranger.kill()
			comeBack = m.leaveDirectory()
			m.start()
			m.awaitRejoin()
			m.kill()
			stranger.start()
			c.members[1].drain()
			c.members[1].kill()
			return m, stranger, comeBack
		},
		"that was down when the other directory joined": func(c *cluster) (m, stranger *member, comeBack func()) {
			m, stranger = c.joinAs(memory.StoreVersion), c.members[1]
			c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
				return from == m.id && letter.Topic == wire.BeatBackTopic // so it stays the learner
			}
			c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: 3}})
			m.awaitRejoin()
			stranger.kill()
			comeBack, c.loses = m.leaveDirectory(), nil
			m.start()
			c.members[2].drain()
			c.members[2].kill()
			m.kill()
			stranger.start()
			return m, stranger, comeBack
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			informed := c.awaitLead()
			c.do(put("erased", time.Hour))
			c.wait(time.Second)
			m, stranger, comeBack := story(c)
			c.wait(5 * time.Second)

			stranger.crash()
			m.start()
			c.do(put("saved", time.Hour))
			c.do(wire.Op{Kind: wire.EraseKey, Key: "erased"})
			informed.kill()
			comeBack()
			m.start()
			stranger.start()
			if c.wait(5 * time.Second); c.leader() != nil {
				t.Fatal("the two replicas that lack the writes have elected one of them")
			}
			informed.start()
			m.awaitRejoin()
			c.expect("saved", 1)
			c.expect("erased", 0)
		})
	}
}

// The leader counts on entries that only the other directory has.
func TestFormerDirectoryTakesNoMailThatWasMeantForTheOther(t *testing.T) {
	c := newCluster(t, 3)
	c.keepLogs()
	c.awaitLead()
	m := c.members[2]
	comeBack := m.leaveDirectory()
	m.start()
	m.awaitRejoin()
	c.do(put("k", time.Hour))
	c.wait(time.Second)

	comeBack()
	c.loses = func(from, _ wire.NodeID, _ wire.Letter) bool { return from == m.id }
	m.start()
	c.until("the leader's mail has told it", func() bool { return m.shard().Rejoining })
	c.loses = nil
	m.awaitRejoin()
}

// pause sets the node's process aside, so that another can run under its id.
func (m *member) pause() (resume func()) {
	process, disk := m.node, m.disk
	m.kill()
	return func() { m.node, m.disk = process, disk }
}

// A machine that seemed dead is replaced, but has been running and promising the leader.
func TestLeaseEndsWithThePromiseOfAReplacedProcess(t *testing.T) {
	c := newCluster(t, 3)
	c.digestEvery = time.Hour
	c.keepLogs()
	one, two, three := c.awaitLead(), c.members[1], c.members[2]
	c.do(put("other", time.Hour))
	c.wait(5 * time.Second)
	only := func(a, b *member) func(from, to wire.NodeID) bool {
		return func(from, to wire.NodeID) bool { return from+to != a.id+b.id }
	}

	resumeFormer := three.pause()
	three.witness, c.severed = nil, only(two, three)
	three.start()
	c.wait(400 * time.Millisecond)
	resumeReplacement := three.pause()

	resumeFormer()
	c.severed = only(one, three)
	c.wait(2 * time.Second)

	resumeReplacement()
	c.severed = func(from, to wire.NodeID) bool { return from != three.id && to != three.id }
	answered := false
	c.loses = func(from, to wire.NodeID, letter wire.Letter) bool {
		answered = answered || from == one.id && letter.Topic == wire.AnswerTopic && letter.Group == c.target
		if answered && to == one.id {
			return true // the election follows at once, and node 1 must not hear of it
		}
		return from == one.id && letter.Topic != wire.AnswerTopic && letter.Topic != wire.GenerationTopic
	}
	c.until("the leader has answered the replacement", func() bool { return answered })
	c.severed = only(two, three)
	c.until("the other two save a record", func() bool {
		_, byTwo := two.try(put("k", time.Hour))
		_, byThree := three.try(put("k", time.Hour))
		return byTwo || byThree
	})
	if found, served := one.try(get("k")); served && found.Records.Len() == 0 {
		t.Fatal("node 1 still serves under its lease, and misses a put that another leader has acknowledged")
	}
}

// A crash would take the peer's knowledge back, and leave it open to the former directory.
func TestNoRejoinBeforeThePeersHaveSyncedTheGeneration(t *testing.T) {
	c := newCluster(t, 3)
	slow, m := c.members[1], c.members[2]
	c.do(put("k", time.Hour))
	slow.stalls = always
	m.leaveDirectory()
	m.start()
	if c.wait(5 * time.Second); !m.shard().Rejoining {
		t.Fatal("it has rejoined by the answer of a node that may forget it")
	}
	slow.crash()
	slow.start()
	m.awaitRejoin()
}
