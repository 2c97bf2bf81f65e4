package node_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lanternway/lethe/internal/base/codec"
	"github.com/lanternway/lethe/internal/base/memory"
	"github.com/lanternway/lethe/internal/wire"
)

// joinAndPurge returns a new node that has made one pass, with no replica.
func (c *cluster) joinAndPurge() *member {
	c.purgeWithin = 2 * time.Minute
	m := c.joinAs(memory.StoreVersion)
	c.wait(55 * time.Second)
	if len(m.groups()) > 0 {
		c.Fatalf("node %d was given %+v", m.id, m.groups())
	}
	return m
}

// absentAt returns the time at which a letter says that its sender had nothing of a shard.
func absentAt(letter wire.Letter) memory.Time {
	var claim wire.PurgeClaim
	if letter.Topic != wire.PurgeClaimTopic || codec.Decode(letter.Body, &claim) != nil {
		return 0
	}
	return claim.Absent
}

func TestAPassDoesNotSpeakForAReplicaThatWasFilledLater(t *testing.T) {
	c := newCluster(t, 3)
	visitor := c.joinAndPurge()
	var absent memory.Time
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		if from == visitor.id && absent == 0 {
			absent = absentAt(letter)
		}
		return false
	}
	c.members[2].drain()
	filled := dawn.Add(c.now)
	c.joinAs(memory.StoreVersion)
	visitor.drain()
	c.until("it says that it has nothing", func() bool { return absent != 0 })
	if absent < filled {
		t.Errorf("it speaks by a pass of %v, and was filled by %v", absent, filled)
	}
}

// A late map would make it open a replica, which a deposed leader could fill.
func TestANodeThatHasNotHeardOfAMoveIsNotCleared(t *testing.T) {
	c := newCluster(t, 3)
	deaf := c.joinAndPurge()
	hears, answers, cleared := false, 0, false
	c.loses = func(from, to wire.NodeID, letter wire.Letter) bool {
		if from == deaf.id && letter.Topic == wire.PurgeClaimTopic {
			answers, cleared = answers+1, cleared || absentAt(letter) != 0
		}
		return !hears && to == deaf.id && letter.Topic == wire.BriefingTopic
	}
	c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: 3}})
	c.until("it is the learner", func() bool { return c.members[0].shard().Roster.Learner == deaf.id })
	c.joinAs(memory.StoreVersion)
	deaf.drain()
	c.until("it has been asked", func() bool { return answers > 2 })
	if cleared {
		t.Error("it says that it has nothing, by a map from before the move")
	}
	hears = true
	c.until("it says that it has nothing", func() bool { return cleared })
}

// A crash would take that map back, and leave the node open to a late one.
func TestANodeIsNotClearedByAMapThatItHasNotSynced(t *testing.T) {
	c := newCluster(t, 3)
	slow := c.joinAndPurge()
	answers := 0
	c.loses = func(from, to wire.NodeID, letter wire.Letter) bool {
		if from == slow.id && letter.Topic == wire.PurgeClaimTopic {
			answers++
		}
		return to == slow.id && letter.Topic == wire.BriefingTopic
	}
	c.call(wire.Call{Verb: wire.DrainNode, Node: &wire.Member{ID: 3}})
	c.until("it is the learner", func() bool { return c.members[0].shard().Roster.Learner == slow.id })
	c.joinAs(memory.StoreVersion)
	slow.drain()
	c.until("it has been asked", func() bool { return answers > 0 })

	cleared := false
	c.loses = func(from, _ wire.NodeID, letter wire.Letter) bool {
		cleared = cleared || from == slow.id && absentAt(letter) != 0
		return false
	}
	slow.stalls = always
	if c.wait(20 * time.Second); cleared {
		t.Fatal("it says that it has nothing, by a map that it has not synced")
	}
	slow.crash()
	slow.start()
	c.until("it says that it has nothing", func() bool { return cleared })
}

// An idle shard's logged time is old, and a replica's purge counts from when it left.
func TestTheStepsOfAMoveAreStamped(t *testing.T) {
	c, steps := newCluster(t, 3), 0
	c.wait(10 * time.Second)
	ordered := dawn.Add(c.now)
	c.loses = func(_, _ wire.NodeID, letter wire.Letter) bool {
		m := new(raftpb.Message)
		if letter.Topic != wire.RaftTopic || proto.Unmarshal(letter.Body, m) != nil {
			return false
		}
		for _, raw := range m.GetEntries() {
			change, e := new(raftpb.ConfChange), new(wire.Entry)
			if raw.GetType() != raftpb.EntryConfChange || proto.Unmarshal(raw.GetData(), change) != nil || codec.Decode(change.GetContext(), e) != nil {
				continue
			}
			if steps++; e.Time < ordered.Add(-time.Second) {
				t.Errorf("a step has the time %v, and was ordered at %v", e.Time, ordered)
			}
		}
		return false
	}
	c.joinAs(memory.StoreVersion)
	c.members[2].drain()
	if steps == 0 {
		t.Error("no step was seen")
	}
}
