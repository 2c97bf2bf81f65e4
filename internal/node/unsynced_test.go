package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/node"
	"github.com/lanternway/lethe/internal/raft/raftlog"
	"github.com/lanternway/lethe/internal/wire"
)

// In these tests a node's disk stalls, and a crash then takes back what the node has gone by.

func always() bool { return true }

// raftMessage returns the letter's message if it is of this kind and group, or else nil.
func raftMessage(letter wire.Letter, group wire.GroupID, kind raftpb.MessageType) *raftpb.Message {
	if letter.Topic == wire.RaftTopic && letter.Group == group {
		if m, err := raftlog.ParseMessage(letter.Body); err == nil && m.GetType() == kind {
			return m
		}
	}
	return nil
}

func claims(letter wire.Letter, group wire.GroupID) bool {
	var beat wire.Beat
	return letter.Topic == wire.BeatTopic && codec.Decode(letter.Body, &beat) == nil &&
		slices.ContainsFunc(beat.Claims, func(claim wire.Claim) bool { return claim.Group == group })
}

func TestCandidateThatCrashesLeadsNoTermTwice(t *testing.T) {
	c := newClusterAt(t, 4, 4, 4) // from floor 5 this story misses its planted bug
	c.digestEvery = time.Hour
	c.keepLogs()
	one, two := c.awaitLead(), c.members[1]
	c.do(put("erased", time.Hour))
	c.wait(2 * time.Second)

	// Node 2 alone may stand. It has a tail that only its memory holds, and that node 3 lacks.
	othersStand := func(from wire.NodeID, letter wire.Letter) bool {
		return from != two.id && raftMessage(letter, c.target, raftpb.MsgPreVote) != nil
	}
	backers := map[wire.NodeID]bool{}
	c.loses = func(from, to wire.NodeID, letter wire.Letter) bool {
		if m := raftMessage(letter, c.target, raftpb.MsgPreVoteResp); m != nil && !m.GetReject() {
			backers[from] = true
		}
		return othersStand(from, letter) || from == one.id && claims(letter, c.target) ||
			to == 3 && raftMessage(letter, c.target, raftpb.MsgApp) != nil
	}
	// The stall begins as the promises run out, since a node does not stand once it has noticed one.
	c.wait(700 * time.Millisecond)
	two.stalls = always
	for i := range 10 {
		one.submit(c.request(put(fmt.Sprint("never", i), time.Hour)))
	}
	c.until("node 2 has won the pre-vote", func() bool { return len(backers) == 2 })
	c.wait(time.Second)

	// Without its tail, it stands again. Node 3 does not hear what it commits.
	one.crash()
	two.crash()
	two.start()
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		return othersStand(from, letter) || claims(letter, c.target)
	}
	c.until("node 2 serves", func() bool { return c.leader() == two })
	c.do(put("saved", time.Hour))
	c.do(wire.Op{Kind: wire.EraseKey, Key: "erased"})

	c.loses = nil
	two.crash()
	one.start()
	c.expect("saved", 1)
	c.expect("erased", 0)
}

// A candidate's sync and its voters' follow each other, and it must not give up meanwhile.
func TestSlowDisksElectALeader(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.awaitLead()
	c.syncTakes = 3 * time.Second
	leader.kill()
	c.until("another node leads", func() bool { return c.leader() != nil })
}

func TestChildThatIsBornAgainKeepsItsPromise(t *testing.T) {
	c := newCluster(t, 3)
	c.keepLogs()
	one, two, three := c.awaitLead(), c.members[1], c.members[2]
	three.stalls = func() bool {
		state := three.disk.Snapshot()
		defer state.Close()
		return slices.Contains(raftlog.Groups(state), child)
	}
	c.wait(2 * time.Second)
	c.orderSplit()
	c.target = child
	c.until("the child serves", func() bool { return one.shard().Serving })
	c.wait(time.Second)

	// Node 1 restarts. It gets the parent back, and node 2 gets the child.
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		return from != one.id && raftMessage(letter, parent, raftpb.MsgPreVote) != nil ||
			from != two.id && raftMessage(letter, child, raftpb.MsgPreVote) != nil
	}
	one.kill()
	one.start()
	c.until("node 2 leads the child", func() bool { return two.shard().Serving })
	c.wait(500 * time.Millisecond)

	// The two are parted, so the lease of each rests on node 3.
	c.loses = func(from, to wire.NodeID, _ wire.Letter) bool { return from != three.id && to != three.id }
	c.wait(2 * time.Second)

	c.loses = func(from, to wire.NodeID, _ wire.Letter) bool { return from == two.id || to == two.id }
	three.crash()
	three.start()
	c.until("node 1 saves a record", func() bool { _, saved := one.try(put("k", time.Hour)); return saved })
	if found, served := two.try(get("k")); served && found.Records.Len() == 0 {
		t.Fatal("node 2 still serves under its lease, and misses a put that node 1 has acknowledged")
	}
}

// A process that is killed in the sync of its start never gets to tell its witness.
type killedAtStart struct{ *member }

func (killedAtStart) Store(uint64) {}

func TestNodeKilledAsItStartsNeedsOnlyAMajority(t *testing.T) {
	c := newCluster(t, 3)
	c.do(put("k", time.Hour))
	c.wait(2 * time.Second)
	c.members[2].kill()
	m := c.members[1]
	for range 2 {
		m.kill()
		if _, err := node.Open(node.Config{ID: m.id, Founders: c.founders, StoreVersion: m.binary}, m, m.disk, killedAtStart{m}); err != nil {
			t.Fatal(err)
		}
	}
	m.kill()
	image := m.disk.Copy()
	m.start()
	c.expect("k", 1)

	m.kill()
	m.disk = image
	if m.start(); !m.shard().Rejoining {
		t.Fatal("the witness vouches for a copy from before the last start")
	}
}

func TestNewcomerThatCrashesAsItCatchesUpStopsNoShard(t *testing.T) {
	c := newCluster(t, 3)
	c.digestEvery = time.Hour
	c.keepLogs()
	leader := c.awaitLead()
	c.do(put("k", time.Hour))
	c.members[2].kill()

	// A put is on its way while the newcomer rejoins, so its snapshot is one entry short
	// of the best log. Its disk stalls once it has synced that snapshot.
	var answered, hasSnapshot bool
	newcomer := c.joinAs(memory.StoreVersion)
	newcomer.stalls = func() bool { return hasSnapshot }
	unanswered := func(_, _ wire.NodeID, letter wire.Letter) bool {
		return letter.Group == c.target && letter.Topic == wire.AnswerTopic && !answered
	}
	c.loses = unanswered
	c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: 3}})
	c.until("the newcomer is the learner", func() bool { return leader.shard().Roster.Learner == newcomer.id })
	c.loses = func(from, to wire.NodeID, letter wire.Letter) bool {
		if m := raftMessage(letter, c.target, raftpb.MsgAppResp); m != nil && from == newcomer.id && !m.GetReject() {
			hasSnapshot = true
		}
		return unanswered(from, to, letter) || to == 2 && raftMessage(letter, c.target, raftpb.MsgApp) != nil
	}
	leader.submit(c.request(put("late", time.Hour)))
	c.wait(50 * time.Millisecond)
	answered = true
	c.until("the newcomer has synced the snapshot", func() bool { return hasSnapshot })

	c.loses = nil
	c.wait(time.Second)
	newcomer.crash()
	newcomer.start()
	c.do(put("later", time.Hour))
}
